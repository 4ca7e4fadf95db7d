// One rollback: its state, its progress over the shards, and its keys.

import * as api from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { count, plural } from '../lib/format.js';
import { go, href } from '../lib/route.js';
import { claims, fromProvider } from '../lib/session.js';
import { rewordWarning } from '../lib/wording.js';
import { dialog } from '../ui/dialog.js';
import { live, load, paged, problem } from '../ui/load.js';
import { actions, badge, button, card, choice, empty, facts, figures, form, heading, notice, recordLink, rollbackLink, table, tabs, terms, time } from '../ui/parts.js';
import { legend, shardGrid, shardRange } from '../ui/shards.js';
import { outcomeOf, preview } from './preview.js';
import { bulkDialog } from './resolution.js';
import { suspensionNotices } from './suspensions.js';

/** How long to wait before asking again for a rollback in this state. */
const pollPause = ({ state }) => (state === 'running' || state === 'planning' ? 500 : 5000);

/** A status may wait five seconds for the trace, and four more for a leader. */
export const STATUS_PATIENCE_MS = 12_000;

/** True of a plan, and of one that was cancelled as a plan. */
export const neverStarted = ({ state, started_by: startedBy }) => state.startsWith('plan') || (state === 'cancelled' && !startedBy);

/** A rollback's status, for a page that is about something else and reports any failure itself. It resolves to undefined on one. */
export const statusOf = (id) => api.get(api.path`/v1/rollbacks/${id}`).catch(() => undefined);

/** Why none of a rollback's conflicts can be resolved, if that is so. */
export function whyNoResolve(rollback) {
  if (!rollback) return undefined;
  if (neverStarted(rollback)) return 'This is only a plan. Its conflicts can be resolved once it is started';
  return ['running', 'paused'].includes(rollback.state) && `This rollback is ${rollback.state}. Its conflicts can be resolved once it is complete or cancelled`;
}

/** Says whether a page's outcomes are real or only planned. */
export function stateBadge(status) {
  const place = h('span');
  status.then((rollback) => fill(place, rollback && badge(rollback.state)));
  return place;
}

/** The title and the tabs that a rollback's pages share. */
export const rollbackHeading = (id, open, more = { beside: stateBadge(statusOf(id)) }) => [
  heading(h('span.mono', id), { crumbs: [h('a', { href: href('rollbacks') }, 'Rollbacks')], ...more }),
  tabs([['Overview', 'rollback'], ['Keys', 'keys'], ['Conflicts', 'conflicts']].map(([label, page]) => [label, href(page, { id }), page === open])),
];

const actorsOf = ({ select }) => [select?.actor ?? []].flat();

export function rollbackPage({ id = '' }) {
  const [state, buttons, suspended, review] = Array.from({ length: 4 }, () => h('div.region'));
  let latest;
  const status = live((limit) => api.get(api.path`/v1/rollbacks/${id}`, {}, limit), (rollback) => {
    if (!latest) fill(suspended, suspensionNotices(actorsOf(rollback)));
    const changed = rollback.state !== latest?.state;
    latest = rollback;
    if (changed) {
      fill(state, badge(rollback.state));
      fill(buttons, load(async () => actions(await controls(() => latest, status.update)), null));
      fill(review, rollback.counts && !rollback.matched_nothing && (rollback.state === 'planned' ? preview(id, true) : rollback.state === 'complete' &&
        h('div', button('Show samples and fields', () => fill(review, preview(id))))));
    }
    return overview(rollback);
  }, pollPause, STATUS_PATIENCE_MS);
  return [rollbackHeading(id, 'rollback', { beside: state, controls: buttons }), suspended, status, review];
}

/** The nodes refuse a plan's own author where it takes two operators. Only they know what name a provider's token has. */
async function whyNoStart({ planned_by: planner }) {
  if (fromProvider() || planner !== claims().sub) return undefined;
  const setting = await api.get('/v1/settings/second_operator').catch(() => undefined);
  return setting?.required && 'You planned this, so a second operator must start it';
}

