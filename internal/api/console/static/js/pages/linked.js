// The conflicts that transactions link to one, and what the node says that each action would do to them.

import { fill, h } from '../lib/dom.js';
import { count, fieldLabel, plural } from '../lib/format.js';
import { href } from '../lib/route.js';
import { reword } from '../lib/wording.js';
import { load } from '../ui/load.js';
import { badge, checkbox, notice, table } from '../ui/parts.js';
import { briefDifferences, firstThenAll } from '../ui/values.js';
import { changedAbout } from './timeline.js';

const ROWS_AT_FIRST = 20;

/** In the order in which they are listed, the gravest first. */
const FATES = { deleted: 'Is deleted', changed: 'Is changed', open: 'Stays open', kept: 'Is kept as it is' };

/** Whether a transaction bears on how a conflict is settled. */
export const isLinked = (conflict) => Boolean(conflict.linked || conflict.more_linked || conflict.no_restore);

/** The keys that are linked to a conflict now, and were not, or had another version, at an earlier look. */
export function movedSince(earlier, { linked = [] }) {
  const versions = new Map(earlier.linked?.map(({ key, version }) => [key, version]));
  return linked.filter(({ key, version }) => versions.get(key) !== version).map(({ key }) => key);
}

const fieldList = (fields = []) => fields.length > 0 && h('code', fields.map(fieldLabel).join(', '));

export const linkedTable = (id, { linked = [], more_linked: more }) => [
  linked.length > 0 && table([
    { title: 'Key', cell: ({ key }) => h('a.mono', { href: href('conflict', { id, key }) }, key), style: 'name' },
    { title: 'Kind', cell: ({ kind }) => badge(kind), style: 'tight' },
    { title: 'Later changes by', cell: ({ actors = [] }) => h('bdi', actors.join(', ')), style: 'name' },
    { title: 'To the fields', cell: ({ fields }) => fieldList(fields), style: 'name' },
    { title: 'Last changed (UTC)', cell: ({ key, version }) => changedAbout(key, version), style: 'tight' },
  ], linked),
  h('p.caption', more && 'Some are not listed, as they are too many or outside your token’s prefixes. ', 'Each action says what it does to these before you confirm it.'),
];

function fateTable(rows) {
  const order = Object.keys(FATES);
  const effect = ({ fate, differences, omitted }) =>
    [h('strong', FATES[fate]), differences && briefDifferences(differences, { lines: 6, chars: 60 }, omitted)];
  return firstThenAll(rows.toSorted((a, b) => order.indexOf(a.fate) - order.indexOf(b.fate)), ROWS_AT_FIRST, 'record', (shown) => table([
    { title: 'Linked record', cell: ({ key }) => h('span.mono', key), style: 'name' },
    { title: 'What happens to it', cell: effect, style: 'name' },
  ], shown));
}

function erased(linked) {
  const lost = linked.filter(({ actors }) => actors);
  return lost.length > 0 && notice('warn', 'This erases later work in linked records', firstThenAll(lost, ROWS_AT_FIRST, 'record', (shown) =>
    h('div', shown.map(({ key, actors, fields }) =>
      h('p', 'It drops what ', h('bdi', actors.join(', ')), ' wrote', fields && [' to ', fieldList(fields)], ' in ', h('span.mono', key), '.')))));
}

/** applied is the action that the linked records get. */
function fates({ linked = [], more_linked: moreLinked, forecast: { records = [], settles = 0, deletes = 0 } }, applied) {
  const named = new Set(records.map(({ key }) => key));
  // Both lists are in key order, so one that is cut short says nothing of the keys past its end.
  const known = settles > records.length ? linked.slice(0, linked.findLastIndex(({ key }) => named.has(key)) + 1) : linked;
  const rows = [...records, ...known.filter(({ key }) => !named.has(key)).map(({ key }) => ({ key, fate: 'open' }))];
  return [
    settles > 0 ? h('p', `This also settles ${plural(settles, 'linked record')}, in the same transaction.`)
      : h('p', 'This settles only this record.', (moreLinked || linked.length > 0) && ' The linked conflicts stay open.'),
    deletes > 0 && notice('warn', `This deletes ${plural(deletes, 'linked record')}`),
    applied === 'restore' && settles > 0 && erased(linked),
    rows.length > 0 && fateTable(rows),
    settles > records.length && h('p.muted', `There is no room to list ${count(settles - records.length)} of them.`),
  ];
}

/**
 * The part of a dialog that says what an action does to a conflict's linked records. fetchForecast({action, others}) gives the
 * conflict with the node's forecast, and picker is the choice of `others`. Its confirm() returns the linked keys
 * that are shown as being settled, and throws unless an outcome is on show.
 */
export function linkedOutcome(conflict, action, picker, fetchForecast) {
  const alone = checkbox('Settle only this record, after which the records may not add up', 'alone');
  let shown;
  const outcome = load(async (signal) => {
    shown = alone.control.checked && [];
    if (shown) return fates({ ...conflict, forecast: {} });
    const others = picker ? picker.control.value : undefined;
    const now = await fetchForecast({ action, others });
    signal.throwIfAborted();
    const { refusal, records = [] } = now.forecast ?? { refusal: 'This conflict is no longer open.' };
    shown = !refusal && records.map(({ key }) => key);
    return refusal ? notice('warn', 'This cannot be done with the linked records', h('p', reword(refusal))) : fates(now, others ?? action);
  });
  const onchange = () => fill(outcome, h('div.loading', 'Loading…')).reload();
  const confirm = () => {
    if (!shown) throw new Error('Nothing was written. Confirm once this dialog says what happens to the linked records.');
    return shown;
  };
  return Object.assign(h('div.stack', { onchange }, picker, outcome, alone), { confirm });
}
