// Searches history, as rows or as counts.

import * as api from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { filterAt, filterBody, keysOf, upTo, within } from '../lib/filter.js';
import { count, fieldLabel, plural } from '../lib/format.js';
import { go, href } from '../lib/route.js';
import { hasRole } from '../lib/session.js';
import { changeTable, fetchChanges } from '../ui/changes.js';
import { ranking } from '../ui/charts.js';
import { filterFields, keysReport } from '../ui/filter.js';
import { load, paged, problem } from '../ui/load.js';
import { button, card, empty, form, heading, submitButton, tabs, time } from '../ui/parts.js';
import { exportDialog } from './export.js';

const NAMES_SHOWN = 12;
const HOURS_SHOWN = 168;
const HOUR_MS = 3_600_000;

const nothing = () => empty('No change matches', 'Every filled field must match exactly. System records, whose keys begin with _, appear only when asked for by key or prefix.');

/** The search on the screen: a promise of its {body, asOf}. */
let shown;

/** Resolves to fetchReply(body), and notes that as what the screen shows. */
function search(filter, fetchReply) {
  shown = (async () => {
    const body = filterBody(filter);
    const reply = await fetchReply(body);
    return { body, asOf: reply.as_of, reply };
  })();
  return shown.then(({ reply }) => reply);
}

export function auditPage(params, all) {
  const filter = filterAt(params, all);
  const { view } = params;
  const inputs = filterFields(filter);
  const trouble = h('div.region');
  let reading;
  // Whatever leaves the page takes the filter as it is typed, whether or not that was searched.
  const withTyped = (act) => async () => {
    if (reading) return;
    reading = true;
    fill(trouble, h('div.loading', 'Reading the list of keys…'));
    try {
      const typed = await inputs.read();
      fill(trouble);
      act(typed);
    } catch (error) {
      if (error.name !== 'AbortError') fill(trouble, problem(error));
    }
    reading = false;
  };
  const open = (inView) => withTyped((typed) => go('audit', { ...typed, view: inView }));
  const exportAll = withTyped((typed) => {
    if (href('audit', typed) !== href('audit', filter)) go('audit', { ...typed, view });
    exportDialog(shown);
  });
  const viewTab = (label, inView) => [label, href('audit', { ...filter, view: inView }), Boolean(view) === Boolean(inView), open(inView)];
  const fetchPage = (cursor) => search(filter, (body) => fetchChanges(body, cursor));
  return [
    heading('Audit', {
      controls: [button('Export…', exportAll, { role: 'auditor' }), button('Plan a rollback…', withTyped((typed) => go('plan', typed)), { role: 'operator' })],
    }),
    form('card filters', open(view), inputs.elements, submitButton('Search')),
    trouble,
    hasRole('auditor') && keysReport(keysOf(filter)),
    tabs([viewTab('Changes'), viewTab('Summary', 'summary')]),
    view ? summary(filter) : h('section.card', paged('changes', fetchPage, changeRows, nothing())),
  ];
}

const changeRows = (changes, reply) => [changeTable(changes), h('p.caption', 'Oldest first, so causes come before effects. History as of ', time(reply.as_of), ' UTC.')];

const summarize = (body, by, limit) => api.ask('/v1/audit/summary', { ...body, by, limit });

function summary(filter) {
  const narrowed = (more) => href('audit', { ...filter, ...more, view: 'summary' });
  return load(async () => {
    const { total, as_of: asOf, by } = await search(filter, (body) => summarize(body, ['actor', 'run', 'hour'], HOURS_SHOWN));
    if (!total) return h('section.card', nothing());
    return [
      card([plural(total, 'change'), ' by hour'], hours(by.hour, (from, to) => narrowed(within(filter, from, to))), h('span.muted', 'As of ', time(asOf), ' UTC')),
      h('div.columns',
        card('By actor', breakdown(by.actor, (actor) => h('a', { href: narrowed({ actor }), 'data-row': true }, actor))),
        card('By run', breakdown(by.run, (run) => (run ? h('a', { href: narrowed({ run }), 'data-row': true }, run) : h('span.muted', 'No run')))),
        card('By field', fields(upTo(filterBody(filter), asOf), total))),
    ];
  });
}

/** Counting fields reads every value, so a large count waits to be asked for. */
function fields(body, total) {
  const counted = () => load(async () => breakdown((await summarize(body, ['field'], NAMES_SHOWN)).by.field, (name) => h('code', fieldLabel(name))));
  if (total <= 50_000) return counted();
  const offer = empty('Not counted yet', `This reads the values of ${plural(total, 'change')}. `,
    button('Count fields', () => offer.replaceWith(counted()), { style: 'link' }));
  return offer;
}

function breakdown({ counts, others_at_most: others }, label) {
  const rest = counts[NAMES_SHOWN]?.changes ?? others;
  return [
    ranking(counts.slice(0, NAMES_SHOWN).map(({ name, changes, maybe_more: more }) => ({ label: label(name), count: changes, orMore: more }))),
    rest && h('p.caption', `Each of the others has at most ${count(rest)}.`),
  ];
}

/** A column for each hour. Quiet hours get an empty one, unless that would take too many. */
function hours({ counts, others_at_most: others }, linkTo) {
  const changesAt = new Map(counts.map(({ name, changes }) => [Date.parse(name), changes]));
  const busy = [...changesAt.keys()];
  const span = Math.max((busy.at(-1) - busy[0]) / HOUR_MS + 1, 24);
  const whole = span <= HOURS_SHOWN && !others;
  const shown = whole ? Array.from({ length: span }, (_, i) => busy.at(-1) - (span - 1 - i) * HOUR_MS) : busy;
  const most = Math.max(...changesAt.values());
  const label = (ms) => new Date(ms).toISOString().slice(0, 16).replace('T', ' ');
  const column = (ms) => {
    if (!changesAt.has(ms)) return h('span');
    const title = `${label(ms)}: ${plural(changesAt.get(ms), 'change')}`;
    return h('a', { href: linkTo(label(ms), label(ms + HOUR_MS)), title, 'aria-label': title, '--fraction': changesAt.get(ms) / most });
  };
  return [
    h('div.hours', shown.map(column)),
    h('p.caption.spread', h('span', label(shown[0])),
      h('span', !whole && `Only the ${plural(busy.length, 'busiest hour')}. `, `${count(most)} in the busiest hour`), h('span', label(shown.at(-1)))),
  ];
}
