// Creates a rollback. The console only ever creates plans, so every rollback is seen before it runs.

import * as api from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { filterBody } from '../lib/filter.js';
import { go, href } from '../lib/route.js';
import { filterFields } from '../ui/changes.js';
import { problem } from '../ui/load.js';
import { card, checkbox, field, form, heading, submitButton } from '../ui/parts.js';

export function planPage(params) {
  const create = api.creator('/v1/rollbacks');
  const trouble = h('div.region');
  async function submit(fields) {
    fill(trouble, h('div.loading', 'Creating the plan…'));
    try {
      const { id } = await create({
        select: { ...filterBody(fields), all_time: fields.all_time && true },
        reason: fields.reason, dry_run: true, suspend_actor: fields.suspend && true,
      });
      go('rollback', { id });
    } catch (error) {
      fill(trouble, problem(error));
    }
  }
  return [
    heading('Plan a rollback', { crumbs: [h('a', { href: href('rollbacks') }, 'Rollbacks')] }),
    form('stack narrow', submit,
      card('Changes to undo', h('div.stack.padded',
        h('p.muted', 'A change is undone if it matches every filled field. To undo an earlier rollback, fill in only its ID.'),
        h('div.pairs', filterFields(params)),
        checkbox('Go back through all time. Without this, an actor or a prefix needs a run or a From time.', 'all_time'))),
      card('The plan', h('div.stack.padded',
        field('Reason, which is recorded with every revert', 'reason', '', { required: true }),
        checkbox('Suspend the actor now, so that it can write nothing more until someone lifts that', 'suspend'))),
      trouble,
      h('div.actions', h('span.muted', 'A plan writes to no record. You review it, then start it.'), submitButton('Create the plan'))),
  ];
}
