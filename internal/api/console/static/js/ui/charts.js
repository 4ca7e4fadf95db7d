import { h } from '../lib/dom.js';
import { count } from '../lib/format.js';
import { bar } from './parts.js';

/** A list of {label, count, orMore}, each with a bar for its share of the largest. */
export function ranking(rows) {
  if (rows.length === 0) return h('p.caption', 'None');
  const most = Math.max(...rows.map((row) => row.count));
  return h('ol.ranking', rows.map((row) => h('li', h('span', row.label), bar(row.count / most), h('span.number', count(row.count), row.orMore && '+'))));
}
