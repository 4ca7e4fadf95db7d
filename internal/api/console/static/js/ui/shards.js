import { h } from '../lib/dom.js';

const MOST_CELLS = 1024;

export const shardRange = ({ first_shard: first, last_shard: last }) => (first === last ? `${first}` : `${first}–${last}`);

/**
 * A grid with a cell for each shard, or for each few in a large cluster. look(group) gives a cell's
 * {tone, fraction, title}; its group is undefined if the list has none for that shard.
 */
export function shardGrid(shards, groups, look, label) {
  const step = Math.ceil(shards / MOST_CELLS);
  const cells = [];
  for (let shard = 0, next = 0; shard < shards; shard += step) {
    while (groups[next]?.last_shard < shard) next++;
    const { tone, fraction, title } = look(groups[next]?.first_shard <= shard ? groups[next] : undefined);
    cells.push(h('i', { 'data-tone': tone, '--fraction': fraction, title: `Shard ${shard}: ${title}` }));
  }
  return h('div.shards', { role: 'img', 'aria-label': label }, cells);
}

/** A list of [tone, meaning]. */
export const legend = (entries) => h('div.legend', entries.map(([tone, meaning]) => h('span', h('i', { 'data-tone': tone }), meaning)));
