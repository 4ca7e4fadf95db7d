// One record's changes, from either end.

import { h } from '../lib/dom.js';
import { filterBody } from '../lib/filter.js';
import { clip, commitTime, nanosOf, rfc3339, timeOf } from '../lib/format.js';
import { go, href } from '../lib/route.js';
import { hasRole } from '../lib/session.js';
import { builtOn, changeOpener, fetchChanges, runLink } from '../ui/changes.js';
import { timeField } from '../ui/filter.js';
import { load, paged } from '../ui/load.js';
import { actor, badge, button, card, empty, form, rollbackLink, time } from '../ui/parts.js';
import { briefFields } from '../ui/values.js';

const PAGE_ROWS = 50;

/**
 * A page of changes from a version backwards. Audits run only forwards, so this follows each change's `prev`,
 * over a span of time that doubles while all its changes fit one reply.
 */
async function pageBackFrom(key, version) {
  const changes = [];
  for (let span = 0n; version && changes.length < PAGE_ROWS; ) {
    const end = nanosOf(version);
    const start = nanosOf(await commitOf(key, version, end));
    const page = await fetchChanges({ keys: [key], from: rfc3339(start > span ? start - span : 1n), to: rfc3339(end + 1n) });
    if (page.cursor && span > 0n) {
      span /= 16n;
      continue;
    }
    changes.push(...page.changes.reverse().slice(0, PAGE_ROWS - changes.length));
    version = page.changes.length > 0 ? changes.at(-1).prev : undefined;
    if (version) span = 2n * (end - nanosOf(version));
  }
  return { changes, cursor: version };
}

/** A version is further than this above its commit time only after an outage. */
const LONG_COMMIT_LAG = 1n << 34n;

/** An audit's bounds go by commit times. This resolves to that of a key's version, if it is within reach, and to any other bound as it is. */
export async function commitOf(key, version, reach = LONG_COMMIT_LAG) {
  if (!/^[0-9a-f]{16}$/.test(version)) return version;
  const end = nanosOf(version);
  let page = { changes: [] };
  for (let back = 1n << 26n; page.changes.length === 0 && back <= reach && back < end; back <<= 4n) {
    do page = await fetchChanges({ keys: [key], from: rfc3339(end - back), to: rfc3339(end + 1n) }, page.cursor);
    while (page.cursor);
  }
  return commitTime(page.changes.find((change) => change.version === version) ?? { version });
}

/** When a key got a version. It agrees with audits, for those who may read them. */
export const changedAt = (key, version) =>
  (hasRole('auditor') ? load(async () => time(version, await commitOf(key, version).catch(() => version)), null) : time(version));

/** changedAt for a row of a list. It may need the archive, so it is given to the second until it is asked for. */
export function changedAbout(key, version) {
  if (!hasRole('auditor')) return time(version);
  const rough = button(`About ${timeOf(version).slice(0, 19)}`, () => rough.replaceWith(changedAt(key, version)), { style: 'link' });
  return Object.assign(rough, { title: 'Show the exact time' });
}

/** newestVersion() resolves to the key's newest version, a deletion's too. */
export function timeline({ key, from, order }, newestVersion) {
  const backwards = order === 'newest';
  const fetchPage = async (cursor) =>
    (backwards ? pageBackFrom(key, cursor ?? (await newestVersion())) : fetchChanges({ ...filterBody({ from: await commitOf(key, from) }), keys: [key] }, cursor));
  const whenEmpty = empty('No changes', from && !backwards ? 'Nothing has changed this record since then.' : 'This key has never been written.');
  return card(`Timeline, ${backwards ? 'newest' : 'oldest'} first`,
    paged('changes', fetchPage, (changes) => h('ol.timeline', changes.map(entry)), whenEmpty), [
      h('a', { href: href('record', { key, order: !backwards && 'newest' }) }, `Jump to the ${backwards ? 'oldest' : 'newest'}`),
      form('inline', (fields) => go('record', { key, ...fields }), timeField('From (UTC)', 'from', from), h('button', 'Go')),
    ]);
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
