// The fields that an audit and a rollback's selector share. The node reads the list of keys, as it
// would be read from --keys-file, so that the same list means the same keys everywhere.

import * as api from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { filterParams, keyParams, keysOf } from '../lib/filter.js';
import { bytes, clip, count, plural } from '../lib/format.js';
import { load, problem } from './load.js';
import { field, notice } from './parts.js';

/** In base64, this fits a request. */
const MOST_LIST_BYTES = 8 << 20;
const KEYS_PER_READ = 100;
const KEYS_SHOWN = 8;

const TIME_HINT = { placeholder: '2027-03-01 09:00', title: 'A month, a day, a time or a version. Times are in UTC unless they end in an offset such as -05:00.' };

export const timeField = (label, name, value) => field(label, name, value, TIME_HINT);

/** The last list that was read, as {text, template, file, params}, so that the next page shows it as it was given. */
let lastRead;
addEventListener('signout', () => (lastRead = undefined));

const sameKeys = (a, b) => JSON.stringify([a.list, a.key ?? []]) === JSON.stringify([b.list, b.key ?? []]);

/** Keys as text that reads back as the same keys. */
const listText = (keys) => (keys.every((key) => /^\w[\w/.:@-]*$/.test(key) && !/^key$/i.test(key)) ? keys.join('\n') : JSON.stringify(keys));

/** A comma that may be inside one number: 1,001, or a rounded 1,23457E+11. */
const NUMBER_WITH_COMMA = /(^|[\s;])\d{1,3}(,\d{3})+,?($|[\s;])|\d,\d+E\+/i;

/** The cells of a single line are the keys. Several lines may be a table with no header, so the node judges those. */
function typedList(text) {
  const typed = text.trim();
  const cells = typed.match(/("[^"]*"|[^,;\t"])+/g) ?? [];
  const areKeys = !/^[[{]|\n/.test(typed) && /^([^"]|"[^"]*")*$/.test(typed) && !NUMBER_WITH_COMMA.test(typed.replace(/"[^"]*"/g, '""'));
  return new Blob([areKeys ? cells.join('\n') : text]);
}

async function base64(blob) {
  if (blob.size > MOST_LIST_BYTES) throw new Error(`The list is larger than ${bytes(MOST_LIST_BYTES)}. Keep only its column of keys.`);
  const data = new Uint8Array(await blob.arrayBuffer());
  return btoa(Array.from(data, (byte) => String.fromCharCode(byte)).join(''));
}

/** A file's text, only to show. The node is sent its bytes. */
async function fileText(file) {
  const data = new Uint8Array(await file.slice(0, MOST_LIST_BYTES).arrayBuffer());
  return new TextDecoder({ '255,254': 'utf-16le', '254,255': 'utf-16be' }[data.subarray(0, 2).join()]).decode(data);
}

/** The fields for a list of keys, and a function that resolves to the parameters for what they hold. */
function keyFields(filter) {
  const given = { key: filter.key, list: filter.list };
  const start = lastRead && sameKeys(lastRead.params, given) ? lastRead : { text: listText(keysOf(given) ?? []), template: '', params: given };
  let { file } = start;
  let opening;
  const box = h('textarea', {
    name: 'key', 'data-id': 'key', rows: 1, spellcheck: 'false', placeholder: 'One key, or a list: 1001, 1002, 1003',
    oninput: () => (file = undefined),
    onkeydown(event) {
      if (event.key !== 'Enter' || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      box.form.requestSubmit();
    },
  });
  box.value = start.text;
  const template = field('Key template', 'template', start.template, { placeholder: 'policy/{id}' });
  const trouble = h('div.region');
  async function open({ target }) {
    const [chosen] = target.files;
    if (!chosen) return;
    box.value = await fileText(chosen);
    file = chosen;
    target.value = ''; // so that the same file can be chosen again
  }
  const onchange = (event) => (opening = open(event).then(() => fill(trouble), (error) => fill(trouble, problem(error))));
  const picker = h('input', { type: 'file', name: 'file', hidden: true, onchange });

  async function read() {
    await opening;
    const now = { text: box.value, template: box.form.elements.template.value.trim(), file };
    if (now.text === start.text && now.template === start.template && file === start.file) return start.params;
    if (!file && !now.text.trim()) {
      if (now.template) throw new Error('A key template needs a list of keys to fill it. To match every key that begins alike, use Key prefix.');
      return {};
    }
    const { keys } = await api.ask('/v1/key-lists', { data: await base64(file ?? typedList(now.text)), template: now.template || undefined });
    lastRead = { ...now, params: keyParams(keys) };
    return lastRead.params;
  }
  const element = h('div.keys',
    h('label.field', h('span', 'Keys, with commas or on separate lines'), box), template,
    h('button', { type: 'button', onclick: () => picker.click() }, 'Keys from a file…'), picker, trouble);
  return { element, read };
}

/** A filter's fields as {elements, read}. Inside a form, read() resolves to the filter that they hold now. */
export function filterFields(filter) {
  const keys = keyFields(filter);
  return {
    elements: [
      field('Actor', 'actor', filter.actor), field('Via', 'via', filter.via), field('Run', 'run', filter.run),
      field('Key prefix', 'prefix', filter.prefix), timeField('From (UTC)', 'from', filter.from), timeField('Before (UTC)', 'to', filter.to),
      field('Rollback', 'rollback', filter.rollback), keys.element,
    ],
    async read() {
      const form = keys.element.closest('form');
      const altered = [...form.elements].find(({ validity }) => validity.customError);
      if (altered) throw new Error(altered.validationMessage);
      return filterParams(Object.fromEntries(new FormData(form)), await keys.read());
    },
  };
}

const keyCode = (key) => h('code', clip(key, 80));

/** Says what a list was taken for, and names the keys that never existed. One that is misspelled would pass for one that nobody touched. */
export function keysReport(keys = []) {
  if (keys.length === 0) return undefined;
  const taken = keys.length > 1 && h('p.muted', `The list has ${count(keys.length)} keys, from `, keyCode(keys[0]), ' to ', keyCode(keys.at(-1)), '.');
  return [taken, load(async () => {
    const asOf = await api.now();
    const unknown = [];
    for (let i = 0; i < keys.length; i += KEYS_PER_READ) {
      const { records } = await api.ask('/v1/read', { keys: keys.slice(i, i + KEYS_PER_READ), as_of: asOf });
      unknown.push(...records.filter(({ version }) => !version).map(({ key }) => key));
    }
    return unknown.length > 0 && notice('warn', `${plural(unknown.length, 'key')} of ${count(keys.length)} ${unknown.length === 1 ? 'has' : 'have'} never been written`, [
      h('p', h('span.terms', unknown.slice(0, KEYS_SHOWN).map(keyCode)), unknown.length > KEYS_SHOWN && ` and ${count(unknown.length - KEYS_SHOWN)} more`),
      h('p.muted', unknown.some((key) => /\s/.test(key))
        ? 'A space does not separate keys. Put commas between them, or each on its own line.'
        : 'Check the spelling. For a list of bare IDs, give a key template such as policy/{id}.'),
    ]);
  }, null)];
}
