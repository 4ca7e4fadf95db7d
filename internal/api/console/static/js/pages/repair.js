// Conflicts go out to a file with their values, and come back with the ones that settle them.

import * as api from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { bytes, count, plural } from '../lib/format.js';
import { checkValue, distinctMembers, stringify, typedDoc } from '../lib/json.js';
import { reword } from '../lib/wording.js';
import { dialog } from '../ui/dialog.js';
import { field, table, toast } from '../ui/parts.js';
import { save } from './export.js';

/** The browser holds the whole file. */
const MOST_BYTES = 64 << 20;
const BATCH_ROWS = 500;
const BATCH_CHARS = 1 << 20;
const FAILURES_SHOWN = 100;

/** What a list prints, and what settles a conflict. Any other field may have been meant to do something. */
const FIELDS = new Set([
  'key', 'kind', 'state', 'because', 'before', 'before_version', 'bad', 'bad_version', 'current', 'current_version', 'merged', 'no_merge', 'value', 'if_version',
]);

const OR_COMMAND = '"recant conflicts resolve --from-file" also takes CSV, deletions, linked conflicts and larger files.';

export function saveDialog(id, filter, asOf) {
  const progress = h('p.muted', { role: 'status' });
  async function act() {
    const parts = [];
    let page = {};
    let size = 0;
    do {
      page = await api.askConflicts(id, 'conflicts', filter, { values: true, as_of: asOf, limit: BATCH_ROWS, cursor: page.cursor });
      parts.push(new Blob(page.conflicts.map((conflict) => `${stringify(conflict)}\n`)));
      size += parts.at(-1).size;
      if (size > MOST_BYTES) throw new Error(`The list is larger than ${bytes(MOST_BYTES)}. Use "recant conflicts list --values", which has no limit.`);
      fill(progress, `${bytes(size)} so far…`);
    } while (page.cursor);
    save(`${id}.jsonl`, parts);
    toast(`Saved ${id}.jsonl (${bytes(size)})`);
  }
  dialog({
    title: 'Save these conflicts with their values', verb: 'Save the file', act,
    body: [h('p', 'The file has a line of JSON for each. Add a ', h('code', 'value'), ' to those that you want settled, and choose Resolve from a file.'), progress],
  });
}

/** Returns nothing for a row with no value. */
function writeOf(line) {
  const row = distinctMembers(typedDoc(line));
  if (!row) throw new Error('It is not an object.');
  const unknown = [...row.keys()].find((name) => !FIELDS.has(name));
  if (unknown !== undefined) throw new Error(`The field ${JSON.stringify(unknown)} is unknown.`);
  const [key, value, version] = [row.get('key'), row.get('value'), row.get('if_version') ?? row.get('current_version')];
  if (!value) return undefined;
  if (value.text === 'null') throw new Error('The value is null. Leave it out to keep the conflict open.');
  if (key?.text[0] !== '"' || !/^"(?!0{16})[0-9a-f]{16}"$/.test(version?.text)) throw new Error('It needs a "key", and the "current_version" that was saved with it.');
  checkValue(value);
  return { op: 'put', key: JSON.parse(key.text), value, if_version: version };
}

/** Returns {line, write} by key, and throws unless every row can be read. */
async function rowsOf(file) {
  if (file.size > 2 * MOST_BYTES) throw new Error(`The file is larger than ${bytes(2 * MOST_BYTES)}.`);
  const data = await file.arrayBuffer();
  let lines;
  try {
    lines = new TextDecoder('utf-8', { fatal: true }).decode(data).split('\n');
  } catch {
    throw new Error('The file is not in UTF-8.');
  }
  const rows = new Map();
  for (const [i, line] of lines.entries()) {
    try {
      const write = line.trim() && writeOf(line);
      if (write && rows.has(write.key)) throw new Error('Its key has an earlier row too.');
      if (write) rows.set(write.key, { line: i + 1, write });
    } catch (error) {
      throw new Error(`Nothing was written, because of line ${i + 1}. ${error.message}`);
    }
  }
  if (rows.size === 0) throw new Error('No row has a "value". Give one to each conflict that is to be settled.');
  return rows;
}

const isBare = (doc) => !'{['.includes(doc.text[0]);

