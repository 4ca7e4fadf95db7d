// The conflicts that pass a filter: a page of keys on the left, and the chosen one on the right.

import * as api from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { count, plural } from '../lib/format.js';
import { go, href } from '../lib/route.js';
import { prefixesWithin } from '../lib/session.js';
import { load, paged } from '../ui/load.js';
import { actions, badge, button, empty, terms } from '../ui/parts.js';
import { conflictDetail } from './conflict.js';
import { saveDialog, settleDialog } from './repair.js';
import { bulkDialog } from './resolution.js';
import { rollbackHeading, stateBadge, statusOf, whyNoResolve } from './rollback.js';

/** How long the focus must rest on a row before it is fetched, so that a held key does not flood the node. */
const SETTLE_MS = 80;

function filterOf({ kind, state, prefix, match, mergeable }, all) {
  const names = (name) => (all.has(name) ? all.getAll(name) : undefined);
  const given = { state, kind, prefix, actor: names('actor'), field: names('field'), match, mergeable };
  return Object.fromEntries(Object.entries(given).filter(([, value]) => value));
}

export function reviewPage(params, all) {
  const { id = '' } = params;
  const filter = filterOf(params, all);
  const detail = h('div.region');
  const status = statusOf(id);
  const offer = load((signal) => bulkOffer(id, filter, status, signal), 'Counting…');
  let chosen, timer, listed;

  // Only the chosen row is a tab stop, so Tab leads from it to its details.
  function choose(row, conflict) {
    if (row === chosen) return;
    if (chosen) Object.assign(chosen, { ariaCurrent: null, tabIndex: -1 });
    chosen = Object.assign(row, { ariaCurrent: 'true', tabIndex: 0 });
    fill(detail, h('div.loading', 'Loading…'));
    clearTimeout(timer);
    timer = setTimeout(() => fill(detail, conflictDetail(id, conflict.key, status, (settled) => {
      fill(offer, h('div.loading', 'Counting…')).reload();
      const done = settled.filter((key) => listed.has(key)).map((key) => fill(listed.get(key), h('span.mono', key), badge('resolved')));
      const rows = [...listed.values()];
      if (row.isConnected) rows.slice(rows.indexOf(row)).find((next) => !done.includes(next))?.focus();
    })), SETTLE_MS);
  }

  const onkeydown = (event) => {
    const item = event.target.parentElement;
    const next = { ArrowDown: item.nextElementSibling, ArrowUp: item.previousElementSibling }[event.key];
    if (next) event.preventDefault();
    next?.firstElementChild.focus();
  };
  function draw(conflicts) {
    const rows = conflicts.map((conflict) => {
      const pick = (event) => choose(event.currentTarget, conflict);
      return h('button', { type: 'button', 'data-row': true, tabindex: -1, onfocus: pick, onclick: pick }, h('span.mono', conflict.key), badge(conflict.state));
    });
    listed = new Map(conflicts.map(({ key }, i) => [key, rows[i]]));
    if (rows.length > 0) choose(rows[0], conflicts[0]);
    return h('ul.picker', { onkeydown, 'aria-label': 'Conflicts' }, rows.map((row) => h('li', row)));
  }

  const fetchPage = (cursor) => api.askConflicts(id, 'conflicts', filter, { limit: 100, cursor });
  return [
    rollbackHeading(id, 'conflicts', { beside: stateBadge(status) }),
    h('div.toolbar', h('a', { href: href('conflicts', { id }) }, '← Groups'), terms(filter), offer),
    h('div.review', h('section.card', paged('conflicts', fetchPage, draw, empty('No conflicts', 'None passes this filter now.'))), detail),
  ];
}

/** The count fixes the moment that a bulk job works from, so it cannot take in what appears later. */
async function bulkOffer(id, filter, status, signal) {
  const narrower = prefixesWithin(filter.prefix);
  if (narrower) return actions(h('span.muted', 'To count these, or resolve them in bulk, choose a prefix:'), narrower.map((prefix) => h('a.mono', { href: href('review', { id, ...filter, prefix }) }, prefix)));
  const counted = { ...filter, state: filter.state ?? 'open' };
  const { total = 0, as_of: asOf } = await api.askConflicts(id, 'groups', counted, { by: ['state'] }, { signal });
  if (counted.state !== 'open') return h('span.muted', plural(total, 'conflict'));
  if (total === 0) return h('span.muted', 'None of these is open');
  const resolving = { role: 'resolver', disabled: whyNoResolve(await status) };
  return actions(
    button('Save with values…', () => saveDialog(id, counted, asOf), resolving),
    button('Resolve from a file…', () => settleDialog(id, () => go('rollback', { id })), resolving),
    button(`Resolve all ${count(total)}…`, () => bulkDialog(id, counted, asOf), resolving));
}
