// A rollback's conflicts in groups, counted by the nodes, so a million make a short table.

import * as api from '../lib/api.js';
import { h } from '../lib/dom.js';
import { clip, count, fieldLabel, plural } from '../lib/format.js';
import { go, href } from '../lib/route.js';
import { prefixesWithin } from '../lib/session.js';
import { load } from '../ui/load.js';
import { badge, bar, card, choice, empty, field, form, submitButton, table, time } from '../ui/parts.js';
import { jobList } from './resolution.js';
import { rollbackHeading, stateBadge, statusOf, undoneNotice } from './rollback.js';

const GROUPS_SHOWN = 50;

// The first is the default. Lists of names can make thousands of small groups, so those come second.
const GROUPINGS = [
  ['kind,mergeable', 'Kind'], ['kind,fields,mergeable', 'Later fields'], ['kind,actors,mergeable', 'Later actors'],
  ['kind,actors,fields,mergeable', 'Actors and fields'], ['prefix', 'Key prefix'],
];

const list = (names, tag, label = String) => (names ? h('span.terms', names.slice(0, 6).map((name) => h(tag, clip(label(name), 80))),
  names.length > 6 && h('span.muted', `and ${names.length - 6} more`)) : h('span.muted', 'None'));

const FACETS = {
  kind: { title: 'Kind', cell: ({ kind }) => badge(kind), style: 'tight' },
  prefix: { title: 'Key prefix', cell: ({ prefix }) => h('code', prefix) },
  actors: { title: 'Later actors', cell: ({ actors }) => list(actors, 'bdi') },
  fields: { title: 'Later fields', cell: ({ fields }) => list(fields, 'code', fieldLabel) },
  mergeable: { title: 'Merge', cell: ({ mergeable }) => (mergeable ? 'Offered' : h('span.muted', 'Not offered')), style: 'unbroken' },
};

export function groupsPage({ id = '', state = 'open', kind, mergeable, prefix, actor, field: fieldName, by }) {
  const [facets] = GROUPINGS.find(([names]) => names === by) ?? GROUPINGS[0];
  const filter = { state: state === 'any' ? undefined : state, kind, mergeable, prefix, actor, field: fieldName };
  const fetchGroups = (part) => api.get(api.path`/v1/rollbacks/${id}/groups`, { ...part, by: withFiltered(facets, filter), limit: GROUPS_SHOWN });
  const counted = (part) => load(async () => groupTable(id, part, facets, await fetchGroups(part)),
    ['Counting the conflicts… You can ', h('a', { href: href('review', { id, ...part }) }, 'start on the list'), ' meanwhile.']);
  const status = statusOf(id);
  return [
    rollbackHeading(id, 'conflicts', { beside: stateBadge(status) }),
    load(async () => undoneNotice(await status), null),
    form('card filters', (fields) => go('conflicts', { id, ...fields }),
      field('Key prefix', 'prefix', prefix), field('Later actor', 'actor', actor), field('Later field', 'field', fieldName),
      choice('State', 'state', state, [['open', 'Open'], ['resolved', 'Resolved'], ['any', 'Any']]),
      choice('Kind', 'kind', kind, [['', 'Any'], ['edited', 'Edited'], ['derived', 'Derived'], ['linked', 'Linked']]),
      choice('Merge', 'mergeable', mergeable, [['', 'Any'], ['true', 'Offered'], ['false', 'Not offered']]),
      choice('Group by', 'by', facets, GROUPINGS), submitButton('Apply')),
    prefixesWithin(prefix)?.map((own) => [h('h2', 'Under ', h('code', own)), counted({ ...filter, prefix: own })]) ?? counted(filter),
    jobList(id),
  ];
}

/** One `match` covers both lists, so a list that is filtered on must be grouped by too, for a group to be picked out exactly. */
const withFiltered = (facets, filter) => [...new Set([...facets.split(','), filter.actor && 'actors', filter.field && 'fields'])].filter(Boolean).join();

/** The filter that picks out one group of those by some facets. A reply leaves out an empty list, which a filter calls (none). */
function groupFilter(filter, facets, group) {
  const [actor, names] = ['actors', 'fields'].map((name) => (facets.includes(name) ? group[name] ?? ['(none)'] : undefined));
  return {
    state: filter.state, kind: group.kind ?? filter.kind, prefix: group.prefix ?? filter.prefix, actor, field: names,
    match: (actor || names) && 'exact', mergeable: group.mergeable?.toString() ?? filter.mergeable,
  };
}

function groupTable(id, filter, facets, { groups, total, other, as_of: asOf }) {
  if (!total) {
    const narrowed = Object.values(filter).some((value) => value && value !== 'open');
    return h('section.card', narrowed
      ? empty('No conflict passes this filter', 'Names must match exactly. A field is a path with dots, such as billing.tax.')
      : empty('No open conflicts', 'Nothing that was built on a bad value is waiting for a decision.'));
  }
  const shown = withFiltered(facets, filter).split(',');
  // No filter asks for the keys with no further slash, so that group is reviewed along with the longer prefixes.
  const blurred = (group) => shown.includes('prefix') && (group.prefix ?? '') === (filter.prefix ?? '') && group.count < total;
  const review = (group) => h('a', { href: href('review', { id, ...groupFilter(filter, shown, group) }), 'data-row': true },
    `Review ${count(group.count)}`, blurred(group) && ' and others');
  const split = (group) => h('span.actions', GROUPINGS.slice(1, 3).map(([by, label]) =>
    h('a', { href: href('conflicts', { id, ...filter, state: filter.state ?? 'any', kind: group.kind, mergeable: String(group.mergeable), by }) }, label)));
  return card(plural(total, [filter.state, 'conflict'].join(' ').trim()), [
    table([
      { title: 'Group', cell: review, style: 'tight' },
      { title: 'Share', cell: (group) => bar(group.count / total), style: 'share' },
      ...shown.map((name) => FACETS[name]),
      { title: 'Example', cell: ({ example: key }) => h('a.mono', { href: href('conflict', { id, key }) }, key), style: 'name' },
      facets === GROUPINGS[0][0] && { title: 'Split by', cell: split, style: 'number' },
    ].filter(Boolean), groups),
    h('p.caption', other > 0 && `Smaller groups hold ${count(other)} more. `, 'Counted as of ', time(asOf), ' UTC.'),
  ], h('a', { href: href('review', { id, ...filter }) }, 'Review them all'));
}
