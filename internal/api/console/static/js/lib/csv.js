// Changes as CSV that a spreadsheet opens as text, and whose keys read back exactly.
// Cells follow the rule of internal/tools/intake, and a test holds both to the same examples.

import { clip, commitTime, nanosOf, rfc3339 } from './format.js';

const differences = ({ fields = [], fields_omitted: omitted }) =>
  fields.map(({ path, before, after }) => `${path === '.' ? '' : `${path}: `}${before?.text ?? '(none)'} → ${after?.text ?? '(none)'}`)
    .concat(omitted ? `and ${omitted} more` : []).join(', ');

const scanText = ({ prefix = '', after = '', through = '', field, from = '', to = '', equals = `${from}..${to}`, as_of: asOf }) =>
  `${JSON.stringify(prefix)}${field ? `{${JSON.stringify(field)}=${equals}}` : ''}${after || through ? `(${JSON.stringify(after)},${JSON.stringify(through)}]` : ''}@${asOf}`;

const COLUMNS = {
  time: (c) => (c.txn ? rfc3339(nanosOf(commitTime(c))) : c.time), version: (c) => c.version, key: (c) => c.key, actor: (c) => c.actor, via: (c) => c.via, op: (c) => c.op,
  prev: (c) => c.prev, reads: (c) => c.reads?.map(({ key, version }) => `${key}@${version}`).join(' '),
  run: (c) => c.run, reason: (c) => c.reason, rollback: (c) => c.rollback, restores: (c) => c.restores,
  value: (c) => c.value?.text, fields: differences, scans: (c) => c.scans?.map(scanText).join(' '), txn: (c) => c.txn,
};

const JSON_COLUMNS = new Set(['value', 'fields']);

/** A little under what a spreadsheet's cell can hold. */
const CELL_CHARS = 32_700;

const fit = (text) => (text.length > CELL_CHARS ? `${clip(text, CELL_CHARS)} (cut from ${text.length} characters)` : text);

const ESCAPABLE = /[\p{Cc}\p{Bidi_Control}\p{White_Space};\\]/u;
const ESCAPABLE_IN_JSON = /[\x7f-\x9f\p{Bidi_Control}\u2028\u2029;\\]/u;

/** What cannot be seen, what a reader would trim, and where some spreadsheets would begin a new cell with a formula. */
const UNSAFE = /(?![\n\t])[\p{Cc}\p{Bidi_Control}\u2028\u2029]|^\p{White_Space}|\p{White_Space}$|[;\t\n](?="*[=+\-@＝＋－＠])/gu;

/** A formula, or what looks like an ID that a spreadsheet has rounded. */
const NEEDS_APOSTROPHE = /^'*(\s*[=+\-@＝＋－＠]|\d([.,]\d+)?[Ee]\+\d+$)/;

/** A cell's text, before it is quoted. */
export function cellText(text, holdsJSON) {
  const escapable = holdsJSON ? ESCAPABLE_IN_JSON : ESCAPABLE;
  const escaped = text
    .replace(/\\(?=u([0-9a-f]{4}))/g, (backslash, code) => (escapable.test(String.fromCharCode(parseInt(code, 16))) ? '\\u005c' : backslash))
    .replace(UNSAFE, (c) => '\\u' + c.charCodeAt(0).toString(16).padStart(4, '0'));
  return NEEDS_APOSTROPHE.test(escaped) ? `'${escaped}` : escaped;
}

const line = (cells) => cells.map((cell) => `"${fit(cell).replaceAll('"', '""')}"`).join(',') + '\r\n';

/** The byte order mark tells Excel that the file is UTF-8. */
export const csvHeader = '\ufeff' + line(Object.keys(COLUMNS));

export const csvRow = (change) => line(Object.entries(COLUMNS).map(([name, cell]) => cellText(cell(change) ?? '', JSON_COLUMNS.has(name))));
