// The small pieces that every page is made of.

import { h, visible } from '../lib/dom.js';
import { clip, count, timeOf, words } from '../lib/format.js';
import { href } from '../lib/route.js';
import { whyNot } from '../lib/session.js';

const TONES = {
  good: ['complete', 'resolved', 'reverted', 'up', 'leader', 'ready'],
  busy: ['running', 'building', 'planning', 'revert', 'resolve'],
  warn: ['open', 'may_be_wrong', 'paused', 'undone', 'conflict', 'doubtful', 'catching_up', 'healing', 'repairing', 'disputed', 'stalled', 'candidate'],
  bad: ['down', 'delete', 'deleted', 'would delete', 'disk_full', 'fenced', 'frozen', 'disputed'],
};

/** A state or a kind, coloured by what it means. */
export const badge = (name) => h('span.badge', { 'data-tone': Object.keys(TONES).find((tone) => TONES[tone].includes(name)) }, words(name));

/** The digits past the millisecond are small, but are copied with the rest. */
export function time(version, moment = version) {
  const text = timeOf(moment);
  return h('time', { title: `Version ${version}` }, text.slice(0, -6), h('small', text.slice(-6)));
}

export const recordLink = (key, attributes) => h('a.mono', { href: href('record', { key }), ...attributes }, key);

export const rollbackLink = (id, attributes) => h('a.mono', { href: href('rollback', { id }), ...attributes }, id);

export const actor = (change) => [h('bdi', change.actor), change.via && h('span.muted', ' via ', h('bdi', change.via))];

/** A page's title, after the links that lead to it, with its controls at the far end. */
export const heading = (title, { crumbs = [], beside, controls } = {}) =>
  h('header.heading', h('div.title', crumbs.map((link) => [link, h('span.muted', '/')]), h('h1', title), beside), actions(controls));

export const card = (title, body, aside) => h('section.card', h('header', h('h2', title), aside && actions(aside)), body);

export const empty = (title, ...advice) => h('div.empty', h('strong', title), h('p', advice));

/** A message that stands out, with any controls beside it. A bad one is announced. */
export const notice = (tone, title, body, controls) =>
  h('div.notice', { role: tone === 'bad' && 'alert', 'data-tone': tone }, h('div', h('strong', title), body), controls);

/** A list of [name, value]. Pairs with no value are left out. */
export const facts = (pairs) => h('dl.facts', pairs.filter(([, value]) => value).map(([name, value]) => [h('dt', name), h('dd', value)]));

/** A row of {name, value, note, tone}. */
export const figures = (list) =>
  h('div.figures', list.map(({ name, value, note, tone }) =>
    h('div', { 'data-tone': tone }, h('span', name), h('strong', typeof value === 'number' ? count(value) : value), h('small', note))));

export const bar = (fraction) => h('span.bar', { '--fraction': fraction, 'aria-hidden': 'true' });

/** Links of which one is the current one: a list of [label, href, isCurrent, open]. A plain click calls open, if it is given. */
export const tabs = (list) => h('nav.tabs', list.map(([label, target, isCurrent, open]) => {
  const onclick = (event) => {
    if (!open || event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    open();
  };
  return h('a', { href: target, onclick, 'aria-current': isCurrent && 'page', 'data-id': `tab ${label}` }, label);
}));

/** A selector or a filter, as a row of terms. */
export function terms(select) {
  if (!select) return h('span.muted', 'Keys that your token may not see');
  if (select.gaps) return h('span', 'Nothing. It lists what was built on lost changes.');
  const text = (name, list) => (name === 'changes' ? count(list.length) : list.length > 3 ? `${list.slice(0, 3).join(', ')} and ${count(list.length - 3)} more` : list.join(', '));
  return h('span.terms', Object.entries(select).filter(([, value]) => value !== undefined).map(([name, value]) => (name === 'all_time' ? h('span', 'all time')
    : h('span', h('span.muted', name === 'to' ? 'before' : name), ' ', h('bdi', clip(text(name, [value].flat()), 200))))));
}

/** Columns are {title, cell(row), style}, where style is a class such as "number". */
export const table = (columns, rows) =>
  h('div.scroll', h('table',
    h('thead', h('tr', columns.map(({ title, style }) => h('th', { scope: 'col', class: style }, title)))),
    h('tbody', rows.map((row) => h('tr', columns.map(({ cell, style }) => h('td', { class: style }, cell(row))))))));

/**
 * A button. If the token lacks the role, or `disabled` gives another reason, it is disabled and the reason is
 * written beside it, since a tooltip shows neither to the keyboard nor to a finger.
 */
export function button(label, onclick, { style, role, shortcut, disabled } = {}) {
  const why = (role && whyNot(role)) || disabled;
  const element = h('button', {
    type: 'button', class: style, onclick, disabled: Boolean(why), 'aria-description': why, 'data-id': label, 'aria-keyshortcuts': shortcut,
  }, label, shortcut && h('kbd', { 'aria-hidden': 'true' }, shortcut));
  return why ? [h('small.why', why), element] : element;
}

/** A row of controls, in which a reason that several buttons share is written once. */
export function actions(...controls) {
  const row = h('div.actions', controls);
  const reasons = [...row.querySelectorAll('.why')];
  reasons.filter((why, i) => reasons.findIndex((first) => first.isEqualNode(why)) < i).forEach((why) => why.remove());
  return row;
}

/** A labelled text input. */
export function field(label, name, value, attributes) {
  const input = h('input', { name, value, 'data-id': name, autocomplete: 'off', spellcheck: 'false', ...attributes });
  // An input drops line breaks, and what is left may name something else. So its form is refused until it is edited.
  if (value && input.value !== value) {
    input.setCustomValidity(`${label} "${visible(value)}" has a line break, which this field cannot hold. Use the command line for it, or type another.`);
    input.addEventListener('input', () => input.setCustomValidity(''));
  }
  return h('label.field', h('span', label), input);
}

/** A labelled checkbox. Like a button, it says why if it is disabled. */
export const checkbox = (label, name, disabled) =>
  h('label.check', h('input', { type: 'checkbox', name, disabled: Boolean(disabled) }), h('span', label), disabled && h('small.why', disabled));

/** A labelled choice among [value, label]. */
export const choice = (label, name, value, options) =>
  h('label.field', h('span', label), h('select', { name, 'data-id': name }, options.map(([option, text]) => h('option', { value: option, selected: option === value }, text))));

/** A form that passes its fields to submit as an object. */
export function form(style, submit, ...children) {
  const onsubmit = (event) => {
    event.preventDefault();
    submit(Object.fromEntries(new FormData(event.target)));
  };
  return h('form', { class: style, onsubmit }, children);
}

export const submitButton = (label) => h('button.primary', { 'data-id': label }, label);

export function toast(...message) {
  const note = h('div.toast', message);
  document.querySelector('.toasts').replaceChildren(note);
  setTimeout(() => note.remove(), 6000);
}
