// Lists the guards with their breaches, and adds, tries and removes them.

import * as api from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { count, instant, plural } from '../lib/format.js';
import { stringify } from '../lib/json.js';
import { href } from '../lib/route.js';
import { dialog } from '../ui/dialog.js';
import { live, load } from '../ui/load.js';
import { actions, badge, button, checkbox, choice, empty, field, heading, notice, recordLink, table } from '../ui/parts.js';
import { suspensionTable } from './suspensions.js';

const MODES = [['refuse', 'Refuse the change'], ['warn', 'Write it, and count the breach'], ['suspend', 'Refuse it, and suspend its actor']];

const lines = (label, name, value, placeholder) =>
  h('label.field', h('span', label), Object.assign(h('textarea', { name, 'data-id': name, rows: 2, spellcheck: 'false', placeholder }), { value: value ?? '' }));

/** What is not a plain number is left for the node to refuse. */
const limit = (text) => (/^\d{1,15}$/.test(text.trim()) ? Number(text) : text.trim() || undefined);

function guardOf({ prefix, all, rule, actors, run, hour, mode }) {
  const names = actors.split('\n').map((name) => name.trim()).filter(Boolean);
  return {
    prefix: prefix || (all ? '' : undefined), rule: rule.trim() || undefined, actors: names.length > 0 ? names : undefined,
    max_changes_per_run: limit(run), max_changes_per_hour: limit(hour), mode,
  };
}

const author = ({ actor, run }) => h('a', { href: href('audit', { actor, run }) }, h('bdi', actor), run && [', run ', h('bdi', run)]);

function trialOf({ total, breaches, runs, runs_omitted: omitted }) {
  return [
    total > 0 ? notice(breaches > 0 ? 'warn' : 'good', `${count(breaches)} of ${plural(total, 'change')} would have breached it`)
      : notice('warn', 'No change was tried', h('p', 'None in that time has this prefix and these actors.')),
    runs.length > 0 && table([
      { title: 'Actor and run', cell: ({ actor, run }) => [h('bdi', actor), run && [', run ', h('bdi', run)]] },
      { title: 'Changes', cell: (run) => count(run.changes), style: 'number' },
      { title: 'Broke the rule', cell: (run) => count(run.broke_rule), style: 'number' },
      { title: 'Over a limit', cell: (run) => count(run.over_limit), style: 'number' },
      { title: 'First', cell: ({ first }) => first && [h('span.mono', first.key), h('div.muted', first.why)] },
    ], runs),
    omitted && h('p.muted', `${plural(omitted, 'more run')} had fewer breaches.`),
  ];
}

const refusal = (message) => Object.assign(new Error(message), { code: 'invalid' });

const definition = (guard) => guard && stringify({ ...guard, breaches: undefined });

/** Returns a send that first makes sure that the guard is still as it was shown, or still absent. */
function ifUnchanged(name, shown) {
  let inDoubt = false; // the change may then be this dialog's own
  return async (send, method, body) => {
    const now = (await api.get('/v1/guards')).guards.find((guard) => guard.name === name);
    if (!inDoubt && definition(now) !== definition(shown)) {
      if (!shown) throw refusal(`there is a guard ${name}; change that one, or choose another name`);
      throw refusal(`somebody has ${now ? 'changed' : 'removed'} the guard ${name} since it was shown here; close this, and look at it again`);
    }
    try {
      await send(method, api.path`/v1/guards/${name}`, body);
    } catch (error) {
      ({ inDoubt } = error);
      throw error;
    }
  };
}

