// Lists the rollbacks, and the actors that they suspended.

import * as api from '../lib/api.js';
import { h } from '../lib/dom.js';
import { clip, count } from '../lib/format.js';
import { go, href } from '../lib/route.js';
import { age } from '../ui/age.js';
import { paged } from '../ui/load.js';
import { badge, button, empty, heading, rollbackLink, table, terms, time } from '../ui/parts.js';
import { neverStarted } from './rollback.js';
import { suspensionTable } from './suspensions.js';

function openConflicts({ id, counts, behind }) {
  if (!counts) return h('a', { href: href('review', { id, state: 'open' }) }, 'See yours');
  return counts.open === 0 && !behind ? '0' : h('a', { href: href('conflicts', { id }) }, behind ? 'Not yet known' : count(counts.open));
}

// The API lists rollbacks by ID, which is random, so a page is made large enough to hold them all.
const PAGE_ROWS = 200;

export function rollbacksPage() {
  const draw = (rollbacks) => [table([
    { title: 'Rollback', cell: ({ id }) => rollbackLink(id, { 'data-row': true }), style: 'tight' },
    { title: 'State', cell: ({ state, undone_by: undoneBy }) => [badge(state), undoneBy && [' ', badge('undone')]], style: 'tight' },
    { title: 'Cut (UTC)', cell: ({ cut }) => cut && time(cut), style: 'tight' },
    { title: 'Undoes', cell: ({ select, reason }) => [terms(select), reason && h('div.muted', clip(reason, 120))] },
    { title: 'By', cell: (rollback) => rollback.started_by ?? rollback.planned_by, style: 'name' },
    { title: 'Targets', cell: ({ counts }) => (counts ? count(counts.targets) : 'Hidden'), style: 'number' },
    { title: 'Reverted', cell: (rollback) => (neverStarted(rollback) || !rollback.counts ? '–' : count(rollback.counts.reverted)), style: 'number' },
    { title: 'Open conflicts', cell: openConflicts, style: 'number' },
  ], rollbacks), age()];
  const whenEmpty = empty('No rollbacks yet', 'Find the bad changes in ', h('a', { href: href('audit') }, 'Audit'), ', then plan a rollback from that search. A plan changes nothing.');
  return [
    heading('Rollbacks', { controls: button('Plan a rollback…', () => go('plan'), { style: 'primary', role: 'operator' }) }),
    h('section.card', paged('rollbacks', (cursor) => api.get('/v1/rollbacks', { limit: PAGE_ROWS, cursor }), draw, whenEmpty)),
    suspensionTable(),
  ];
}
