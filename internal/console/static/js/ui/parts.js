// The small pieces that every page is made of.

import { h } from '../lib/dom.js';
import { count, timeOf, words } from '../lib/format.js';
import { href } from '../lib/route.js';
import { hasRole } from '../lib/session.js';

const TONES = {
  good: ['complete', 'resolved', 'reverted', 'up', 'leader'],
  busy: ['running', 'planning', 'revert', 'resolve'],
  warn: ['open', 'paused', 'conflict', 'doubtful', 'catching_up', 'repairing', 'candidate'],
  bad: ['down', 'delete', 'disk_full'],
};

/** A state or a kind, coloured by what it means. */
export const badge = (name) => h('span.badge', { 'data-tone': Object.keys(TONES).find((tone) => TONES[tone].includes(name)) }, words(name));

export const time = (version) => h('time', { title: `Version ${version}` }, timeOf(version));

export const recordLink = (key, attributes) => h('a.mono', { href: href('record', { key }), ...attributes }, key);

export const rollbackLink = (id, attributes) => h('a.mono', { href: href('rollback', { id }), ...attributes }, id);

export const actor = (change) => [h('bdi', change.actor), change.via && h('span.muted', ' via ', h('bdi', change.via))];

/** A page's title, after the links that lead to it, with its actions at the far end. */
export const heading = (title, { crumbs = [], beside, actions } = {}) =>
  h('header.heading', h('div.title', crumbs.map((link) => [link, h('span.muted', '/')]), h('h1', title), beside), h('div.actions', actions));

export const card = (title, body, aside) => h('section.card', h('header', h('h2', title), aside && h('div.actions', aside)), body);

export const empty = (title, ...advice) => h('div.empty', h('strong', title), h('p', advice));

/** A list of [name, value]. Pairs with no value are left out. */
export const facts = (pairs) => h('dl.facts', pairs.filter(([, value]) => value).map(([name, value]) => [h('dt', name), h('dd', value)]));

/** A row of {name, value, note, tone}. */
export const figures = (list) =>
  h('div.figures', list.map(({ name, value, note, tone }) =>
    h('div', { 'data-tone': tone }, h('span', name), h('strong', typeof value === 'number' ? count(value) : value), h('small', note))));

export const bar = (fraction) => h('span.bar', { '--fraction': fraction, 'aria-hidden': 'true' });

/** Links of which one is the current one: a list of [label, href, isCurrent]. */
export const tabs = (list) =>
  h('nav.tabs', list.map(([label, target, isCurrent]) => h('a', { href: target, 'aria-current': isCurrent && 'page', 'data-id': `tab ${label}` }, label)));

/** Columns are {title, cell(row), style}, where style is a class such as "number". */
export const table = (columns, rows) =>
  h('div.scroll', h('table',
    h('thead', h('tr', columns.map(({ title, style }) => h('th', { scope: 'col', class: style }, title)))),
    h('tbody', rows.map((row) => h('tr', columns.map(({ cell, style }) => h('td', { class: style }, cell(row))))))));

/** A button, which is disabled and says why if the token lacks the role. */
export function button(label, onclick, { style, role, shortcut, disabled } = {}) {
  const lacking = role && !hasRole(role) && `Needs a token with the ${role} role`;
  return h('button', {
    type: 'button', class: style, onclick, disabled: Boolean(lacking || disabled), title: lacking || disabled,
    'data-id': label, 'aria-keyshortcuts': shortcut,
  }, label, shortcut && h('kbd', { 'aria-hidden': 'true' }, shortcut));
}

/** A labelled text input. */
export const field = (label, name, value, attributes) =>
  h('label.field', h('span', label), h('input', { name, value, 'data-id': name, autocomplete: 'off', spellcheck: 'false', ...attributes }));

export const checkbox = (label, name, checked) => h('label.check', h('input', { type: 'checkbox', name, checked: Boolean(checked) }), h('span', label));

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
