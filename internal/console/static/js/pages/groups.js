// A rollback's conflicts in groups, counted by the nodes, so a million make a short table.

import * as api from '../lib/api.js';
import { h } from '../lib/dom.js';
import { clip, count, plural } from '../lib/format.js';
import { go, href } from '../lib/route.js';
import { load } from '../ui/load.js';
import { badge, bar, card, choice, empty, field, form, table, time } from '../ui/parts.js';
import { jobList } from './resolution.js';
import { rollbackHeading } from './rollback.js';

const GROUPS_SHOWN = 50;

const GROUPINGS = [
  ['kind,fields,mergeable', 'Later fields'], ['kind,actors,mergeable', 'Later actors'], ['kind,actors,fields,mergeable', 'Later actors and fields'],
  ['kind,mergeable', 'Kind'], ['prefix', 'Key prefix'],
];

const list = (names, tag) => (names ? h('span.terms', names.slice(0, 6).map((name) => h(tag, clip(name, 80) || '(whole value)')),
  names.length > 6 && h('span.muted', `and ${names.length - 6} more`)) : h('span.muted', 'None'));

const FACETS = {
  kind: { title: 'Kind', cell: ({ kind }) => badge(kind), style: 'tight' },
  prefix: { title: 'Key prefix', cell: ({ prefix }) => h('code', prefix) },
  actors: { title: 'Later actors', cell: ({ actors }) => list(actors, 'bdi') },
  fields: { title: 'Later fields', cell: ({ fields }) => list(fields, 'code') },
  mergeable: { title: 'Merge', cell: ({ mergeable }) => (mergeable ? 'Offered' : h('span.muted', 'Not offered')), style: 'tight' },
};

export function groupsPage({ id = '', state = 'open', prefix, actor, field: fieldName, by }) {
  const [facets] = GROUPINGS.find(([names]) => names === by) ?? GROUPINGS[0];
  const filter = { state: state === 'any' ? undefined : state, prefix, actor, field: fieldName };
  return [
    rollbackHeading(id, 'conflicts'),
    form('card filters', (fields) => go('conflicts', { id, ...fields }),
      field('Key prefix', 'prefix', prefix), field('Later actor', 'actor', actor), field('Later field', 'field', fieldName),
      choice('State', 'state', state, [['open', 'Open'], ['resolved', 'Resolved'], ['any', 'Any']]),
      choice('Group by', 'by', facets, GROUPINGS), h('button.primary', { 'data-id': 'apply' }, 'Apply')),
    load(async () => groupTable(id, filter, facets, await api.get(api.path`/v1/rollbacks/${id}/groups`, {
      ...filter, by: withFiltered(facets, filter), limit: GROUPS_SHOWN,
    }))),
    jobList(id),
  ];
}

/** One `match` covers both lists, so a list that is filtered on must be grouped by too, for a group to be picked out exactly. */
const withFiltered = (facets, filter) => [...new Set([...facets.split(','), filter.actor && 'actors', filter.field && 'fields'])].filter(Boolean).join();

/** The filter that picks out one group. */
const groupFilter = (filter, group) => ({
  state: filter.state, kind: group.kind, prefix: group.prefix ?? filter.prefix, actor: group.actors, field: group.fields,
  match: (group.actors || group.fields) && 'exact', mergeable: group.mergeable?.toString(),
});

function groupTable(id, filter, facets, { groups, total, other, as_of: asOf }) {
  if (!total) {
    const narrowed = filter.prefix || filter.actor || filter.field || filter.state === 'resolved';
    return h('section.card', narrowed
      ? empty('No conflict passes this filter', 'Names must match exactly. A field is a path with dots, such as billing.tax.')
      : empty('No open conflicts', 'Nothing that was built on a bad value is waiting for a decision.'));
  }
  const review = (group) => h('a', { href: href('review', { id, ...groupFilter(filter, group) }), 'data-row': true }, `Review ${count(group.count)}`);
  return card(plural(total, [filter.state, 'conflict'].join(' ').trim()), [
    table([
      { title: 'Group', cell: review, style: 'tight' },
      { title: 'Share', cell: (group) => bar(group.count / total), style: 'share' },
      ...withFiltered(facets, filter).split(',').map((name) => FACETS[name]),
      { title: 'Example', cell: ({ example: key }) => h('a.mono', { href: href('conflict', { id, key }) }, key), style: 'name' },
    ], groups),
    h('p.caption', other > 0 && `Smaller groups hold ${count(other)} more. `, 'Counted as of ', time(asOf), ' UTC.'),
  ], h('a', { href: href('review', { id, ...filter }) }, 'Review them all'));
}
