// The actors that are suspended: all of them, or those that one rollback names.

import * as api from '../lib/api.js';
import { h } from '../lib/dom.js';
import { visitSignal } from '../lib/route.js';
import { hasRole, whyNotOperator } from '../lib/session.js';
import { dialog } from '../ui/dialog.js';
import { load } from '../ui/load.js';
import { actions, button, card, field, notice, table, time } from '../ui/parts.js';

/** A region that shows draw(suspensions, liftButton), if the token may list them and there are any. It follows their changes. */
function suspended(draw) {
  if (!hasRole('auditor', 'operator')) return undefined;
  const lift = (actor) => dialog({
    title: `Let ${actor} write again?`, verb: 'Lift the suspension', body: field('Reason', 'reason'),
    act: ({ reason }, send) => send('DELETE', api.pathToName`/v1/suspensions/${actor}`, { reason: reason || undefined }).then(region.reload),
  });
  const liftButton = (actor) => actions(button('Lift…', () => lift(actor), { disabled: whyNotOperator() }));
  const fetchList = async () => (await api.get('/v1/suspensions')).suspensions.filter((s) => s.suspended);
  let shown, refreshing;
  const region = load(async () => {
    shown = undefined;
    const list = await fetchList();
    shown = JSON.stringify(list);
    return list.length > 0 && draw(list, liftButton);
  }, null);
  // Redrawing what has not changed would drop the focus. A failure is shown by the reload that meets it again.
  const refresh = async () => {
    if (refreshing || region.ariaBusy) return;
    refreshing = true;
    if (await fetchList().then((list) => JSON.stringify(list) !== shown, () => true)) await region.reload();
    refreshing = false;
  };
  const timer = setInterval(() => region.isConnected && refresh(), 2000);
  visitSignal().addEventListener('abort', () => clearInterval(timer));
  return region;
}

export const suspensionTable = () => suspended((list, liftButton) => card('Suspended actors', table([
  { title: 'Actor', cell: ({ actor }) => actor, style: 'name' },
  { title: 'Since (UTC)', cell: ({ version }) => time(version), style: 'tight' },
  { title: 'By', cell: ({ by }) => by, style: 'name' },
  { title: 'Reason', cell: ({ reason }) => reason },
  { title: '', cell: ({ actor }) => liftButton(actor), style: 'number' },
], list)));

export const suspensionNotices = (actors) => actors.length > 0 && suspended((list, liftButton) =>
  list.filter(({ actor }) => actors.includes(actor)).map(({ actor, by, version }) =>
    notice('warn', [h('bdi', actor), ' is suspended'],
      h('p', 'It can write nothing. Suspended by ', h('bdi', by), ' at ', time(version), ' UTC. Finishing or cancelling a rollback does not lift that.'),
      liftButton(actor))));
