// One rollback: its state, its progress over the shards, and its keys.

import * as api from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { clip, count, plural } from '../lib/format.js';
import { go, href } from '../lib/route.js';
import { dialog } from '../ui/dialog.js';
import { live, paged } from '../ui/load.js';
import { badge, button, card, choice, empty, facts, figures, form, heading, recordLink, table, tabs, time } from '../ui/parts.js';
import { legend, shardGrid, shardRange } from '../ui/shards.js';
import { preview } from './preview.js';

/** How long to wait before asking again for a rollback in this state. */
const pollPause = ({ state }) => (state === 'running' || state === 'planning' ? 500 : 5000);

/** Says whether a page's outcomes are real or only planned. The page itself reports any failure. */
function stateBadge(id) {
  const place = h('span');
  api.get(api.path`/v1/rollbacks/${id}`).then(({ state }) => fill(place, badge(state)), () => {});
  return place;
}

/** The title and the tabs that a rollback's pages share. */
export const rollbackHeading = (id, open, more = { beside: stateBadge(id) }) => [
  heading(h('span.mono', id), { crumbs: [h('a', { href: href('rollbacks') }, 'Rollbacks')], ...more }),
  tabs([['Overview', 'rollback'], ['Keys', 'keys'], ['Conflicts', 'conflicts']].map(([label, page]) => [label, href(page, { id }), page === open])),
];

/** A selector or a filter, as a row of terms. */
export function selectorTerms(select) {
  if (!select) return h('span.muted', 'Keys that your token may not see');
  const text = (name, value) => (name === 'changes' ? count(value.length) : clip([value].flat().join(', '), 200));
  return h('span.terms', Object.entries(select).map(([name, value]) =>
    (name === 'all_time' ? h('span', 'all time') : h('span', h('span.muted', name), ' ', h('bdi', text(name, value))))));
}

export function rollbackPage({ id = '' }) {
  const state = h('div.region');
  const actions = h('div.actions');
  const review = h('div.region');
  let shownState;
  const status = live(() => api.get(api.path`/v1/rollbacks/${id}`), (rollback) => {
    if (rollback.state !== shownState) {
      shownState = rollback.state;
      fill(state, badge(rollback.state));
      fill(actions, controls(rollback, status.update));
      fill(review, rollback.state === 'planned' ? preview(id, true) : rollback.state === 'complete' &&
        h('div', button('Show samples and fields', () => fill(review, preview(id)))));
    }
    return overview(rollback);
  }, pollPause);
  return [rollbackHeading(id, 'rollback', { beside: state, actions }), status, review];
}

function controls({ id, state, counts }, update) {
  const send = (action) => api.send('POST', api.path`/v1/rollbacks/${id}/${action}`).then(update);
  const confirmed = (label, action, text, style) => button(`${label}…`, () =>
    dialog({ title: `${label} rollback ${id}?`, body: h('p', text), verb: `${label} the rollback`, act: () => send(action) }), { style, role: 'operator' });
  const cancel = confirmed('Cancel', 'cancel', 'It cannot be started again. The reverts made so far stay, and a rollback of this one undoes them.');
  // Pausing is urgent and harmless, so it asks nothing unless it fails.
  const pause = button('Pause', () => send('pause').catch((error) =>
    dialog({ title: 'The rollback may still be running', body: h('p', error.message), verb: 'Pause', act: () => send('pause') })), { role: 'operator' });
  const undo = button('Undo this rollback…', () => go('plan', { rollback: id }), { role: 'operator' });
  return {
    planning: [cancel],
    planned: [cancel, confirmed('Start', 'start',
      `This writes a revert to about ${plural(counts.reverted, 'record')}. A record that someone edits first is left alone and becomes a conflict.`, 'primary')],
    running: [cancel, pause],
    paused: [cancel, confirmed('Resume', 'resume', 'It goes on from where it stopped, and reverts nothing twice.', 'primary')],
    cancelled: [undo],
    complete: [undo],
  }[state];
}

function overview(rollback) {
  const { id, state, counts } = rollback;
  const plan = state.startsWith('plan');
  // The trace is behind until the end, and while paused it counts undecided keys as derived.
  const midway = ['planning', 'running', 'paused'].includes(state);
  return [
    counts.after_cut > 0 && h('div.notice', { 'data-tone': 'warn' }, h('div',
      h('strong', `${plural(counts.after_cut, 'matching change')} came after the cut`),
      h('p', 'This rollback does not undo them. Stop the job or suspend its actor, then plan another.'))),
    state === 'complete' && counts.open > 0 && h('div.notice', { 'data-tone': 'warn' },
      h('div', h('strong', `${plural(counts.open, 'conflict')} still open`), h('p', 'Someone built on a bad value, so the rollback left these records for a person to settle.')),
      button('Review conflicts', () => go('conflicts', { id }))),
    state === 'complete' && counts.open === 0 && counts.resolved > 0 && h('div.notice', { 'data-tone': 'good' },
      h('div', h('strong', 'Every conflict is settled'), h('p', 'A later write that is built on a bad value would open a new one.'))),
    figures([
      { name: 'Targets', value: counts.targets, note: midway ? `${plural(counts.keys, 'key')} decided` : `changes to ${plural(counts.keys, 'key')}` },
      { name: plan ? 'Would revert' : 'Reverted', value: counts.reverted, note: plan ? 'keys to put back' : 'keys put back', tone: 'good' },
      { name: 'Edited since', value: counts.conflict, note: 'keys left untouched' },
      { name: 'Derived', value: midway ? '–' : counts.derived, note: midway ? 'known at the end' : 'other keys built on them' },
      { name: 'Already undone', value: counts.already_undone, note: 'keys that need nothing' },
      { name: 'Open conflicts', value: counts.open, note: `${count(counts.resolved)} resolved`, tone: counts.open > 0 && 'warn' },
    ]),
    h('div.split.level',
      state === 'planned' ? aboutPlans() :
        card(plan ? 'Shards examined' : 'Shards', progress(rollback), h('span.muted', `${count(rollback.shards_done)} of ${count(rollback.shards)} done`)),
      card('Details', facts([
        ['Undoes', selectorTerms(rollback.select)], ['Reason', rollback.reason], ['Planned by', rollback.planned_by],
        ['Started by', !plan && rollback.started_by], ['Cut (UTC)', rollback.cut && time(rollback.cut)],
        ['Traced to (UTC)', rollback.traced_to && time(rollback.traced_to)],
        ['History', !plan && h('a', { href: href('audit', { rollback: id }) }, 'Its changes in Audit')],
      ]))),
  ];
}

const aboutPlans = () => card('Nothing has been written yet', h('div.stack.padded',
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
  const draw = (keys) => table([{ title: 'Key', cell: open }, { title: 'Outcome', cell: (row) => badge(row.outcome) }], keys);
  const outcomes = [['', 'Any'], ['reverted', 'Reverted'], ['conflict', 'Conflict'], ['already_undone', 'Already undone']];
  return [
    rollbackHeading(id, 'keys'),
    form('card filters', (fields) => go('keys', { id, ...fields }), choice('Outcome', 'outcome', outcome, outcomes), h('button', 'Filter')),
    h('section.card', paged('keys', (cursor) => api.get(api.path`/v1/rollbacks/${id}/keys`, { outcome, limit: 100, cursor }), draw,
      empty('No keys', 'No targeted key has that outcome so far.'))),
  ];
}
