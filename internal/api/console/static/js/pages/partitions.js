// The prefixes under which keys with the same braced part share a shard.

import * as api from '../lib/api.js';
import { h } from '../lib/dom.js';
import { whyNotOperator } from '../lib/session.js';
import { dialog } from '../ui/dialog.js';
import { load } from '../ui/load.js';
import { button, card, field, table } from '../ui/parts.js';

export function partitions() {
  const add = () => dialog({
    title: 'Partition a prefix', verb: 'Partition it',
    body: [h('p', 'The prefix must never have had a record. This cannot be undone.'), field('Prefix', 'prefix'), field('Reason', 'reason')],
    act: ({ prefix, reason }, send) => send('PUT', '/v1/partitions', { prefix, reason: reason || undefined }).then(region.reload),
  });
  // The routes are this node's own, so they come even while the control group is down.
  const region = load(async () => {
    const { partitions: prefixes = [] } = await api.get('/v1/routes');
    return card('Partitions', prefixes.length > 0
      ? table([{ title: 'Prefix', cell: (prefix) => prefix, style: 'name' }], prefixes)
      : h('div.padded.muted', 'None. Under a partitioned prefix, keys with the same {braced} part share a shard.'),
    button('Add…', add, { disabled: whyNotOperator() }));
  }, null);
  return region;
}
