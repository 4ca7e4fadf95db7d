// Creates a rollback. The console only ever creates plans, so every rollback is seen before it runs.

import * as api from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { filterAt, filterBody } from '../lib/filter.js';
import { go, href } from '../lib/route.js';
import { whyNotOperator } from '../lib/session.js';
import { filterFields } from '../ui/filter.js';
import { problem } from '../ui/load.js';
import { card, checkbox, choice, field, form, heading, submitButton } from '../ui/parts.js';

const REVERTS = [
  ['', 'Ask me, unless an actor, via or run is given'],
  ['include', 'Include them, so that records go back to how they were'],
  ['skip', 'Skip them, so that what they undid stays undone'],
];

export function planPage(params, all) {
  const send = api.sender();
  const inputs = filterFields(filterAt(params, all));
  const trouble = h('div.region');
  async function submit(fields) {
    fill(trouble, h('div.loading', 'Creating the plan…'));
    try {
      const { id } = await send('POST', '/v1/rollbacks', {
        select: { ...filterBody(await inputs.read()), all_time: fields.all_time && true, reverts: fields.reverts || undefined },
        reason: fields.reason, dry_run: true, mark: fields.mark && true, suspend_actor: fields.suspend && true, split_large_units: fields.split && true,
      });
      go('rollback', { id });
    } catch (error) {
      if (error.name !== 'AbortError') fill(trouble, problem(error));
    }
  }
  return [
    heading('Plan a rollback', { crumbs: [h('a', { href: href('rollbacks') }, 'Rollbacks')] }),
    form('stack narrow', submit,
      card('Changes to undo', h('div.stack.padded',
        h('p.muted', 'A change is undone if it matches every filled field. To undo an earlier rollback, fill in only its ID.'),
        h('div.pairs', inputs.elements),
        choice('Reverts that other rollbacks made', 'reverts', '', REVERTS),
        checkbox('Go back through all time. Without this, a plan needs a run or a From time, unless it names only a rollback.', 'all_time'))),
      card('The plan', h('div.stack.padded',
        field('Reason, which is recorded with every revert', 'reason', '', { required: true }),
        checkbox('Split large units. Transactions that share keys, and are too many to undo as one, are then undone key by key.', 'split'),
        checkbox('Mark every damaged record now, so that readers are warned until it is reverted or the plan is cancelled', 'mark'),
        checkbox('Suspend the actor now, so that it can write nothing more until someone lifts that', 'suspend', whyNotOperator()))),
      trouble,
      h('div.actions', h('span.muted', 'A plan writes to no record. You review it, then start it.'), submitButton('Create the plan'))),
  ];
}
