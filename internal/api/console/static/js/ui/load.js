// Regions that fill themselves from the API: once, again and again, or a page at a time.

import { fill, h } from '../lib/dom.js';
import { count } from '../lib/format.js';
import { visitSignal } from '../lib/route.js';
import { reword } from '../lib/wording.js';
import { age } from './age.js';
import { button, notice } from './parts.js';

const ADVICE = {
  invalid: ['The request was refused'],
  too_large: ['That is too large'],
  unauthenticated: ['Your last token was refused', 'Send this again, now that you have another.'],
  forbidden: ['Your token does not allow this', 'An operator can issue one that does.'],
  guard_violated: ['A guard refuses this', 'Nothing was written. The Guards page shows what it demands.'],
  not_found: ['Not found'],
  version_mismatch: ['The record has changed since you looked', 'Nothing was written. Review it again.'],
  overloaded: ['The cluster is busy', 'Try again in a moment.'],
  unavailable: ['Part of the cluster is unavailable', 'Recant gives no answer rather than a partial one. The Cluster page shows what is down.'],
  outcome_unknown: ['The outcome is not known'],
  unreachable: ['This node cannot be reached', 'Every node serves the console, so you can open another.'],
};

function explain({ code, message, inDoubt }) {
  // A node gives this refusal, or that of a changed record, only after it has looked for the earlier attempt.
  if (inDoubt && code === 'invalid' && /idempotency.key/i.test(message)) {
    return ['Your earlier attempt was saved', 'It went through with what you had entered then, and this one was not applied.'];
  }
  const [title, advice] = ADVICE[code] ?? ['That did not work'];
  const doubt = inDoubt && code !== 'version_mismatch' && 'This may or may not have been applied. It is safe to try again here: it cannot be applied twice.';
  return [title, code ? reword(message) : message, doubt || advice];
}

/** Says what went wrong and what to do about it. */
export function problem(error, retry) {
  const [title, message, advice] = explain(error);
  const passing = error.code && !['invalid', 'too_large', 'forbidden', 'not_found'].includes(error.code);
  return notice('bad', title, [h('p', message), advice && h('p.muted', advice)], retry && passing && button('Try again', retry));
}

/**
 * A region that shows what draw(signal) resolves to, or its error. Its reload() draws it again, and the
 * old content stays meanwhile. Only the latest draw is shown, and the signal aborts when a later one begins.
 */
export function load(draw, meanwhile = 'Loading…') {
  const region = h('div.region', meanwhile && h('div.loading', meanwhile));
  let latest;
  region.reload = async () => {
    latest?.abort();
    const { signal } = (latest = new AbortController());
    region.ariaBusy = 'true';
    const content = await draw(signal).catch((error) => error.name !== 'AbortError' && problem(error, region.reload));
    if (signal.aborted) return;
    fill(region, content);
    region.ariaBusy = null;
  };
  region.reload();
  return region;
}

/**
 * A region that fetches again every pause(reply) milliseconds while its tab is visible, and stops if that is
 * undefined. It shows its content's age. The content is out of date once a fetch fails or is patienceMs late,
 * and fetchReply({limitMs}) is given twice that. Its update(reply) shows a reply that came by another way,
 * such as in answer to a command.
 */
export function live(fetchReply, draw, pause, patienceMs = 4000) {
  const left = visitSignal();
  const trouble = h('div.region');
  const content = h('div.region', h('div.loading', 'Loading…'));
  const region = h('div.region', trouble, content);
  let timer, latest, shown, updated;
  region.update = async (known) => {
    clearTimeout(timer);
    if (left.aborted) return;
    const mine = (latest = Symbol());
    let wait = 2000;
    try {
      const reply = known ?? (await fetchReply({ limitMs: 2 * patienceMs }));
      if (mine !== latest) return;
      // Redrawing what has not changed would drop the reader's selection.
      const fresh = h('div', draw(reply));
      if (!shown?.isEqualNode(fresh)) {
        shown = fresh.cloneNode(true);
        fill(content, [...fresh.childNodes]);
      }
      fill(trouble);
      wait = pause(reply);
      updated?.remove();
      if (wait !== undefined) content.before((updated = age(wait + patienceMs)));
    } catch (error) {
      if (mine !== latest || left.aborted) return;
      if (!shown) fill(content);
      updated?.expire();
      fill(trouble, problem(error));
      if (['forbidden', 'not_found', 'invalid'].includes(error.code)) return;
    }
    if (wait !== undefined) timer = setTimeout(() => requestAnimationFrame(() => region.update()), wait);
  };
  region.update();
  return region;
}

/**
 * A region that holds one page of a list, so a million rows cost no more than fifty. fetchPage(cursor)
 * gives the reply, and draw(rows, reply) shows the rows under its member `name`.
 */
export function paged(name, fetchPage, draw, whenEmpty) {
  const trail = [{ cursor: undefined, before: 0 }];
  const region = load(async () => {
    const here = trail.at(-1);
    let reply = await fetchPage(here.cursor);
    // A narrow filter can leave a page empty with more to come.
    while (reply[name].length === 0 && reply.cursor) reply = await fetchPage(reply.cursor);
    const rows = reply[name];
    if (trail.length === 1 && !reply.cursor) return rows.length ? draw(rows, reply) : whenEmpty;
    const turn = (move) => async () => {
      if (trail.at(-1) !== here) return;
      move();
      await region.reload();
      region.querySelector('[data-row]')?.focus();
    };
    return [draw(rows, reply), h('footer.pager',
      h('span.muted', rows.length ? `Rows ${count(here.before + 1)}–${count(here.before + rows.length)}` : 'No more rows'),
      button('Previous', turn(() => trail.pop()), { shortcut: '[', disabled: trail.length === 1 && 'First page' }),
      button('Next', turn(() => trail.push({ cursor: reply.cursor, before: here.before + rows.length })),
        { shortcut: ']', disabled: !reply.cursor && 'Last page' }))];
  });
  return region;
}
