// Changes, as rows of a table and in full.

import * as api from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { commitTime, nanosOf, plural, rfc3339 } from '../lib/format.js';
import { href } from '../lib/route.js';
import { fromProvider, prefixesWithin } from '../lib/session.js';
import { dialog } from './dialog.js';
import { paged } from './load.js';
import { actor, badge, facts, field, recordLink, rollbackLink, table, time } from './parts.js';
import { briefFields, sideBySide } from './values.js';

const READS_SHOWN = 20;
/** The version of a read that found a key which had never existed. */
const NEVER_EXISTED = '0000000000000001';

/** One page of an audit, with what each change replaced. */
export const fetchChanges = (filter, cursor) => api.ask('/v1/audit', { ...filter, before: true, fields: true, limit: 50, cursor });

export const changeTime = (change) => time(change.version, commitTime(change));

/** A version of a key, linked to that place in its timeline. */
export const versionLink = ({ key, version, time: moment }) => version === NEVER_EXISTED
  ? h('span', recordLink(key), h('span.muted', ' before it existed'))
  : h('span', recordLink(key, { href: href('record', { key, from: version }) }), h('span.muted', ' at ', time(version, moment)));

/** A range of keys that a change declared it had scanned, or a lookup. */
const scanned = ({ prefix, after, through, field, equals, from, to, as_of: asOf }) => h('span',
  field ? 'A lookup in ' : 'A scan of ', prefix ? h('a.mono', { href: href('records', { prefix }) }, prefix) : 'all keys',
  Object.entries({ of: field, 'equal to': equals, from, after, to, through }).map(([word, text]) => text && [h('span.muted', ` ${word} `), h('code', text)]),
  h('span.muted', ' at ', time(asOf)));

/** What a change was built on, apart from the version that it replaced. */
export function builtOn(change) {
  const others = change.reads?.filter(({ key, version }) => key !== change.key || version !== change.prev) ?? [];
  const some = (list, draw, noun) => [list.slice(0, READS_SHOWN).map((item) => h('div', draw(item))),
    list.length > READS_SHOWN && h('div.muted', `and ${plural(list.length - READS_SHOWN, `more ${noun}`)}`)];
  const scans = change.scans ?? [];
  return others.length + scans.length > 0 && [some(others, versionLink, 'version'), some(scans, scanned, 'scan')];
}

export const runLink = (run) => run && h('a', { href: href('audit', { run }) }, run);

/** A page of a transaction's changes under some prefixes. Its cursor is {at, within}: a prefix's place, and the audit's cursor there. */
async function transactionPage(txn, prefixes, { at = 0, within } = {}) {
  const changes = [];
  for (; at < prefixes.length; at++, within = undefined) {
    const page = await fetchChanges({ txn, prefix: prefixes[at] }, within);
    changes.push(...page.changes);
    if (page.cursor) return { changes, cursor: { at, within: page.cursor } };
  }
  return { changes };
}

/** Only the nodes know the prefixes of a provider's token, so its user is asked for one. */
function showTransaction(txn) {
  const list = (prefixes) => [
    paged('changes', (cursor) => transactionPage(txn, prefixes ?? [undefined], cursor), changeTable, h('p.caption', 'None')),
    prefixes && h('p.caption', 'These are its changes under ', h('code', prefixes.join(', ')), '. It may have others.'),
  ];
  const rows = h('div.region', list(prefixesWithin()));
  const narrow = fromProvider() && h('div', { onchange: ({ target }) => fill(rows, list(target.value ? [target.value] : undefined)) }, field('Only under the key prefix', 'prefix'));
  dialog({ title: 'Changed together', wide: true, body: [narrow, rows] });
}

export const transactionLink = (txn) => txn && h('button.link.mono', { type: 'button', onclick: () => showTransaction(txn) }, txn);

function showChange(change) {
  dialog({
    title: 'Change', wide: true,
    body: [
      facts([
        ['Record', recordLink(change.key)], ['Time (UTC)', h('time', rfc3339(nanosOf(commitTime(change))))], ['Version', h('code', change.version)],
        ['Actor', actor(change)], ['Operation', badge(change.op)], ['Run', runLink(change.run)], ['Reason', change.reason],
        ['Rollback', change.rollback && rollbackLink(change.rollback)], ['Also read', builtOn(change)],
        ['Transaction', transactionLink(change.txn)],
        ['Intent', change.intent && [h('bdi', change.intent.name), change.intent.args && [' ', h('code', change.intent.args.text)]]],
        ['Restores', change.restores && versionLink({ key: change.key, version: change.restores })],
      ]),
      sideBySide([{ title: 'Before', doc: change.before }, { title: 'After', doc: change.value, tone: 'busy' }]),
    ],
  });
}

/** A change's time, which opens the whole change. */
export const changeOpener = (change) => h('button.link', { type: 'button', 'data-row': true, onclick: () => showChange(change) }, changeTime(change));

export const changeTable = (changes) => table([
  { title: 'Time (UTC)', cell: changeOpener, style: 'tight' },
  { title: 'Record', cell: ({ key }) => recordLink(key), style: 'name' },
  { title: 'Actor', cell: actor, style: 'name' },
  { title: 'Operation', cell: ({ op }) => badge(op), style: 'tight' },
  { title: 'Fields', cell: (change) => briefFields(change, { lines: 3, chars: 60 }), style: 'rest' },
  { title: 'Run', cell: ({ run }) => runLink(run), style: 'name' },
], changes);
