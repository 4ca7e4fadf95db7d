// How long this node's requests take, from the histograms in its metrics.

import * as api from '../lib/api.js';
import { h } from '../lib/dom.js';
import { count, words } from '../lib/format.js';
import { live } from '../ui/load.js';
import { card, empty, table } from '../ui/parts.js';

const EVERY_MS = 2000;
const READINGS_KEPT = 31;

/** For each call, its cumulative buckets as {seconds, requests}, in ascending order. */
function histograms(text) {
  const calls = new Map();
  for (const [, call, bound, requests] of text.matchAll(/^recant_request_seconds_bucket\{call="(.*?)",le="(.*?)"\} (\S+)$/gm)) {
    calls.set(call, [...(calls.get(call) ?? []), { seconds: bound === '+Inf' ? Infinity : Number(bound), requests: Number(requests) }]);
  }
  return calls;
}

/** A histogram gives only the bound that a share of the requests kept within. */
function within(buckets, share) {
  const at = buckets.findIndex(({ requests }) => requests >= share * buckets.at(-1).requests);
  const text = (seconds) => (seconds < 1 ? `${seconds * 1000} ms` : `${seconds} s`);
  return buckets[at].seconds === Infinity ? `> ${text(buckets[at - 1].seconds)}` : `≤ ${text(buckets[at].seconds)}`;
}

export function waits() {
  const readings = [];
  function draw(text) {
    const latest = { at: performance.now(), calls: histograms(text) };
    const total = ({ calls }) => [...calls.values()].reduce((sum, buckets) => sum + buckets.at(-1).requests, 0);
    if (readings.length > 0 && total(latest) < total(readings.at(-1))) readings.length = 0; // the node restarted
    const oldest = readings[0];
    if (readings.push(latest) === READINGS_KEPT) readings.shift();
    const rows = [...latest.calls]
      .map(([call, buckets]) => ({ call, buckets: buckets.map((b, i) => ({ ...b, requests: b.requests - (oldest?.calls.get(call)?.[i].requests ?? 0) })) }))
      .filter(({ buckets }) => buckets.at(-1).requests > 0);
    const period = oldest ? `In the last ${Math.round((latest.at - oldest.at) / 1000)} s` : 'Since it started';
    return card(`Waits on ${location.host}`, rows.length === 0 ? empty('No requests', 'This node has answered none lately.') : table([
      { title: 'Call', cell: ({ call }) => words(call) },
      { title: 'Requests', cell: ({ buckets }) => count(buckets.at(-1).requests), style: 'number' },
      ...[['Median', 0.5], ['99th percentile', 0.99], ['Longest', 1]]
        .map(([title, share]) => ({ title, cell: ({ buckets }) => within(buckets, share), style: 'number' })),
    ], rows), h('span.muted', period));
  }
  return live(api.metrics, draw, () => EVERY_MS);
}
