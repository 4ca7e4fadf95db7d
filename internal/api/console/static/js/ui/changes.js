// Changes, as rows of a table and in full.

import * as api from '../lib/api.js';
import { h } from '../lib/dom.js';
import { plural } from '../lib/format.js';
import { href } from '../lib/route.js';
import { dialog } from './dialog.js';
import { load } from './load.js';
import { actor, badge, facts, recordLink, rollbackLink, table, time } from './parts.js';
import { briefFields, sideBySide } from './values.js';

const READS_SHOWN = 20;

/** One page of an audit, with what each change replaced. */
export const fetchChanges = (filter, cursor) => api.ask('/v1/audit', { ...filter, before: true, fields: true, limit: 50, cursor });

/** A version of a key, linked to that place in its timeline. */
export const versionLink = ({ key, version }) =>
  h('span', recordLink(key, { href: href('record', { key, from: version }) }), h('span.muted', ' at ', time(version)));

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

function showTransaction(txn) {
  dialog({ title: 'Changed together', wide: true, body: load(async () => changeTable((await fetchChanges({ txn })).changes)) });
}

export const transactionLink = (txn) => txn && h('button.link.mono', { type: 'button', onclick: () => showTransaction(txn) }, txn);

function showChange(change) {
  dialog({
    title: 'Change', wide: true,
    body: [
      facts([
        ['Record', recordLink(change.key)], ['Time (UTC)', h('time', change.time)], ['Version', h('code', change.version)],
        ['Actor', actor(change)], ['Operation', badge(change.op)], ['Run', runLink(change.run)], ['Reason', change.reason],
        ['Rollback', change.rollback && rollbackLink(change.rollback)], ['Also read', builtOn(change)],
        ['Transaction', transactionLink(change.txn)],
        ['Restores', change.restores && versionLink({ key: change.key, version: change.restores })],
      ]),
      sideBySide([{ title: 'Before', doc: change.before }, { title: 'After', doc: change.value, tone: 'busy' }]),
    ],
  });
}

/** A change's time, which opens the whole change. */
export const changeOpener = (change) => h('button.link', { type: 'button', 'data-row': true, onclick: () => showChange(change) }, time(change.version));

export const changeTable = (changes) => table([
  { title: 'Time (UTC)', cell: changeOpener, style: 'tight' },
  { title: 'Record', cell: ({ key }) => recordLink(key), style: 'name' },
  { title: 'Actor', cell: actor, style: 'name' },
  { title: 'Operation', cell: ({ op }) => badge(op), style: 'tight' },
  { title: 'Fields', cell: (change) => briefFields(change, { lines: 3, chars: 60 }), style: 'rest' },
  { title: 'Run', cell: ({ run }) => runLink(run), style: 'name' },
], changes);
