// Lists the guards with their breaches, and adds, tries and removes them.

import * as api from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { count, instant, plural } from '../lib/format.js';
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
    notice(breaches > 0 ? 'warn' : 'good', `${count(breaches)} of ${plural(total, 'change')} would have breached it`),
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

function edit(old, listed, done) {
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
      if (!old.name && listed.some((guard) => guard.name === name)) throw Object.assign(new Error(`there is a guard ${name}; change that one, or choose another name`), { code: 'invalid' });
      await send('PUT', api.path`/v1/guards/${name}`, { ...guardOf(fields), reason: reason || undefined });
      await done();
    },
  });
}

const demands = ({ rule, actors, max_changes_per_run: run, max_changes_per_hour: hour }) => [
  rule && h('div.mono', rule),
  run && h('div', `At most ${plural(run, 'change')} in a run`),
  hour && h('div', `At most ${plural(hour, 'change')} by an actor in an hour`),
  actors && h('div.muted', 'Only for ', h('bdi', actors.join(', '))),
];

const lastBreach = (last) => last && [h('div', author(last), ' at ', recordLink(last.key)), h('div.muted', `${last.at.slice(0, 19).replace('T', ' ')} UTC: ${last.why}`)];

export function guardsPage() {
  let listed = [];
  const suspended = suspensionTable();
  const refresh = () => region.update();
  const remove = ({ name }) => dialog({
    title: `Remove the guard ${name}?`, verb: 'Remove the guard', body: [h('p', 'Actors that it has suspended stay suspended.'), field('Reason', 'reason')],
    act: ({ reason }, send) => send('DELETE', api.path`/v1/guards/${name}`, { reason: reason || undefined }).then(refresh),
  });
  const draw = ({ guards }) => {
    listed = guards;
    suspended?.refresh();
    return h('section.card', guards.length === 0 ? empty('No guards yet', 'A guard stops a bad job at its first wrong change. You can try one on past history first.') : table([
      { title: 'Guard', cell: ({ name }) => name, style: 'name' },
      { title: 'Prefix', cell: ({ prefix }) => prefix || h('span.muted', 'Every record'), style: 'name' },
      { title: 'Demands', cell: demands },
      { title: 'Mode', cell: ({ mode }) => badge(mode), style: 'tight' },
      { title: 'Breaches', cell: ({ breaches }) => (breaches ? count(breaches.count) + (breaches.partial ? ' or more' : '') : 'Hidden'), style: 'number' },
      { title: 'Last breach', cell: ({ breaches }) => lastBreach(breaches?.last) },
      {
        title: '', style: 'number',
        cell: (guard) => actions(button('Change…', () => edit(guard, listed, refresh), { role: 'operator' }), button('Remove…', () => remove(guard), { role: 'operator' })),
      },
    ], guards));
  };
  const region = live((options) => api.get('/v1/guards', {}, options), draw, () => 2000);
  return [heading('Guards', { controls: button('Add a guard…', () => edit({}, listed, refresh), { style: 'primary', role: 'operator' }) }), region, suspended];
}
