// Bulk resolution. It always begins as a dry run, and the real job works from the same moment.

import * as api from '../lib/api.js';
import { h } from '../lib/dom.js';
import { clip, count, fieldLabel, plural, words } from '../lib/format.js';
import { go, href } from '../lib/route.js';
import { dialog } from '../ui/dialog.js';
import { live, load, paged } from '../ui/load.js';
import { badge, bar, button, card, checkbox, choice, facts, field, figures, notice, table, terms, time } from '../ui/parts.js';
import { ACTIONS, CAVEATS } from './conflict.js';
import { STATUS_PATIENCE_MS, rollbackHeading } from './rollback.js';

const jobsPath = (id) => api.path`/v1/rollbacks/${id}/resolutions`;

const atWork = ({ state }) => state === 'running' || state === 'planning';

export function bulkDialog(id, filter, asOf) {
  const mergeable = filter.mergeable && filter.mergeable === 'true';
  dialog({
    title: 'Resolve in bulk', verb: 'Start the dry run',
    body: [
      terms(filter),
      choice('Action', 'action', mergeable ? 'merge' : 'keep', Object.entries(ACTIONS)),
      field('Reason (required)', 'reason', '', { required: true }),
      checkbox('Settle each record alone, even if that divides a transaction', 'alone'),
      h('p.muted', 'A dry run comes first, and writes nothing. Records that have changed since ', time(asOf), ' UTC are skipped.'),
    ],
    async act({ action, reason, alone }, send) {
      const job = await send('POST', jobsPath(id), { filter: { ...filter, mergeable }, action, reason, as_of: asOf, alone: alone && true, dry_run: true });
      go('resolution', { id, job: job.id });
    },
  });
}

export function jobList(id) {
  const draw = (jobs) => card('Bulk resolutions', table([
    { title: 'Job', cell: (job) => h('a.mono', { href: href('resolution', { id, job: job.id }) }, job.id), style: 'tight' },
    { title: 'State', cell: ({ state }) => badge(state), style: 'tight' },
    { title: 'As of (UTC)', cell: (job) => time(job.as_of), style: 'tight' },
    { title: 'Action', cell: (job) => [job.action, job.alone && ', each alone', job.dry_run && h('span.muted', ' (dry run)')], style: 'tight' },
    { title: 'Filter', cell: ({ filter }) => terms(filter ?? {}) },
    { title: 'By', cell: (job) => job.started_by, style: 'name' },
    { title: 'Resolved', cell: (job) => (job.dry_run ? '–' : count(job.counts.resolved)), style: 'number' },
  ], jobs));
  return paged('resolutions', (cursor) => api.get(jobsPath(id), { limit: 50, cursor }), draw);
}

/** How many whole records a job deletes and, for a restore, whose later work it erases, in which fields. */
function losses({ dry_run: dryRun, deleted, lost_actors: actors, lost_fields: fields }) {
  const names = (list, label) => list && h('span.terms', list.map(({ name, count: keys }) => h('span', label(clip(name, 80)), h('span.muted', ` in ${plural(keys, 'record')}`))));
  const [would, did] = actors ? ['erase later work', 'erased later work'] : ['delete records', 'deleted records'];
  return (deleted > 0 || actors) && notice('warn', dryRun ? `This would ${would}` : `This ${did}`, facts([
    [dryRun ? 'Would delete' : 'Deleted', deleted > 0 && `${plural(deleted, 'record')} that did not exist before`],
    ['Changes by', names(actors, (name) => h('bdi', name))], ['To the fields', names(fields, (name) => h('code', fieldLabel(name)))],
  ]));
}

const takesLinked = ({ alone, filter }) => !alone && Object.keys(filter ?? {}).some((name) => name !== 'state') &&
  h('p.muted', 'The counts include any records that transactions link to those that pass the filter, as they are settled together.');

const divides = ({ alone }) => alone && notice('warn', 'Each record is settled alone, even if that divides a transaction',
  h('p', 'Linked records are not settled with it unless they pass the filter themselves, so the records may not add up afterwards.'));

/** The ID of a recent job that does what a dry run showed, unless it was cancelled. */
async function runOf(dryRun) {
  const work = ({ filter, action, alone, as_of: asOf }) => JSON.stringify([filter, action, alone, asOf]);
  const { resolutions } = await api.get(jobsPath(dryRun.rollback), { limit: 50 });
  return resolutions.find((job) => !job.dry_run && job.state !== 'cancelled' && work(job) === work(dryRun))?.id;
}