/**
 * Sorts rows into those of open conflicts, and those whose key has none, open or settled. Only the first are written.
 * It throws if a bare value would replace all of a record's fields, which is how a script's slip looks.
 */
async function sortRows(id, rows) {
  const values = [...rows.values()].some(({ write }) => isBare(write.value)) || undefined;
  const [open, strays] = [[], new Map(rows)];
  let page = {};
  do {
    page = await api.askConflicts(id, 'conflicts', {}, { limit: 2000, values, cursor: page.cursor });
    for (const { key, state, before, bad, current } of page.conflicts) {
      if (!strays.delete(key) || state !== 'open') continue;
      const row = rows.get(key);
      const held = (before || current ? [before, current] : [bad]).filter(Boolean);
      if (isBare(row.write.value) && held.length > 0 && !held.some(isBare)) {
        throw new Error(`Nothing was written, because of line ${row.line}. Its value would replace all of the record's fields. Give the whole record, or use Set on the conflict's page.`);
      }
      open.push(row);
    }
  } while (page.cursor);
  return { open, strays: [...strays.values()] };
}

function* batchesOf(rows) {
  for (let from = 0, to = 0; from < rows.length; from = to) {
    for (let size = 0; to < Math.min(rows.length, from + BATCH_ROWS) && size < BATCH_CHARS; to++) size += rows[to].write.value.text.length;
    yield rows.slice(from, to);
  }
}

function report(resolved, earlier, settled, failures) {
  return dialog({
    title: resolved + earlier + failures.length > 0 ? `${plural(resolved + earlier, 'conflict')} resolved` : 'Nothing was left to resolve', wide: failures.length > 0,
    body: [
      earlier > 0 && h('p', `That includes ${count(earlier)} which an earlier attempt sent, and which are no longer open.`),
      settled > 0 && h('p', `Left out, as already settled: ${plural(settled, 'row')}.`),
      failures.length > 0 && [
        h('p', `Failed: ${plural(failures.length, 'row')}.`, failures.length > FAILURES_SHOWN && ` These are the first ${FAILURES_SHOWN}.`),
        table([
          { title: 'Line', cell: ({ line }) => count(line), style: 'number' },
          { title: 'Why', cell: ({ error }) => reword(error.message) },
        ], failures.slice(0, FAILURES_SHOWN)),
      ],
    ],
  });
}

/** Each write is conditional, so a second attempt applies none twice. It lists the open conflicts afresh, so its batches are others. */
export function settleDialog(id, whenDone) {
  const progress = h('p.muted', { role: 'status' });
  const tried = new Set(); // the keys that were sent, and not refused
  async function act({ file, reason, run }) {
    const rows = await rowsOf(file);
    const { open, strays } = await sortRows(id, rows);
    open.forEach(({ write }) => tried.delete(write.key));
    const earlier = [...tried].filter((key) => rows.has(key)).length;
    const failures = [];
    let sent = 0;
    for (const batch of batchesOf(open)) {
      const writes = batch.map(({ write }) => ({ ...write, resolves: id, reason, run: run || undefined }));
      writes.forEach(({ key }) => tried.add(key));
      const { results } = await api.sender()('POST', '/v1/write', { writes });
      writes.forEach(({ key }, i) => results[i].error && tried.delete(key));
      failures.push(...batch.map(({ line }, i) => ({ line, error: results[i].error })).filter(({ error }) => error));
      sent += batch.length;
      fill(progress, `${count(sent - failures.length)} of ${count(open.length)} resolved so far…`);
    }
    const unknown = strays.map(({ line, write }) => ({ line, error: { message: `${JSON.stringify(write.key)} is not among the conflicts of this rollback that your token may see` } }));
    report(sent - failures.length, earlier, rows.size - sent - earlier - strays.length, [...failures, ...unknown].sort((a, b) => a.line - b.line)).addEventListener('close', whenDone);
  }
  dialog({
    title: 'Resolve conflicts from a file', verb: 'Resolve them', act,
    body: [
      field('JSON Lines, with key, value and current_version', 'file', '', { type: 'file', required: true }),
      field('Reason (required)', 'reason', '', { required: true }),
      field('Run, to undo these changes by', 'run', ''),
      h('p.muted', 'A record that has changed since its version is listed and stays open. It is safe to give the same file again. ', OR_COMMAND),
      progress,
    ],
  });
}
