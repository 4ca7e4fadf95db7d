// The conflicts that pass a filter: a page of keys on the left, and the chosen one on the right.

import * as api from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { count, plural } from '../lib/format.js';
import { href } from '../lib/route.js';
import { load, paged } from '../ui/load.js';
import { badge, button, empty } from '../ui/parts.js';
import { conflictDetail } from './conflict.js';
import { bulkDialog } from './resolution.js';
import { rollbackHeading, selectorTerms } from './rollback.js';

/** How long the focus must rest on a row before it is fetched, so that a held key does not flood the node. */
const SETTLE_MS = 80;

function filterOf({ kind, state, prefix, match, mergeable }, all) {
  const names = (name) => (all.has(name) ? all.getAll(name) : undefined);
  const terms = { state, kind, prefix, actor: names('actor'), field: names('field'), match, mergeable };
  return Object.fromEntries(Object.entries(terms).filter(([, value]) => value));
}

export function reviewPage(params, all) {
  const { id = '' } = params;
  const filter = filterOf(params, all);
  const detail = h('div.region');
  let chosen, timer;

  // Only the chosen row is a tab stop, so Tab leads from it to its details.
  function choose(row, conflict) {
    if (row === chosen) return;
    if (chosen) Object.assign(chosen, { ariaCurrent: null, tabIndex: -1 });
    chosen = Object.assign(row, { ariaCurrent: 'true', tabIndex: 0 });
    fill(detail, h('div.loading', 'Loading…'));
    clearTimeout(timer);
    timer = setTimeout(() => fill(detail, conflictDetail(id, conflict.key, () => {
      fill(row, h('span.mono', conflict.key), badge('resolved'));
      row.parentElement.nextElementSibling?.firstElementChild.focus();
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
    if (rows.length > 0) choose(rows[0], conflicts[0]);
    return h('ul.picker', { onkeydown, 'aria-label': 'Conflicts' }, rows.map((row) => h('li', row)));
  }

  const fetchPage = (cursor) => api.get(api.path`/v1/rollbacks/${id}/conflicts`, { ...filter, limit: 100, cursor });
  return [
    rollbackHeading(id, 'conflicts'),
    h('div.toolbar', h('a', { href: href('conflicts', { id }) }, '← Groups'), selectorTerms(filter), load(() => bulkOffer(id, filter), 'Counting…')),
    h('div.review', h('section.card', paged('conflicts', fetchPage, draw, empty('No conflicts', 'None passes this filter now.'))), detail),
  ];
}

/** The count fixes the moment that a bulk job works from, so it cannot take in what appears later. */
async function bulkOffer(id, filter) {
  const { total, as_of: asOf } = await api.get(api.path`/v1/rollbacks/${id}/groups`, { ...filter, by: 'state' });
  if (!total || filter.state === 'resolved') return h('span.muted', plural(total ?? 0, 'conflict'));
  return button(`Resolve all ${count(total)}…`, () => bulkDialog(id, filter, asOf), { role: 'resolver' });
}