/** The buttons for a rollback's state. latest() is its status when one is pressed. */
async function controls(latest, update) {
  const rollback = latest();
  const { id, state, counts } = rollback;
  if (!counts) return undefined; // it reaches outside the token's prefixes
  const act = (action) => (_, send) => send('POST', api.path`/v1/rollbacks/${id}/${action}`).then(update);
  const confirmed = (label, action, body, options) => button(`${label}…`, () =>
    dialog({ title: `${label} rollback ${id}?`, body: body(latest()), verb: `${label} the rollback`, act: act(action) }), { role: 'operator', ...options });
  const cancel = confirmed('Cancel', 'cancel', (now) => [
    h('p', 'It cannot be started again. ', neverStarted(now) ? 'It has written to no record.' : 'The reverts made so far stay, and a rollback of this one undoes them.'),
    now.suspend_actor && h('p', 'Cancelling does not lift the suspension of ', h('bdi', actorsOf(now).join(', ') || 'its actor'), '.'),
  ]);
  // Pausing is urgent and harmless, so it asks nothing unless it fails.
  function pause() {
    const send = api.sender();
    act('pause')({}, send).catch((error) => dialog({ title: 'The rollback may still be running', body: problem(error), verb: 'Pause', act: act('pause'), send }));
  }
  switch (state) {
    case 'planning':
      return cancel;
    case 'planned':
      return [cancel, confirmed('Start', 'start', (now) => [
        h('p', `This writes a revert to about ${plural(now.counts.reverted, 'record')}. A record that someone edits first is left alone and becomes a conflict.`),
        now.counts.deleted > 0 && notice('warn', `It deletes about ${count(now.counts.deleted)} of them`, h('p', DELETED)),
        warnings(now),
      ], { style: 'primary', disabled: await whyNoStart(rollback) })];
    case 'running':
      return [cancel, button('Pause', pause, { role: 'operator' })];
    case 'paused':
      return [cancel, confirmed('Resume', 'resume', () => h('p', 'It goes on from where it stopped, and reverts nothing twice.'), { style: 'primary' })];
    default:
      return !neverStarted(rollback) && button('Undo this rollback…', () => go('plan', { rollback: id }), { role: 'operator' });
  }
}

/** What the nodes think that the operator should know. */
const warnings = (rollback) => rollback.warnings?.length > 0 &&
  notice('warn', rollback.matched_nothing ? 'Nothing to undo' : 'Take note', rollback.warnings.map((sentence) => h('p', rewordWarning(sentence))));

const DELETED = 'Those did not exist before the targets. History keeps their values, and a rollback of this one brings them back.';

function deletions({ deleted }, plan) {
  if (deleted === undefined) {
    return plan && notice(undefined, 'Deletions are not counted', h('p', 'This would delete any record that the targets created. A new plan counts those.'));
  }
  return deleted > 0 && notice('warn', `This ${plan ? 'would delete' : 'deleted'} ${plural(deleted, 'record')}`, h('p', DELETED));
}

/** Offers to close the open conflicts of a rollback that was itself undone. */
export function undoneNotice(rollback) {
  if (!rollback?.undone_by || !rollback.counts.open) return undefined;
  const close = () => bulkDialog(rollback.id, { state: 'open' }, rollback.traced_to);
  return notice('warn', 'This rollback was itself undone',
    [h('p', `That does not close its ${plural(rollback.counts.open, 'open conflict')}. If its targets were good after all, keep those records as they are.`), rollbackLinks(rollback.undone_by)],
    actions(button('Close its conflicts…', close, { role: 'resolver', disabled: whyNoResolve(rollback) })));
}

const rollbackLinks = (list) => list?.map(({ name, count: keys }) => h('div', rollbackLink(name), h('span.muted', ` on ${plural(keys, 'key')}`)));

function overview(rollback) {
  const { id, state, counts, units, undone_by: undoneBy } = rollback;
  const plan = neverStarted(rollback);
  // The trace is behind until the end, and while paused it counts undecided keys as derived.
  const midway = ['planning', 'running', 'paused'].includes(state);
  const details = card('Details', facts([
    ['Undoes', terms(rollback.select)], ['Reason', rollback.reason], ['Planned by', rollback.planned_by],
    ['Started by', !plan && rollback.started_by], ['Cut (UTC)', rollback.cut && time(rollback.cut)],
    ['Marks', rollback.mark && !['complete', 'cancelled'].includes(rollback.state) && 'On every damaged record, until it is reverted or this is cancelled'],
    ['Suspended', rollback.suspend_actor && [h('bdi', actorsOf(rollback).join(', ') || 'Its actor'), ', when this was created']],
    ['Undone by', rollbackLinks(undoneBy)], ['Brings back targets of', rollbackLinks(rollback.brings_back)],
    ['Traced to (UTC)', rollback.traced_to && time(rollback.traced_to)],
    ['Transactions', units?.changes_found ? `Being linked: ${count(units.changes_linked ?? 0)} of ${plural(units.changes_found, 'change')} so far` : units?.linking ? 'Being found' : units?.count > 0 && `${count(units.transactions)}, in ${plural(units.count, 'unit')}`],
    ['Deciding', rollback.deciding && decidingText(rollback.deciding)],
    ['Tracing', rollback.tracing && tracingText(rollback.tracing)],
    ['History', !plan && h('a', { href: href('audit', { rollback: id }) }, 'Its changes in Audit')],
  ]));
  if (plan && state === 'cancelled') {
    return [notice(undefined, 'This plan was cancelled before it started', h('p', 'It wrote to no record, and opened no conflict.')), units?.refusal && warnings(rollback), details];
  }
  if (!counts) return [warnings(rollback), details];
  return [
    warnings(rollback),
    deletions(counts, plan),
    counts.after_cut > 0 && notice('warn', `${plural(counts.after_cut, 'matching change')} came after the cut`,
      h('p', 'This rollback does not undo them. Stop the job or suspend its actor, then plan another.')),
    undoneNotice(rollback) || state === 'complete' && counts.open > 0 && notice('warn', `${plural(counts.open, 'conflict')} still open`,
      h('p', 'Someone built on a bad value, so the rollback left these records for a person to settle.'), button('Review conflicts', () => go('conflicts', { id }))),
    state === 'complete' && counts.open === 0 && counts.resolved > 0 && !undoneBy &&
      notice('good', 'Every conflict is settled', h('p', 'A later write that is built on a bad value would open a new one.')),
    figures([
      { name: 'Targets', value: counts.targets, note: midway ? `${plural(counts.keys, 'key')} decided` : `changes to ${plural(counts.keys, 'key')}` },
      {
        name: plan ? 'Would revert' : 'Reverted', value: counts.reverted, tone: undoneBy ? 'warn' : 'good',
        note: revertedNote(rollback, plan),
      },
      { name: 'Edited since', value: (counts.conflict ?? 0) - (counts.linked ?? 0), note: counts.linked ? `keys left untouched, with ${count(counts.linked)} linked` : 'keys left untouched' },
      { name: 'Derived', value: midway ? '–' : counts.derived, note: midway ? 'known at the end' : 'other keys built on them' },
      { name: 'Already undone', value: counts.already_undone, note: 'keys that need nothing' },
      { name: 'Open conflicts', value: counts.open, note: `${count(counts.resolved)} resolved`, tone: counts.open > 0 && 'warn' },
    ]),
    h('div.split.level',
      state === 'planned' ? aboutPlans() :
        card(plan ? 'Shards examined' : 'Shards', progress(rollback), h('span.muted', `${count(rollback.shards_done)} of ${count(rollback.shards)} done`)),
      details),
  ];
}

