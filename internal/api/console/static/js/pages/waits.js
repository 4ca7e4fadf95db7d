// How long this node's requests take, from the histograms in its metrics.

import * as api from '../lib/api.js';
import { count, words } from '../lib/format.js';
import { live } from '../ui/load.js';
import { card, table } from '../ui/parts.js';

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
  if (buckets.at(-1).requests === 0) return '–';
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
    const oldest = readings[0] ?? latest;
    if (readings.push(latest) === READINGS_KEPT) readings.shift();
    const rows = [...latest.calls].map(([call, ever]) => ({
      call, ever, lately: ever.map((bucket, i) => ({ ...bucket, requests: bucket.requests - (oldest.calls.get(call)?.[i].requests ?? 0) })),
    }));
    const seconds = Math.round((latest.at - oldest.at) / 1000);
    const requests = (buckets) => buckets.at(-1).requests;
    const columns = (period, title) => [
      { title, cell: (row) => count(requests(row[period])), style: 'number' },
      { title: 'Median', cell: (row) => within(row[period], 0.5), style: 'number' },
      { title: '99th percentile', cell: (row) => within(row[period], 0.99), style: 'number' },
    ];
    return card(`Waits on ${location.host}`, table([
      { title: 'Call', cell: ({ call }) => words(call) },
      ...columns('lately', `Requests in the last ${seconds} s`), ...columns('ever', 'Since the node started'),
    ], rows.sort((a, b) => requests(b.ever) - requests(a.ever))));
  }
  return live(api.metrics, draw, () => EVERY_MS);
}
