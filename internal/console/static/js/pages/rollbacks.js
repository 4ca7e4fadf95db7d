// Lists the rollbacks, and the actors that they suspended.

import * as api from '../lib/api.js';
import { h } from '../lib/dom.js';
import { clip, count } from '../lib/format.js';
import { go, href } from '../lib/route.js';
import { hasRole } from '../lib/session.js';
import { dialog } from '../ui/dialog.js';
import { load, paged } from '../ui/load.js';
import { badge, button, card, empty, field, heading, rollbackLink, table, time } from '../ui/parts.js';
import { selectorTerms } from './rollback.js';

// The API lists rollbacks by ID, which is random, so a page is made large enough to hold them all.
const PAGE_ROWS = 200;

export function rollbacksPage() {
  const draw = (rollbacks) => table([
    { title: 'Rollback', cell: ({ id }) => rollbackLink(id, { 'data-row': true }), style: 'tight' },
    { title: 'State', cell: ({ state }) => badge(state), style: 'tight' },
    { title: 'Cut (UTC)', cell: ({ cut }) => cut && time(cut), style: 'tight' },
    { title: 'Undoes', cell: ({ select, reason }) => [selectorTerms(select), reason && h('div.muted', clip(reason, 120))] },
    { title: 'By', cell: (rollback) => rollback.started_by ?? rollback.planned_by, style: 'name' },
    { title: 'Targets', cell: ({ counts }) => count(counts.targets), style: 'number' },
    { title: 'Reverted', cell: ({ state, counts }) => (state.startsWith('plan') ? '–' : count(counts.reverted)), style: 'number' },
    { title: 'Open conflicts', cell: ({ id, counts }) => (counts.open ? h('a', { href: href('conflicts', { id }) }, count(counts.open)) : '0'), style: 'number' },
  ], rollbacks);
  const whenEmpty = empty('No rollbacks yet', 'Find the bad changes in ', h('a', { href: href('audit') }, 'Audit'), ', then plan a rollback from that search. A plan changes nothing.');
  return [
    heading('Rollbacks', { actions: button('Plan a rollback…', () => go('plan'), { style: 'primary', role: 'operator' }) }),
    h('section.card', paged('rollbacks', (cursor) => api.get('/v1/rollbacks', { limit: PAGE_ROWS, cursor }), draw, whenEmpty)),
    hasRole('auditor', 'operator') && suspensions(),
  ];
}

function suspensions() {
  const lift = (actor) => dialog({
    title: `Let ${actor} write again?`, verb: 'Lift the suspension', body: field('Reason', 'reason'),
    act: ({ reason }) => api.send('DELETE', api.path`/v1/suspensions/${actor}`, { reason: reason || undefined }).then(region.reload),
  });
  const region = load(async () => {
    const suspended = (await api.get('/v1/suspensions')).suspensions.filter((s) => s.suspended);
    return suspended.length > 0 && card('Suspended actors', table([
      { title: 'Actor', cell: ({ actor }) => actor, style: 'name' },
      { title: 'Since (UTC)', cell: ({ version }) => time(version), style: 'tight' },
      { title: 'By', cell: ({ by }) => by, style: 'name' },
      { title: 'Reason', cell: ({ reason }) => reason },
      { title: '', cell: ({ actor }) => button('Lift…', () => lift(actor), { role: 'operator' }), style: 'number' },
    ], suspended));
  });
  return region;
}
