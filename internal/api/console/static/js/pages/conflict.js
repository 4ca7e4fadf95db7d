// One conflict: before, bad and current side by side, how it came about, and the ways to settle it.

import * as api from '../lib/api.js';
import { h } from '../lib/dom.js';
import { fieldLabel, plural } from '../lib/format.js';
import { typedDoc } from '../lib/json.js';
import { href } from '../lib/route.js';
import { hasRole } from '../lib/session.js';
import { changeTime, fetchChanges, runLink, versionLink } from '../ui/changes.js';
import { dialog } from '../ui/dialog.js';
import { load, paged } from '../ui/load.js';
import { actions, actor, badge, button, card, choice, facts, field, notice, recordLink, table, time, toast } from '../ui/parts.js';
import { briefFields, sideBySide } from '../ui/values.js';
import { isLinked, linkedOutcome, linkedTable, movedSince } from './linked.js';
import { rollbackHeading, stateBadge, statusOf, undoneNotice, whyNoResolve } from './rollback.js';
import { changedAbout } from './timeline.js';

const KINDS = {
  edited: 'Someone changed this record after the bad change, so the rollback left it alone.',
  derived: 'This record was built on a bad value that was read from elsewhere or kept from earlier.',
  linked: 'The bad change was part of a transaction that could not be undone whole, so the rollback left this record alone.',
};

/** What each action does, in words that fit one conflict or many. */
export const ACTIONS = {
  keep: 'Keep the current value',
  restore: 'Restore the value from before, and drop the later edits',
  merge: 'Merge: put back the bad fields, and keep the later edits',
};

/** What is easy to overlook about each. */
export const CAVEATS = {
  keep: 'Whatever the bad change wrote, or others computed from it, stays in the record.',
  restore: 'A record that did not exist before is deleted.',
  merge: 'A later edit that was computed from a bad value stays as it is. A record that holds only what the bad change created is deleted.',
};

export function conflictPage({ id = '', key = '' }) {
  const status = statusOf(id);
  return [rollbackHeading(id, 'conflicts', { beside: stateBadge(status) }), conflictDetail(id, key, status)];
}

/** A browser would resolve the keys . and .. in a path. */
function fetchAbout(id, what, key, params) {
  const dots = key === '.' || key === '..';
  return api.get(api.pathToName`/v1/rollbacks/${id}/${what}/${dots ? '' : key}`, { key: dots ? key : undefined, limit: 20, ...params });
}

/** status is a promise of the rollback's. onResolved(keys) runs once an attempt here is known to have settled the conflict, with all the keys that it settled. */
export function conflictDetail(id, key, status, onResolved) {
  const fetchPage = (cursor) => fetchAbout(id, 'conflicts', key, { cursor });
  let state, first;
  const tried = async (done, others) => {
    const reloaded = region.reload();
    if (!done) await reloaded;
    if (done || state === 'resolved') onResolved?.([key, ...(done ? others : await resolvedAmong(id, first.linked))]);
  };
  const region = load(async () => {
    const [conflict, rollback] = await Promise.all([fetchPage(), status]);
    state = conflict.state;
    const moved = movedSince((first ??= conflict), conflict);
    return [
      state === 'open' && undoneNotice(rollback),
      moved.length > 0 && await movedCards(id, moved),
      card([recordLink(key), badge(conflict.kind), badge(state)],
        [h('p.caption', KINDS[conflict.kind]), comparison(conflict), state === 'open' && choices(id, conflict, whyNoResolve(rollback), tried)]),
      (conflict.linked || conflict.more_linked) && card('Linked by transactions to', linkedTable(id, conflict)),
      state === 'resolved' && hasRole('auditor') && load(() => settlement(id, key), null),
      card('Later changes', paged('changes', async (cursor) => (cursor ? fetchPage(cursor) : conflict), laterChanges, h('p.caption', 'None'))),
      conflict.because && card('The path back to the bad change',
        paged('steps', (cursor) => fetchAbout(id, 'path', key, { cursor }), path, h('p.caption', 'None'))),
    ];
  });
  return region;
}

/** For a conflict that was found resolved after a failed attempt, which may or may not be what settled it. Review's page has 100 rows. */
async function resolvedAmong(id, linked = []) {
  const found = await Promise.allSettled(linked.slice(0, 100).map(({ key }) => fetchAbout(id, 'conflicts', key)));
  return found.filter(({ value }) => value?.state === 'resolved').map(({ value }) => value.key);
}

const MOVED_SHOWN = 5;

/** What has happened to linked records since the page was first drawn, which their rows alone would not tell. */
async function movedCards(id, keys) {
  const conflicts = await Promise.all(keys.slice(0, MOVED_SHOWN).map((key) => fetchAbout(id, 'conflicts', key)));
  return [
    notice('warn', `${plural(keys.length, 'linked record')} changed since you first looked`, h('p', h('span.terms', keys.map((key) => recordLink(key))))),
    conflicts.map((conflict) => card([h('span.mono', conflict.key), 'as it is now'], comparison(conflict))),
  ];
}