function edit(old, done) {
  const saves = new Map();
  const trial = h('div.region');
  const tryIt = () => {
    const fields = Object.fromEntries(new FormData(box.querySelector('form')));
    const ask = (signal) => api.ask('/v1/guards/try', { ...guardOf(fields), from: instant(fields.from) }, { signal });
    const reveal = () => requestAnimationFrame(() => trial.scrollIntoView());
    fill(trial, load((signal) => ask(signal).then(trialOf).finally(reveal), 'Reading history…'));
  };
  const all = checkbox('Every record, if the prefix is empty', 'all');
  all.querySelector('input').checked = old.prefix === '';
  const box = dialog({
    title: old.name ? `Change the guard ${old.name}` : 'Add a guard', verb: 'Set the guard', wide: true,
    body: [
      !old.name && field('Name', 'name', undefined, { required: true }), field('Prefix', 'prefix', old.prefix), all,
      lines('Rule, in CEL', 'rule', old.rule, 'before == null || after == null || after.premium <= before.premium * 1.5'),
      lines('Only these actors, one on each line', 'actors', old.actors?.join('\n')),
      field('Most changes in a run', 'run', old.max_changes_per_run?.toString()), field('Most changes by an actor in an hour', 'hour', old.max_changes_per_hour?.toString()),
      choice('At a breach', 'mode', old.mode ?? 'refuse', MODES), field('Reason', 'reason'),
      field('Try it on history from (UTC)', 'from', new Date(Date.now() - 86_400_000).toISOString().slice(0, 10)), actions(button('Try it', tryIt)), trial,
    ],
    act: async ({ name = old.name, reason, ...fields }, send) => {
      if (/[/]|^\.\.?$/.test(name)) throw refusal("a guard's name has no slash, and is more than dots");
      if (!saves.has(name)) saves.set(name, ifUnchanged(name, old.name && old));
      await saves.get(name)(send, 'PUT', { ...guardOf(fields), reason: reason || undefined });
      await done();
    },
  });
  // A guard can suspend writers at once, so only its button sets it.
  box.addEventListener('keydown', (event) => {
    if (event.key !== 'Enter' || !event.target.matches('input, select')) return;
    event.preventDefault();
    if (event.target.name === 'from') tryIt();
  });
  box.addEventListener('input', ({ target }) => ['name', 'reason', 'mode'].includes(target.name) || fill(trial));
}

const demands = ({ rule, actors, max_changes_per_run: run, max_changes_per_hour: hour }) => [
  rule && h('div.mono', rule),
  run && h('div', `At most ${plural(run, 'change')} in a run`),
  hour && h('div', `At most ${plural(hour, 'change')} by an actor in an hour`),
  actors && h('div.muted', 'Only for ', h('bdi', actors.join(', '))),
];

const lastBreach = (last) => last && [h('div', author(last), ' at ', recordLink(last.key)), h('div.muted', `${last.at.slice(0, 19).replace('T', ' ')} UTC: ${last.why}`)];

export function guardsPage() {
  const refresh = () => region.update();
  const remove = (guard, save = ifUnchanged(guard.name, guard)) => dialog({
    title: `Remove the guard ${guard.name}?`, verb: 'Remove the guard', body: [h('p', 'Actors that it has suspended stay suspended.'), field('Reason', 'reason')],
    act: ({ reason }, send) => save(send, 'DELETE', { reason: reason || undefined }).then(refresh),
  });
  const draw = ({ guards }) => {
    return h('section.card', guards.length === 0 ? empty('No guards yet', 'A guard stops a bad job at its first wrong change. You can try one on past history first.') : table([
      { title: 'Guard', cell: ({ name }) => name, style: 'name' },
      { title: 'Prefix', cell: ({ prefix }) => prefix || h('span.muted', 'Every record'), style: 'name' },
      { title: 'Demands', cell: demands },
      { title: 'Mode', cell: ({ mode }) => badge(mode), style: 'tight' },
      { title: 'Breaches', cell: ({ breaches }) => (breaches ? count(breaches.count) + (breaches.partial ? ' or more' : '') : 'Hidden'), style: 'number' },
      { title: 'Last breach', cell: ({ breaches }) => lastBreach(breaches?.last) },
      {
        title: '', style: 'number',
        cell: (guard) => actions(button('Change…', () => edit(guard, refresh), { role: 'operator' }), button('Remove…', () => remove(guard), { role: 'operator' })),
      },
    ], guards));
  };
  const region = live((options) => api.get('/v1/guards', {}, options), draw, () => 2000);
  return [heading('Guards', { controls: button('Add a guard…', () => edit({}, refresh), { style: 'primary', role: 'operator' }) }), region, suspensionTable()];
}
