// Saves an audit as a file. Nothing is saved unless every page arrived, so no file is a partial answer.

import * as api from '../lib/api.js';
import { csvHeader, csvRow } from '../lib/csv.js';
import { fill, h } from '../lib/dom.js';
import { upTo } from '../lib/filter.js';
import { bytes } from '../lib/format.js';
import { dialog } from '../ui/dialog.js';
import { load } from '../ui/load.js';
import { choice, facts, terms, time, toast } from '../ui/parts.js';

const PAGE_ROWS = 2000;

/** The browser holds the whole file until it is saved, and may refuse to hold much more than this. */
const MOST_BYTES = 2 ** 30;

/** Each format fetches one page, as {text, cursor, manifest}. */
const FORMATS = {
  async csv(body, signal) {
    const { changes, cursor } = await api.ask('/v1/audit', { ...body, fields: true }, { signal });
    return { text: (body.cursor ? '' : csvHeader) + changes.map(csvRow).join(''), cursor };
  },
  async jsonl(body, signal) {
    const { lines, cursor, manifest } = await api.ask('/v1/export', body, { signal });
    return { text: lines, cursor, manifest };
  },
};

export function save(name, parts) {
  const url = URL.createObjectURL(new Blob(parts, { type: 'application/octet-stream' }));
  h('a', { href: url, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(url), 60_000);
}

/** Exports a search as the screen shows it, at the same moment. It is given a promise of the search's {body, asOf}. */
export function exportDialog(search) {
  const closed = new AbortController();
  const progress = h('p.muted', { role: 'status' });
  async function act({ format }) {
    const filter = await search.then(({ body, asOf }) => upTo(body, asOf));
    const parts = [];
    let page = {};
    let size = 0;
    do {
      page = await FORMATS[format]({ ...filter, limit: PAGE_ROWS, cursor: page.cursor }, closed.signal);
      parts.push(new Blob([page.text]));
      size += parts.at(-1).size;
      if (size > MOST_BYTES) throw new Error(`The export is larger than ${bytes(MOST_BYTES)}. Narrow the search, or use "recant export create", which has no limit.`);
      fill(progress, `${bytes(size)} so far…`);
    } while (page.cursor);
    const name = `audit-${new Date().toISOString().slice(0, 19).replaceAll(':', '')}Z.${format}`;
    save(name, parts);
    if (page.manifest) save(`${name}.manifest.json`, [page.manifest.text, '\n']);
    toast(`Saved ${name} (${bytes(size)})`, page.manifest && ' and its manifest');
  }
  dialog({
    title: 'Export every change that this search matches', verb: 'Export', act,
    body: [
      load(() => search.then(({ body, asOf }) =>
        facts([['Search', Object.values(body).some(Boolean) ? terms(body) : 'All of history'], ['As of (UTC)', [time(asOf), ', as on the screen']]])), 'Searching…'),
      choice('Format', 'format', 'csv', [['csv', 'CSV, for a spreadsheet'], ['jsonl', 'JSON Lines with a signed manifest, as evidence']]),
      h('p.muted', 'A signed export is two files. With ', h('code', 'recant export check'), ' anyone can tell whether a row was edited or dropped.'),
      progress,
    ],
  }).addEventListener('close', () => closed.abort());
}