/** Who settled a conflict, why, and what that did to the record. */
async function settlement(id, key) {
  let resolve;
  let page = {};
  do {
    page = await fetchChanges({ rollback: id, keys: [key] }, page.cursor);
    resolve = page.changes.findLast(({ op }) => op === 'resolve') ?? resolve;
  } while (page.cursor);
  return card('How it was settled', !resolve ? h('p.caption', 'Another rollback undid the changes in question.') : facts([
    ['Settled by', actor(resolve)], ['Time (UTC)', changeTime(resolve)], ['Reason', resolve.reason], ['In bulk', resolve.run && runLink(resolve.run)],
    ['Effect', resolve.fields || resolve.fields_omitted ? briefFields(resolve, { lines: 12, chars: 140 }) : 'Kept the value'],
  ]));
}

function comparison(conflict) {
  const column = (title, name, tone) => ({ title, tone, doc: conflict[name], note: conflict[name] ? changedAbout(conflict.key, conflict[`${name}_version`]) : 'No record' });
  return sideBySide([column('Before', 'before'), conflict.bad_version && column('Bad', 'bad', 'bad'), column('Current', 'current', 'busy')].filter(Boolean));
}

const laterChanges = (changes) => table([
  { title: 'Time (UTC)', cell: changeTime, style: 'tight' },
  { title: 'Actor', cell: actor, style: 'name' },
  { title: 'Operation', cell: ({ op }) => badge(op), style: 'tight' },
  { title: 'Run and reason', cell: ({ run, reason }) => [run, reason].filter(Boolean).join(': ') },
], changes);

const path = (steps) => h('ol.timeline', steps.map((step) => h('li', { 'data-op': step.target && 'target' },
  step.lost ? h('div.line', h('code', step.key), h('span.badge', { 'data-tone': 'bad' }, 'lost in a gap')) : h('div.line', versionLink(step), h('strong', actor(step)), step.target && h('span.badge', { 'data-tone': 'bad' }, 'the bad change')),
  step.omitted > 0 && h('p.muted', `Through ${plural(step.omitted, 'more version')} of this record`))));

/**
 * A sender for each version of a conflict that an attempt has failed to resolve. It outlives its dialog, since
 * that attempt may still arrive after the user has closed it and opened another.
 */
const senders = new Map();

/** Says that an action deletes the record, which it does if it leaves no value, and whose later work it erases. */
const losses = (current, afterwards, { actors = [], fields = [] }) => (current ? actors.length > 0 || !afterwards : actors.length > 0 && afterwards) &&
  notice('warn', current && !afterwards ? 'This deletes the record' : 'This erases later work', actors.length > 0 &&
    h('p', 'It drops what ', h('bdi', actors.join(', ')), ' wrote', fields.length > 0 && [' to ', h('code', fields.map(fieldLabel).join(', '))], '.'));

/** onTried(done, linkedKeys) runs when a dialog closes after an attempt, since a failed one may mean that the record has moved on. */
function choices(id, conflict, refusal, onTried) {
  const { key, current, current_version: version } = conflict;
  const resolve = async (action, { reason, value, others, alone }) => {
    const name = JSON.stringify([id, key, version]);
    if (!senders.has(name)) senders.set(name, api.sender());
    await senders.get(name)('POST', api.path`/v1/rollbacks/${id}/resolve`, {
      key, action, if_version: version, reason: reason || undefined, value: value === undefined ? undefined : typedDoc(value),
      others: alone ? undefined : others, alone: alone && true, as_of: conflict.as_of,
    });
    senders.delete(name);
    toast(`Resolved ${key} by ${action}`);
  };
  const ask = (label, action, shortcut, body, disabled) => button(`${label}…`, () => {
    let done, settles;
    // The editor starts from the merged value, or else from the current one. The linked records go the same way, so as to add up.
    const picker = action === 'set' && choice('The linked records', 'others', conflict.no_merge ? 'keep' : 'merge', Object.entries(ACTIONS));
    const linked = isLinked(conflict) && linkedOutcome(conflict, action, picker, (asked) => fetchAbout(id, 'conflicts', key, asked));
    const box = dialog({
      title: [label, ' ', h('span.mono', key)], verb: label, wide: action !== 'keep',
      body: [body(), linked, field('Reason (optional)', 'reason', '', { autofocus: action !== 'set' })],
      async act(fields) {
        settles = linked ? linked.confirm() : [];
        done = false;
        await resolve(action, fields);
        done = true;
      },
    });
    box.addEventListener('close', () => done !== undefined && onTried(done, settles));
  }, { role: 'resolver', shortcut, disabled: refusal || disabled });
  const effect = (action) => h('p', ACTIONS[action], '. ', h('span.muted', CAVEATS[action]));
  const column = (title, doc, tone) => ({ title, doc, tone, note: doc ? undefined : 'No record' });
  const outcome = (action, doc, erased = {}) => () =>
    [effect(action), sideBySide([column('Current', current), column('Afterwards', doc, 'good')]), losses(current, doc, erased)];
  const editor = () => h('label.field', h('span', 'The new value, as JSON'),
    h('textarea', { name: 'value', rows: 16, spellcheck: 'false', required: true }, new Text((conflict.no_merge ? current : conflict.merged)?.lines().join('\n') ?? '')));
  return h('footer.choices', actions(
    ask('Keep', 'keep', '1', () => effect('keep')),
    ask('Restore', 'restore', '2', outcome('restore', conflict.before, conflict)),
    ask('Merge', 'merge', '3', outcome('merge', conflict.merged), conflict.no_merge && `No merge (${conflict.no_merge})`),
    ask('Set', 'set', '4', editor)));
}
