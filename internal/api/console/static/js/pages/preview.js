// What a plan would undo, and whose work it would meet.

import * as api from '../lib/api.js';
import { h } from '../lib/dom.js';
import { fieldLabel, plural } from '../lib/format.js';
import { href } from '../lib/route.js';
import { ranking } from '../ui/charts.js';
import { load } from '../ui/load.js';
import { badge, card, empty, recordLink, table } from '../ui/parts.js';
import { briefDifferences } from '../ui/values.js';
import { changedAbout } from './timeline.js';

const names = (list, label) => ranking(list.slice(0, 10).map(({ name, count }) => ({ label: label(name), count })));

const fieldCode = (name) => h('code', fieldLabel(name));

export function outcomeOf({ outcome, deleted }, isPlan) {
  if (deleted) return isPlan ? 'would delete' : 'deleted';
  return isPlan && outcome === 'reverted' ? 'would revert' : outcome;
}

export const preview = (id, isPlan) => load(async () => {
  const reply = await api.get(api.path`/v1/rollbacks/${id}/preview`);
  if (reply.samples.length === 0) return h('section.card', empty('Nothing to undo', 'No change matches this selection. Check its spelling and its times in Audit.'));
  return [
    h('div.columns',
      card('Fields that the targets changed', names(reply.target_fields, fieldCode), h('span.muted', `in ${plural(reply.sampled, 'key')}`)),
      card('Who built on them', names(reply.later_actors, String)),
      card('Fields changed later', names(reply.later_fields, fieldCode), h('span.muted', `${plural(reply.mergeable, 'conflict')} can merge`))),
    reply.deleted_keys && card(isPlan ? 'Records that it would delete' : 'Records that it deleted',
      h('div.padded', h('span.terms', reply.deleted_keys.map((key) => recordLink(key)))),
      [h('span.muted', `${reply.deleted_keys.length} of ${plural(reply.rollback.counts.deleted, 'record')}`), h('a', { href: href('keys', { id, outcome: 'deleted' }) }, 'List them all')]),
    card('Samples of the targets', table([
      { title: 'Record', cell: ({ key }) => recordLink(key, { 'data-row': true }), style: 'name' },
      { title: 'Time (UTC)', cell: ({ key, version }) => changedAbout(key, version), style: 'tight' },
      { title: 'Actor', cell: ({ actor }) => actor, style: 'name' },
      { title: 'Outcome', cell: (sample) => badge(outcomeOf(sample, isPlan)), style: 'tight' },
      { title: 'Fields', cell: ({ differences }) => briefDifferences(differences, { lines: 3, chars: 60 }), style: 'rest' },
    ], reply.samples)),
  ];
}, 'Taking samples and counting the conflicts…');
