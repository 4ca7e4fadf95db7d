// Bulk resolution. It always begins as a dry run, and the real job works from the same moment.

import * as api from '../lib/api.js';
import { h } from '../lib/dom.js';
import { count, plural, words } from '../lib/format.js';
import { go, href } from '../lib/route.js';
import { dialog } from '../ui/dialog.js';
import { live, paged } from '../ui/load.js';
import { badge, bar, button, card, choice, facts, field, figures, table, time } from '../ui/parts.js';
import { ACTIONS, CAVEATS } from './conflict.js';
import { rollbackHeading, selectorTerms } from './rollback.js';

const jobsPath = (id) => api.path`/v1/rollbacks/${id}/resolutions`;

const atWork = ({ state }) => state === 'running' || state === 'planning';

export function bulkDialog(id, filter, asOf) {
  const create = api.creator(jobsPath(id));
  const mergeable = filter.mergeable && filter.mergeable === 'true';
  dialog({
    title: 'Resolve in bulk', verb: 'Start the dry run',
    body: [
      selectorTerms(filter),
      choice('Action', 'action', mergeable ? 'merge' : 'keep', Object.entries(ACTIONS)),
      field('Reason (required)', 'reason', '', { required: true }),
      h('p.muted', 'A dry run comes first, and writes nothing. Records that have changed since ', time(asOf), ' UTC are skipped.'),
    ],
    async act({ action, reason }) {
      const job = await create({ filter: { ...filter, mergeable }, action, reason, as_of: asOf, dry_run: true });
      go('resolution', { id, job: job.id });
    },
  });
}

export function jobList(id) {
  const draw = (jobs) => card('Bulk resolutions', table([
    { title: 'Job', cell: (job) => h('a.mono', { href: href('resolution', { id, job: job.id }) }, job.id), style: 'tight' },
    { title: 'State', cell: ({ state }) => badge(state), style: 'tight' },
    { title: 'As of (UTC)', cell: (job) => time(job.as_of), style: 'tight' },
    { title: 'Action', cell: (job) => [job.action, job.dry_run && h('span.muted', ' (dry run)')], style: 'tight' },
    { title: 'Filter', cell: ({ filter }) => selectorTerms(filter ?? {}) },
    { title: 'By', cell: (job) => job.started_by, style: 'name' },
    { title: 'Resolved', cell: (job) => (job.dry_run ? '–' : count(job.counts.resolved)), style: 'number' },
  ], jobs));
  return paged('resolutions', (cursor) => api.get(jobsPath(id), { limit: 50, cursor }), draw);
}

export function resolutionPage({ id = '', job: jobID = '' }) {
  const jobPath = `${jobsPath(id)}/${encodeURIComponent(jobID)}`;
  const create = api.creator(jobsPath(id));
  const run = ({ filter, action, as_of: asOf, reason, counts }) => dialog({
    title: `Resolve ${plural(counts.resolved, 'conflict')} by ${action}?`, verb: 'Resolve them',
    body: h('p', ACTIONS[action], ". Each record gets a new change in your name, with the job's ID as its run, so a rollback can undo the job."),
    act: async () => go('resolution', { id, job: (await create({ filter, action, as_of: asOf, reason })).id }),
  });
  const cancel = () => dialog({
    title: 'Cancel this job?', verb: 'Cancel the job', body: h('p', 'What it has resolved so far stays resolved.'),
    act: () => api.send('POST', `${jobPath}/cancel`).then(status.update),
  });
  const draw = (job) => {
    const { counts } = job;
    const actions = [
      atWork(job) && button('Cancel…', cancel, { role: 'resolver' }),
      job.state === 'planned' && button(`Resolve ${count(counts.resolved)}…`, () => run(job),
        { style: 'primary', role: 'resolver', disabled: !counts.resolved && 'It would resolve nothing' }),
      job.state === 'complete' && button('Back to the conflicts', () => go('conflicts', { id }), { style: 'primary' }),
    ];
    return [
      card([job.dry_run ? 'Dry run' : 'Bulk resolution', h('span.mono', job.id), badge(job.state)], facts([
        ['Action', [ACTIONS[job.action], '. ', h('span.muted', CAVEATS[job.action])]], ['Filter', selectorTerms(job.filter ?? {})], ['As of (UTC)', time(job.as_of)],
        ['By', job.started_by], ['Reason', job.reason],
        ['Progress', h('span.progress', bar(job.shards_done / job.shards), `${count(job.shards_done)} of ${count(job.shards)} shards`)],
        ['History', !job.dry_run && h('a', { href: href('audit', { run: job.id }) }, 'Its changes in Audit')],
      ]), actions),
      figures([
        { name: 'Matched', value: counts.matched, note: 'open conflicts' },
        { name: job.dry_run ? 'Would resolve' : 'Resolved', value: counts.resolved, note: `by ${job.action}`, tone: 'good' },
        { name: 'Changed since', value: counts.changed, note: 'skipped', tone: counts.changed > 0 && 'warn' },
        { name: 'Not mergeable', value: counts.not_mergeable, note: 'skipped', tone: counts.not_mergeable > 0 && 'warn' },
      ]),
      !atWork(job) && counts.skipped > 0 && card('Skipped', skipped(id, jobPath)),
    ];
  };
  const status = live(() => api.get(jobPath), draw, (job) => (atWork(job) ? 500 : undefined));
  return [rollbackHeading(id, 'conflicts'), status];
}

const skipped = (id, jobPath) => paged('skipped', (cursor) => api.get(`${jobPath}/skipped`, { limit: 50, cursor }), (rows) => table([
  { title: 'Key', cell: ({ key }) => h('a.mono', { href: href('conflict', { id, key }), 'data-row': true }, key) },
  { title: 'Why', cell: ({ reason }) => words(reason) },
], rows));
