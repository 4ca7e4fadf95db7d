// Finds a record, and shows its timeline.

import * as api from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { clip } from '../lib/format.js';
import { go, href } from '../lib/route.js';
import { hasRole } from '../lib/session.js';
import { age } from '../ui/age.js';
import { load, paged } from '../ui/load.js';
import { actor, badge, button, card, empty, facts, field, form, heading, notice, recordLink, rollbackLink, submitButton, table } from '../ui/parts.js';
import { wholeValue } from '../ui/values.js';
import { neverStarted, statusOf } from './rollback.js';
import { changedAbout, changedAt, timeline } from './timeline.js';

/** Calls read(), or read(asOf) if that is forbidden: an auditor who is not also a reader may read only as of a time. */
export const readAsAllowed = (read) =>
  read().catch(async (error) => (error.code === 'forbidden' && hasRole('auditor') ? read(await api.now()) : Promise.reject(error)));

/** Splits a list at its commas, but not at those in a quoted name. */
export const fieldNames = (text = '') => text.match(/("(\\.|[^"\\])*"|[^,])+/g)?.map((name) => name.trim());

export const recordTable = (records) => table([
  { title: 'Key', cell: ({ key, open_conflicts: open }) => [recordLink(key, { 'data-row': true }), open && [' ', badge('may_be_wrong')]], style: 'name' },
  { title: 'Last changed (UTC)', cell: ({ key, version }) => changedAbout(key, version), style: 'tight' },
  { title: 'By', cell: actor, style: 'name' },
  { title: 'Value', cell: ({ value }) => h('code.oneline', clip(value.text, 200)), style: 'rest' },
], records);

export function recordsPage({ prefix, after, through, fields }) {
  let asOf;
  const fetchPage = (cursor) => readAsAllowed((now) => api.get('/v1/records', { prefix, after, through, field: fieldNames(fields), limit: 50, cursor, as_of: (asOf ??= now) }));
  const timelineLink = prefix && h('a', { href: href('record', { key: prefix }) }, 'open the timeline of this exact key');
  const whenEmpty = after || through ? empty('No record is in this range now') : prefix
    ? empty('No record has this prefix now', 'A deleted record keeps its history: ', timelineLink, '.')
    : empty('There are no records yet', 'Write one with ', h('code', 'recant put'), '.');
  return [
    heading('Records', { controls: button('Find by field', () => go('lookup')) }),
    form('card filters', (given) => go('records', given), field('Key or key prefix', 'prefix', prefix, { placeholder: 'policy/' }),
      field('After the key', 'after', after), field('Through the key', 'through', through),
      field('Show only these fields', 'fields', fields, { placeholder: 'premium, address.city' }), submitButton('Find')),
    h('section.card', paged('records', fetchPage, recordTable, whenEmpty)),
  ];
}

export function recordPage({ key = '', from, order }) {
  const fetchNewest = () => readAsAllowed((asOf) => fetchRecord(key, asOf));
  return [
    heading(h('span.mono', key), {
      crumbs: [h('a', { href: href('records') }, 'Records')],
      controls: button('Open in Audit', () => go('audit', { key }), { role: 'auditor' }),
    }),
    h('div.split.record',
      timeline({ key, from, order }, async () => (await fetchNewest()).version),
      card('Current value', load(async () => currentValue(key, await fetchNewest())))),
  ];
}

/** A plain GET with no mark has no open conflict. Browsers and proxies tidy ".", ".." and "//" out of a path. */
async function fetchRecord(key, asOf) {
  if (asOf || /(^|\/)\.{0,2}(\/|$)/.test(key)) return (await api.ask('/v1/read', { keys: [key], as_of: asOf })).records[0];
  const record = await api.get(api.pathToName`/v1/records/${key}`).catch((error) => (error.code === 'not_found' ? error.reply : Promise.reject(error)));
  return { open_conflicts: [], ...record };
}

/** The rollbacks in which a key has an open conflict, from their lists. A key is the first of all that it is a prefix of. */
async function listedConflicts(key) {
  const found = [];
  let page = {};
  do {
    page = await api.get('/v1/rollbacks', { cursor: page.cursor });
    for (const rollback of page.rollbacks) {
      const { id, state, counts } = rollback;
      if (neverStarted(rollback) || (state === 'complete' && counts.open === 0)) continue;
      let listed = {};
      do listed = await api.get(api.path`/v1/rollbacks/${id}/conflicts`, { prefix: key, state: 'open', limit: 1, cursor: listed.cursor });
      while (listed.conflicts.length === 0 && listed.cursor);
      if (listed.conflicts[0]?.key === key) found.push(id);
    }
  } while (page.cursor);
  return found;
}

/** The warning shows at once, as a status can take seconds, and needs a role. */
function conflictWarning(id, key) {
  const where = () => h('p', 'It has an ', h('a', { href: href('conflict', { id, key }), 'data-id': id }, 'open conflict'), ' in rollback ', rollbackLink(id), '.');
  const region = h('div.region', notice('warn', 'This value may be wrong', where()));
  const soften = (rollback) => rollback?.undone_by && fill(region, notice('warn', 'This record awaits a review',
    [where(), h('p', 'That rollback was itself undone, in whole or in part. If its targets were good after all, so is this value.')]));
  const explainMark = (rollback) => rollback?.mark && !['complete', 'cancelled'].includes(rollback.state) && fill(region, notice('warn', 'This value may be wrong',
    h('p', 'Rollback ', rollbackLink(id), ' has marked it. It will either be reverted, or stay as a conflict.')));
  if (hasRole('auditor', 'operator', 'resolver')) statusOf(id).then((rollback) => soften(rollback) || explainMark(rollback));
  return region;
}

function currentValue(key, record) {
  const warnings = (ids) => ids.map((id) => conflictWarning(id, key));
  return [
    record.open_conflicts ? warnings(record.open_conflicts)
      : hasRole('auditor', 'operator', 'resolver') && load(async () => warnings(await listedConflicts(key)), 'Looking for open conflicts…'),
    record.version && facts([['Changed (UTC)', changedAt(key, record.version)], ['By', record.actor], ['Version', h('code', record.version)]]),
    wholeValue(record.value),
    age(),
  ];
}
