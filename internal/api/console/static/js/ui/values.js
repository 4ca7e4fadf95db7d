// Shows records' values and their differences, from their text. What is large is shown on request.

import { fill, h } from '../lib/dom.js';
import { clip, count, fieldLabel, plural } from '../lib/format.js';
import { align, sameValue } from '../lib/json.js';
import { button } from './parts.js';

const LINES_AT_FIRST = 200;
const ROWS_AT_FIRST = 200;
const CELL_CHARS = 400;
const CONTEXT_CHARS = 8;

/** The first items of a list, then a button that swaps in the whole of it. */
export function firstThenAll(items, limit, noun, draw) {
  const box = h('div', { tabindex: -1 }, draw(items.slice(0, limit)));
  const showAll = () => fill(box, draw(items)).focus();
  if (items.length > limit) box.append(button(`Show all ${plural(items.length, noun)}`, showAll, { style: 'link' }));
  return box;
}

const absent = (word = 'absent') => h('span.absent', word);

/** A whole value, indented. */
export function wholeValue(doc) {
  if (!doc) return h('div.code', absent('The record does not exist'));
  return h('div.code', firstThenAll(doc.lines(), LINES_AT_FIRST, 'line', (lines) => lines.map((line) => h('div', line))));
}

function leaf(doc) {
  if (!doc) return absent();
  return doc.text.length <= CELL_CHARS ? doc.text : firstThenAll([...doc.text], CELL_CHARS, 'character', (chars) => chars.join(''));
}

/** Clips two texts, starting shortly before the place where they differ, so that the difference shows. */
function clipPair(a, b, length) {
  let same = 0;
  while (a && b && same < a.length && a[same] === b[same]) same++;
  const start = same > 2 * CONTEXT_CHARS ? same - CONTEXT_CHARS : 0;
  return [a, b].map((text) => text && (start ? '…' : '') + clip(text.slice(start), length));
}

/** A list of {field, before, after} as "field old → new", cut to a few short lines. The field "." is the whole value. */
export function briefDifferences(differences, { lines, chars }, omitted = 0) {
  if (differences.length === 0) return h('span.muted', 'No field changed');
  const more = Math.max(differences.length - lines, 0) + omitted;
  return h('div.fields', differences.slice(0, lines).map(({ field, before, after }) => {
    const [old, fresh] = clipPair(before?.text, after?.text, chars);
    const whole = field === '.';
    const name = h('span', whole ? (!old === !fresh ? fieldLabel(field) : old ? 'deleted' : 'created') : clip(field, chars));
    // A token that may not see values gets neither side.
    if (!old && !fresh) return h('div', name);
    if (old && fresh) return h('div', name, h('del', old), h('span.muted', '→'), h('ins', fresh));
    return h('div', name, !whole && absent(old ? 'removed, was' : 'added'), old ? h('del', old) : h('ins', fresh));
  }), more > 0 && h('div.muted', `and ${count(more)} more`));
}

/** The fields that a row of an audit altered. */
export const briefFields = ({ fields = [], fields_omitted: omitted }, size) =>
  briefDifferences(fields.map(({ path, ...sides }) => ({ field: path, ...sides })), size, omitted);

/**
 * Versions of a record side by side, a field to a row. Columns are {title, note, doc, tone}: a cell
 * has its column's tone where it differs from the one on its left. Equal fields are folded away.
 */
export function sideBySide(columns) {
  const rows = align(columns.map(({ doc }) => doc));
  const differs = ({ cells }) => cells.some((cell) => !sameValue(cell, cells[0]));
  const changed = rows.filter(differs);
  // A cell that only repeats its neighbour keeps its tone, so a bad value stays marked until it is replaced.
  const tone = (cells, i) => (i === 0 ? undefined : sameValue(cells[i], cells[i - 1]) ? tone(cells, i - 1) : columns[i].tone);
  const draw = (shown) => h('table.compare',
    h('thead', h('tr', h('th', { scope: 'col' }, 'Field'), columns.map(({ title, note }) => h('th', { scope: 'col' }, title, h('small', note))))),
    h('tbody', shown.map(({ path, cells }) =>
      h('tr', h('th', { scope: 'row' }, fieldLabel(path)), cells.map((cell, i) => h('td', { 'data-tone': tone(cells, i) }, leaf(cell)))))));

  const box = h('div.comparison');
  const show = (all) => fill(box, firstThenAll(all ? rows : changed, ROWS_AT_FIRST, 'field', draw),
    rows.length > changed.length && h('button.link', { type: 'button', 'data-id': 'fold', onclick: () => show(!all) },
      `${all ? 'Hide' : 'Show'} ${plural(rows.length - changed.length, 'unchanged field')}`));
  return show(false);
}
