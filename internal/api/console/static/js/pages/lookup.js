// Finds records by the value of a field, and keeps the indexes that this needs.

import * as api from '../lib/api.js';
import { h } from '../lib/dom.js';
import { typedDoc } from '../lib/json.js';
import { go, href } from '../lib/route.js';
import { dialog } from '../ui/dialog.js';
import { load, paged } from '../ui/load.js';
import { badge, button, card, choice, empty, field, form, heading, submitButton, table } from '../ui/parts.js';
import { fieldNames, readAsAllowed, recordTable } from './records.js';

/** What was typed is JSON, or else a string. Spaces around either count only in quotes. */
function valueOf(text) {
  try {
    return typedDoc(text);
  } catch {
    return text?.trim() || undefined;
  }
}

function results({ index, equals, from, to, fields }) {
  let asOf;
  const asked = { index, equals: valueOf(equals), from: valueOf(from), to: valueOf(to), fields: fieldNames(fields), limit: 50 };
  const fetchPage = (cursor) => readAsAllowed((now) => api.ask('/v1/query', { ...asked, cursor, as_of: (asOf ??= now) }));
  return h('section.card', paged('records', fetchPage, recordTable, empty('No record matches', 'To look for digits in a string, put them in quotes.')));
}

const search = (indexes, given) => form('card filters', (typed) => go('lookup', typed),
  choice('Index', 'index', given.index, indexes.map(({ name }) => [name, name])),
  field('Equals', 'equals', given.equals), field('Or from', 'from', given.from), field('Up to, not including', 'to', given.to),
  field('Show only these fields', 'fields', given.fields), submitButton('Find'));

/** Says which records no lookup through an index finds, if there are any. */
async function leftOut(name) {
  const { left_out: left, field: path } = await api.get(api.path`/v1/indexes/${name}`);
  const count = left ? left.missing + left.arrays + left.objects : 0;
  return count > 0 && h('p.muted', `No lookup finds ${count} of the ${left.more ? 'first ' : ''}${left.examined} records under this index's prefix. `
    + `The field ${path} is missing in ${left.missing}, an array in ${left.arrays}, and an object in ${left.objects}.`);
}

export function lookupPage(given) {
  const add = () => dialog({
    title: 'Index a field', verb: 'Build it',
    body: [field('Name', 'name', '', { required: true }), field('Prefix', 'prefix'), field('Field', 'field', '', { placeholder: 'address.city', required: true }), field('Reason', 'reason')],
    act: ({ name, ...index }, send) => send('PUT', api.path`/v1/indexes/${name}`, index).then(region.reload),
  });
  const remove = (name) => dialog({
    title: `Delete the index ${name}`, verb: 'Delete it',
    body: [h('p', 'Every query that uses it will fail.'), field('Reason', 'reason')],
    act: (body, send) => send('DELETE', api.path`/v1/indexes/${name}`, body).then(region.reload),
  });
  const region = load(async () => {
    const { indexes } = await api.get('/v1/indexes');
    return [
      indexes.length > 0 && [search(indexes, given), given.index && [load(() => leftOut(given.index).catch(() => false), ''), results(given)]],
      card('Indexes', indexes.length === 0 ? h('div.padded.muted', 'None. An operator can index a field of the records under a prefix.') : table([
        { title: 'Name', cell: ({ name }) => name, style: 'name' },
        { title: 'Prefix', cell: ({ prefix }) => h('code', prefix) },
        { title: 'Field', cell: (index) => h('code', index.field) },
        { title: 'Answers since', cell: ({ since }) => since, style: 'tight' },
        { title: 'State', cell: ({ state }) => badge(state) },
        { title: 'Action', cell: ({ name }) => button('Delete…', () => remove(name), { role: 'operator' }) },
      ], indexes), button('Add…', add, { role: 'operator' })),
    ];
  });
  return [heading('Find by field', { crumbs: [h('a', { href: href('records') }, 'Records')] }), region];
}
