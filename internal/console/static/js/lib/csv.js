// Changes as CSV that a spreadsheet opens as text.

import { visible } from './dom.js';
import { clip, fieldLabel } from './format.js';

const differences = ({ fields = [], fields_omitted: omitted }) =>
  fields.map(({ path, before, after }) => `${fieldLabel(path)}: ${before?.text ?? '(none)'} → ${after?.text ?? '(none)'}`)
    .concat(omitted ? `and ${omitted} more` : []).join(', ');

const COLUMNS = {
  time: (c) => c.time, version: (c) => c.version, key: (c) => c.key, actor: (c) => c.actor, via: (c) => c.via, op: (c) => c.op,
  prev: (c) => c.prev, reads: (c) => c.reads?.map(({ key, version }) => `${key}@${version}`).join(' '),
  run: (c) => c.run, reason: (c) => c.reason, rollback: (c) => c.rollback, restores: (c) => c.restores,
  value: (c) => c.value?.text, fields: differences,
};

/** A little under what a spreadsheet's cell can hold. */
const CELL_CHARS = 32_700;

const fit = (text) => (text.length > CELL_CHARS ? `${clip(text, CELL_CHARS)} (cut from ${text.length} characters)` : text);

/** Keeps a formula from running, at the start of a cell or after a semicolon, where some spreadsheets split cells. */
const defuse = (text) => text.replace(/^(?=\s*[=+\-@＝＋－＠])/, "'").replace(/;(?="*[=+\-@])/g, '\\u003b');

const line = (cells) => cells.map((cell = '') => `"${fit(defuse(visible(cell))).replaceAll('"', '""')}"`).join(',') + '\r\n';

/** The byte order mark tells Excel that the file is UTF-8. */
export const csvHeader = '\ufeff' + line(Object.keys(COLUMNS));

export const csvRow = (change) => line(Object.values(COLUMNS).map((cell) => cell(change)));