async function remainder({ rollback: id, filter }) {
  const open = { ...filter, mergeable: filter?.mergeable?.toString(), state: 'open' };
  const { total } = await api.askConflicts(id, 'groups', open, { by: ['state'] });
  return notice(total ? 'warn' : undefined, `Its filter still has ${plural(total, 'open conflict')}`,
    h('p', 'What it resolved before it was cancelled stays resolved. ', total > 0 && h('a', { href: href('review', { id, ...open }) }, 'Review what is left')));
}

export function resolutionPage({ id = '', job: jobID = '' }) {
  const jobPath = `${jobsPath(id)}/${encodeURIComponent(jobID)}`;
  const sendRun = api.sender();
  const run = (job) => dialog({
    title: `Resolve ${plural(job.counts.resolved, 'conflict')} by ${job.action}?`, verb: 'Resolve them',
    body: [h('p', ACTIONS[job.action], ". Each record gets a new change in your name, with the job's ID as its run, so a rollback can undo the job."), takesLinked(job), divides(job), losses(job)],
    async act() {
      const { filter, action, alone, as_of: asOf, reason } = job;
      go('resolution', { id, job: (await sendRun('POST', jobsPath(id), { filter, action, alone, as_of: asOf, reason })).id });
    },
  });
  const cancel = () => dialog({
    title: 'Cancel this job?', verb: 'Cancel the job', body: h('p', 'What it has resolved so far stays resolved.'),
    act: (_, send) => send('POST', `${jobPath}/cancel`).then(status.update),
  });
  const draw = (job) => {
    const { counts } = job;
    const controls = [
      atWork(job) && button('Cancel…', cancel, { role: 'resolver' }),
      job.state === 'planned' && !job.ranAs && button(`Resolve ${count(counts.resolved)}…`, () => run(job),
        { style: 'primary', role: 'resolver', disabled: (!counts.resolved && 'It would resolve nothing') || (job.noneOpen && 'None of these is still open') }),
      ['complete', 'cancelled'].includes(job.state) && button('Back to the conflicts', () => go('conflicts', { id }), { style: 'primary' }),
    ];
    return [
      card([job.dry_run ? 'Dry run' : 'Bulk resolution', h('span.mono', job.id), badge(job.state)], facts([
        ['Action', [ACTIONS[job.action], '. ', h('span.muted', CAVEATS[job.action])]], ['Filter', terms(job.filter ?? {})], ['As of (UTC)', time(job.as_of)],
        ['By', job.started_by], ['Reason', job.reason],
        ['Progress', h('span.progress', bar(job.shards_done / job.shards), `${count(job.shards_done)} of ${count(job.shards)} shards`)],
        ['History', !job.dry_run && h('a', { href: href('audit', { run: job.id }) }, 'Its changes in Audit')],
      ]), controls),
      job.ranAs && notice(undefined, 'This has been run', h('p', 'See ', h('a.mono', { href: href('resolution', { id, job: job.ranAs }) }, job.ranAs), '.')),
      job.state === 'cancelled' && !job.dry_run && load(() => remainder(job), 'Counting what is left…'),
      divides(job),
      losses(job),
      figures([
        { name: 'Matched', value: counts.matched, note: 'open conflicts' },
        { name: job.dry_run ? 'Would resolve' : 'Resolved', value: counts.resolved, note: `by ${job.action}`, tone: 'good' },
        { name: 'Changed since', value: counts.changed, note: 'skipped', tone: counts.changed > 0 && 'warn' },
        { name: 'Not mergeable', value: counts.not_mergeable, note: 'skipped', tone: counts.not_mergeable > 0 && 'warn' },
        ...(counts.linked ? [{ name: 'Linked', value: counts.linked, note: 'skipped, so as to divide no transaction', tone: 'warn' }] : []),
      ]),
      takesLinked(job),
      !atWork(job) && counts.skipped > 0 && card('Skipped', skipped(id, jobPath)),
    ];
  };
  async function fetchJob(limit) {
    const job = await api.get(jobPath, {}, limit);
    if (job.state !== 'planned') return job;
    const [{ conflicts, cursor }, ranAs] = await Promise.all([api.askConflicts(id, 'conflicts', { ...job.filter, state: 'open' }, { limit: 1 }), runOf(job)]);
    return { ...job, ranAs, noneOpen: conflicts.length === 0 && !cursor };
  }
  const status = live(fetchJob, draw, (job) => (atWork(job) ? 500 : undefined), STATUS_PATIENCE_MS);
  return [rollbackHeading(id, 'conflicts'), status];
}

const skipped = (id, jobPath) => paged('skipped', (cursor) => api.get(`${jobPath}/skipped`, { limit: 50, cursor }), (rows) => table([
  { title: 'Key', cell: ({ key }) => h('a.mono', { href: href('conflict', { id, key }), 'data-row': true }, key) },
  { title: 'Why', cell: ({ reason }) => words(reason) },
], rows));
