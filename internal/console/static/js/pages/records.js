// Finds a record, and shows its timeline.

import * as api from '../lib/api.js';
import { h } from '../lib/dom.js';
import { filterBody } from '../lib/filter.js';
import { clip } from '../lib/format.js';
import { go, href } from '../lib/route.js';
import { hasRole } from '../lib/session.js';
import { builtOn, changeOpener, fetchChanges, runLink, timeField } from '../ui/changes.js';
import { load, paged } from '../ui/load.js';
import { actor, badge, button, card, empty, facts, field, form, heading, recordLink, rollbackLink, submitButton, table, time } from '../ui/parts.js';
import { briefFields, wholeValue } from '../ui/values.js';

/** Calls read(), or read(asOf) if that is forbidden: an auditor who is not also a reader may read only as of a time. */
const readAsAllowed = (read) =>
  read().catch(async (error) => (error.code === 'forbidden' && hasRole('auditor') ? read(await api.now()) : Promise.reject(error)));

export function recordsPage({ prefix }) {
  let asOf;
  const fetchPage = (cursor) => readAsAllowed((now) => api.get('/v1/records', { prefix, limit: 50, cursor, as_of: (asOf ??= now) }));
  const timelineLink = prefix && h('a', { href: href('record', { key: prefix }) }, 'open the timeline of this exact key');
  const draw = (records) => table([
    { title: 'Key', cell: ({ key }) => recordLink(key, { 'data-row': true }), style: 'name' },
    { title: 'Last changed (UTC)', cell: ({ version }) => time(version), style: 'tight' },
    { title: 'By', cell: actor, style: 'name' },
    { title: 'Value', cell: ({ value }) => h('code.oneline', clip(value.text, 200)), style: 'rest' },
  ], records);
  const whenEmpty = prefix
    ? empty('No record has this prefix now', 'A deleted record keeps its history: ', timelineLink, '.')
    : empty('There are no records yet', 'Write one with ', h('code', 'recant put'), '.');
  return [
    heading('Records'),
    form('card filters', (fields) => go('records', fields), field('Key or key prefix', 'prefix', prefix, { placeholder: 'policy/' }), submitButton('Find')),
    h('section.card', paged('records', fetchPage, draw, whenEmpty)),
  ];
}

export function recordPage({ key = '', from }) {
  const draw = (changes) => h('ol.timeline', changes.map(entry));
  const whenEmpty = empty('No changes', from ? 'Nothing has changed this record since then.' : 'This key has never been written.');
  const timeline = paged('changes', (cursor) => fetchChanges({ ...filterBody({ from }), keys: [key] }, cursor), draw, whenEmpty);
  return [
    heading(h('span.mono', key), {
      crumbs: [h('a', { href: href('records') }, 'Records')],
      actions: button('Open in Audit', () => go('audit', { key }), { role: 'auditor' }),
    }),
    h('div.split',
      card('Timeline, oldest first', timeline, form('inline', (fields) => go('record', { key, ...fields }), timeField('From (UTC)', 'from', from), h('button', 'Go'))),
      card('Current value', load(() => currentValue(key)))),
  ];
}

function entry(change) {
  const reads = builtOn(change);
  return h('li', { 'data-op': change.op },
    h('div.line', changeOpener(change), badge(change.op), h('strong', actor(change)),
      change.run && h('span.muted', 'run ', runLink(change.run)), change.rollback && h('span.muted', 'rollback ', rollbackLink(change.rollback))),
    change.reason && h('p.muted', clip(change.reason, 300)),
    briefFields(change, { lines: 12, chars: 140 }),
    reads && h('div.reads', h('span.muted', 'Built on'), h('div', reads)));
}

/** Only a plain GET reports open conflicts. A browser cannot put the keys "." and ".." in a path. */
async function fetchRecord(key, asOf) {
  if (asOf || /^\.{0,2}$/.test(key)) return (await api.ask('/v1/read', { keys: [key], as_of: asOf })).records[0];
  return api.get(api.path`/v1/records/${key}`).catch((error) => (error.code === 'not_found' ? error.reply : Promise.reject(error)));
}

async function currentValue(key) {
  const record = await readAsAllowed((asOf) => fetchRecord(key, asOf));
  return [
    record.open_conflicts?.map((id) => h('div.notice', { 'data-tone': 'warn' },
      h('div', h('strong', 'This value may be wrong'), h('p', 'It has an ', h('a', { href: href('conflict', { id, key }) }, 'open conflict'), ' in rollback ', rollbackLink(id), '.')))),
    record.version && facts([['Changed (UTC)', time(record.version)], ['By', record.actor], ['Version', h('code', record.version)]]),
    wholeValue(record.value),
  ];
}
