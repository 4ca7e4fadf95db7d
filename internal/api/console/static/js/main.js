// The frame around the pages, and the choice of page.

import { fill, h } from './lib/dom.js';
import { current, endVisit, href } from './lib/route.js';
import { claims, fromProvider, hasRole, signIn, signOut, token } from './lib/session.js';
import { auditPage } from './pages/audit.js';
import { clusterPage } from './pages/cluster.js';
import { conflictPage } from './pages/conflict.js';
import { groupsPage } from './pages/groups.js';
import { guardsPage } from './pages/guards.js';
import { lookupPage } from './pages/lookup.js';
import { planPage } from './pages/plan.js';
import { recordPage, recordsPage } from './pages/records.js';
import { resolutionPage } from './pages/resolution.js';
import { reviewPage } from './pages/review.js';
import { keysPage, rollbackPage } from './pages/rollback.js';
import { rollbacksPage } from './pages/rollbacks.js';
import { signInAgain, signInPage } from './pages/signin.js';
import { warnOfGaps } from './ui/gaps.js';
import { onKey, showHelp } from './ui/keyboard.js';
import { button, empty, heading } from './ui/parts.js';

/** The sections of the menu. Each one's first page is where its link leads. */
const SECTIONS = [
  { name: 'Audit', shortcut: 'g a', pages: { audit: auditPage } },
  { name: 'Records', shortcut: 'g r', pages: { records: recordsPage, record: recordPage, lookup: lookupPage } },
  {
    name: 'Rollbacks', shortcut: 'g b',
    pages: {
      rollbacks: rollbacksPage, plan: planPage, rollback: rollbackPage, keys: keysPage,
      conflicts: groupsPage, review: reviewPage, conflict: conflictPage, resolution: resolutionPage,
    },
  },
  { name: 'Guards', shortcut: 'g u', pages: { guards: guardsPage } },
  { name: 'Cluster', shortcut: 'g c', pages: { cluster: clusterPage } },
];

const THEME = 'recant.theme';
const applyTheme = () => (document.documentElement.style.colorScheme = localStorage.getItem(THEME));

function switchTheme() {
  const system = matchMedia('(prefers-color-scheme: dark)').matches ? 'dark' : 'light';
  if (localStorage.getItem(THEME)) localStorage.removeItem(THEME);
  else localStorage.setItem(THEME, system === 'dark' ? 'light' : 'dark');
  applyTheme();
}

function sidebar(open) {
  const { sub, email, iss, roles = [], prefixes } = claims();
  const grant = fromProvider() ? [`From ${iss}`] : [roles.join(', '), prefixes && `Only keys under ${prefixes.join(', ')}`];
  return h('aside.sidebar',
    h('div.brand', h('img', { src: 'icon.svg', alt: '' }), 'Recant'),
    h('nav', { 'aria-label': 'Sections' }, SECTIONS.map((section) =>
      h('a', { href: href(Object.keys(section.pages)[0]), 'aria-current': section === open && 'page', 'aria-keyshortcuts': section.shortcut },
        section.name, h('kbd', { 'aria-hidden': 'true' }, section.shortcut)))),
    h('footer',
      h('div.who', h('strong', email ?? sub), grant.map((line) => h('small', line))),
      button('Keyboard', showHelp, { style: 'link' }), button('Light or dark', switchTheme, { style: 'link' }),
      button('Sign out', () => signOut(), { style: 'link' })));
}

const homePage = () => (hasRole('auditor') ? 'audit' : hasRole('operator', 'resolver') ? 'rollbacks' : 'records');

const unknownPage = () => [heading('No such page'), empty('This address leads nowhere', 'Choose a section from the menu.')];

/** Takes a token from the fragment, and out of the address bar and the tab's history. A page may follow it. */
function acceptToken() {
  const given = location.hash.match(/^#token=([^/]*)(.*)$/);
  if (!given) return;
  signIn(given[1]);
  history.replaceState(null, '', location.pathname + (given[2] && '#' + given[2]));
}

function show() {
  endVisit();
  acceptToken();
  if (!claims()) {
    document.title = 'Sign in · Recant';
    fill(document.body, signInPage(token() && 'the token in the link is incomplete', show));
    document.querySelector('input').focus();
    return;
  }
  const { params, all, page: asked } = current();
  const page = asked || homePage();
  const section = SECTIONS.find(({ pages }) => Object.hasOwn(pages, page));
  // A search of every key would be refused.
  if (all.size === 0 && !fromProvider()) params.prefix = claims().prefixes?.[0];
  const main = h('main', { tabindex: -1 }, (section?.pages[page] ?? unknownPage)(params, all));
  warnOfGaps(main);
  fill(document.body, sidebar(section), main, h('div.toasts', { role: 'status' }));
  // After a search the focus leaves its field, so that the shortcuts work on the results.
  if (document.activeElement.matches('body, input, textarea')) main.focus({ preventScroll: true });
  scrollTo(0, 0);
  document.title = `${main.querySelector('h1')?.textContent ?? section.name} · Recant`;
}

applyTheme();
addEventListener('hashchange', () => show());
addEventListener('signout', () => show());
addEventListener('refused', (event) => signInAgain(event.detail, show));
addEventListener('keydown', onKey);
show();