function revertedNote({ counts, undone_by: undoneBy }, plan) {
  if (undoneBy) return `keys, ${count(undoneBy.reduce((sum, by) => sum + by.count, 0))} since undone`;
  if (counts.deleted > 0) return `keys, ${count(counts.deleted)} of them by deleting the record`;
  return plan ? 'keys to put back' : 'keys put back';
}

const aboutPlans = () => card('No record has been written yet', h('div.stack.padded',
  h('p', 'Starting this plan undoes exactly the targets that it has now, each by a new change. History keeps them all, and other writes go on.'),
  h('p', 'A record that someone edited after a target is left alone, and so is any other that was built on one. Those are the conflicts, which you settle afterwards.'),
  h('p.muted', 'The outcomes are a forecast: edits made before the start turn more keys into conflicts.')));

function progress({ state, shards, shards_done: done, groups = [], counts }) {
  const working = state === 'paused' || state === 'cancelled' ? 'warn' : 'busy';
  const look = (group) => {
    if (!group) return done > 0 ? { tone: 'good', title: 'done' } : { title: 'not begun' };
    const title = `shards ${shardRange(group)} have decided ${plural(group.keys, 'key')}`;
    if (group.done) return { tone: 'good', title };
    // Keys are spread by hash, so a group's part of the targets is close to its part of the shards.
    const expected = (counts.targets * (group.last_shard - group.first_shard + 1)) / shards;
    return { tone: working, fraction: Math.min(group.targets / (expected || 1), 0.9), title };
  };
  return h('div.stack.padded',
    shardGrid(shards, groups, look, `${done} of ${shards} shards done`),
    legend([['good', 'Done'], [working, working === 'busy' ? 'At work' : 'Stopped'], [undefined, 'Still to do']]));
}

export function keysPage({ id = '', outcome }) {
  const open = ({ key, outcome: result }) =>
    recordLink(key, { 'data-row': true, ...(result === 'conflict' && { href: href('conflict', { id, key }) }) });
  const status = statusOf(id);
  const filter = outcome === 'deleted' ? { deleted: 'true' } : { outcome };
  const fetchPage = async (cursor) => ({ ...await api.get(api.path`/v1/rollbacks/${id}/keys`, { ...filter, limit: 100, cursor }), rollback: await status });
  const draw = (keys, { rollback }) => table([{ title: 'Key', cell: open }, { title: 'Outcome', cell: (row) => badge(outcomeOf(row, rollback && neverStarted(rollback))) }], keys);
  const outcomes = [['', 'Any'], ['reverted', 'Reverted'], ['deleted', 'Reverted by deleting the record'], ['conflict', 'Conflict'], ['already_undone', 'Already undone']];
  return [
    rollbackHeading(id, 'keys', { beside: stateBadge(status) }),
    form('card filters', (fields) => go('keys', { id, ...fields }), choice('Outcome', 'outcome', outcome, outcomes), h('button', 'Filter')),
    h('section.card', paged('keys', fetchPage, draw,
      empty('No keys', 'No targeted key has that outcome so far.'))),
  ];
}

function decidingText({ targets_left: left, seconds_left: seconds }) {
  return `${plural(left, 'target')} left${seconds ? `, in about ${count(seconds)} s` : ''}`;
}

function tracingText({ changes_found: found, changes_left: left, seconds_left: seconds }) {
  return found ? `${plural(found, 'change')} found so far` : `About ${plural(left, 'change')} left${seconds ? `, in ${count(seconds)} s` : ''}`;
}
