// A recovery's plan. It is applied from the command line, as that may void the token with which this page is signed in.

import * as api from '../lib/api.js';
import { h } from '../lib/dom.js';
import { whyNotOperator } from '../lib/session.js';
import { dialog } from '../ui/dialog.js';
import { load } from '../ui/load.js';
import { button, facts, notice, table, time } from '../ui/parts.js';
import { shardRange } from '../ui/shards.js';

const TONES = { proved: 'good', vouched: 'warn', gap: 'bad' };

export const planButton = () => button('Plan a recovery…',
  () => dialog({ title: 'A plan for recovery', wide: true, body: load(async () => planView(await api.ask('/v1/recovery/plan', {})), 'Asking every node…') }),
  { disabled: whyNotOperator() });

const note = ({ trusted, why, kept_to: keptTo, lacks_history_to: lacksTo }) => [
  trusted && h('div', `If these disks are intact: ${trusted.join(', ')}`),
  why && h('div', keptTo ? ['After ', time(keptTo), ' UTC'] : 'From the start', `, as ${why}`),
  lacksTo && h('div', 'No node in reach has all the history before ', time(lacksTo), ' UTC'),
];

const planView = ({ id, epoch, nodes, fenced, groups, loses, voids_tokens: voidsTokens }) => [
  loses && notice('bad', 'Acknowledged writes may be lost', h('p', 'If a missing node can come back with its disk, start it and plan again.')),
  voidsTokens && notice('warn', 'Every token would be void', h('p', 'A revocation may be lost.')),
  facts([['Would begin epoch', String(epoch)], ['Going on', nodes.join(', ')], ['Fenced', fenced.join(', ') || 'none']]),
  table([
    { title: 'Shards', cell: shardRange, style: 'tight' },
    { title: 'Verdict', cell: ({ verdict }) => h('span.badge', { 'data-tone': TONES[verdict] }, verdict), style: 'tight' },
    { title: 'From', cell: ({ source }) => source, style: 'tight' },
    { title: 'Note', cell: note },
  ], groups),
  h('p', 'Nothing has changed. To apply the plan, run ', h('code', `recant cluster recover --apply ${id}${loses ? ' --accept-loss' : ''} --reason TEXT`)),
];
