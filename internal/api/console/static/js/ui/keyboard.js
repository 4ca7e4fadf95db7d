// Shortcuts. Everything is also a link, a button or a field, so Tab reaches it without them.

import { h } from '../lib/dom.js';
import { dialog } from './dialog.js';
import { facts } from './parts.js';

const HELP = [
  ['g a', 'Audit'], ['g r', 'Records'], ['g b', 'Rollbacks'], ['g u', 'Guards'], ['g c', 'Cluster'],
  ['/', 'The first field of the search'], ['j k', 'Next and previous row'], ['Enter', 'Open the row'],
  ['[ ]', 'Previous and next page'], ['1 2 3 4', 'Keep, restore, merge or set a conflict'], ['Esc', 'Leave a field or a dialog'],
];

export function showHelp() {
  dialog({ title: 'Keyboard', body: facts(HELP.map(([keys, effect]) => [keys.split(' ').map((key) => h('kbd', key)), effect])) });
}

function stepRow(by) {
  const rows = [...document.querySelectorAll('main [data-row]')];
  const at = rows.includes(document.activeElement) ? rows.indexOf(document.activeElement) : rows.findIndex((row) => row.ariaCurrent);
  rows[Math.max(at + by, 0)]?.focus();
}

const ACTIONS = {
  '?': showHelp,
  '/': () => document.querySelector('main input')?.focus(),
  j: () => stepRow(1),
  k: () => stepRow(-1),
};

let afterG = false;

/** Handles a key. Any other shortcut presses the control that names it in aria-keyshortcuts. */
export function onKey(event) {
  if (event.ctrlKey || event.metaKey || event.altKey || document.querySelector('dialog[open]')) return;
  if (event.target.matches('input:not([type=checkbox]), textarea, select')) {
    if (event.key === 'Escape') event.target.blur();
    return;
  }
  const keys = afterG ? `g ${event.key}` : event.key;
  afterG = keys === 'g';
  const control = document.querySelector(`[aria-keyshortcuts="${CSS.escape(keys)}"]`);
  const action = control ? () => control.click() : ACTIONS[keys];
  if (action) {
    event.preventDefault();
    action();
  }
}
