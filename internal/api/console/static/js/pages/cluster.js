// The cluster's health: nodes and their clocks, shards, and how long requests wait.

import * as api from '../lib/api.js';
import { h } from '../lib/dom.js';
import { bytes, count, words } from '../lib/format.js';
import { live } from '../ui/load.js';
import { badge, card, figures, heading, notice, table } from '../ui/parts.js';
import { legend, shardGrid, shardRange } from '../ui/shards.js';
import { partitions } from './partitions.js';
import { planButton } from './recovery.js';
import { waits } from './waits.js';

/** An offset beyond this is worth an operator's attention, though it cannot reorder history. */
const NOTABLE_OFFSET_MS = 100;
const NOTABLE_LAG_S = 2;
const GROUPS_SHOWN = 100;

const healthy = ({ state }) => state === 'leader' || state === 'follower';

const groupTone = (group) => (!group?.leader ? 'bad' : group.replicas.every(healthy) ? 'good' : 'warn');

const signedMs = (ms) => `${ms <= -0.05 ? '−' : '+'}${Math.abs(ms).toFixed(1)} ms`;

export const clusterPage = () => [heading('Cluster'), live((limit) => api.get('/v1/status', {}, limit), health, () => 2000), waits(), partitions()];

function health({ shards, shards_available: available, nodes, groups, epoch, standby, advice = [] }) {
  const up = nodes.filter((node) => node.up);
  const worst = up.map((node) => node.clock_offset_ms).reduce((a, b) => (Math.abs(b) > Math.abs(a) ? b : a), 0);
  const troubled = groups.filter((group) => groupTone(group) !== 'good').sort((a, b) => Boolean(a.leader) - Boolean(b.leader));
  const look = (group) => ({ tone: groupTone(group), title: group?.leader ? `led by ${group.leader}` : 'no leader' });
  return [
    advice.map((sentence) => notice('warn', 'This needs an operator', h('p', sentence), sentence.includes('recant cluster recover') && planButton())),
    nodes.filter((node) => node.waiting_for_time).map((node) => notice('warn', `${node.name} waits for the time`, h('p', node.waiting_for_time))),
    figures([
      { name: 'Shards available', value: available, note: `of ${count(shards)}`, tone: available < shards ? 'bad' : 'good' },
      { name: 'Nodes up', value: up.length, note: `of ${count(nodes.length)}`, tone: up.length < nodes.length ? 'warn' : 'good' },
      { name: 'Largest clock offset', value: signedMs(worst), note: 'from the agreed time', tone: Math.abs(worst) > NOTABLE_OFFSET_MS && 'warn' },
      { name: 'Stored', value: bytes(up.reduce((sum, node) => sum + node.stored_bytes, 0)), note: 'on the nodes that are up' },
      ...(epoch ? [{ name: 'Epoch', value: epoch, note: 'one for each recovery' }] : []),
      ...(standby ? [standbyFigure(standby)] : []),
    ]),
    card('Shards', h('div.padded', shardGrid(shards, groups, look, `${available} of ${shards} shards available`)),
      legend([['good', 'Healthy'], ['warn', 'A replica is missing'], ['bad', 'Unavailable']])),
    card('Nodes', nodeTable(nodes, Math.max(Math.abs(worst), NOTABLE_OFFSET_MS))),
    troubled.length > 0 && card('Shards that need attention', groupTable(troubled.slice(0, GROUPS_SHOWN)),
      troubled.length > GROUPS_SHOWN && h('span.muted', `The worst ${GROUPS_SHOWN} of ${count(troubled.length)} groups`)),
  ];
}

const standbyFigure = ({ ready, incomplete, lag_s: lagS }) => (ready
  ? { name: 'Standby', value: `${lagS.toFixed(1)} s`, note: incomplete ? 'behind, and not whole' : 'behind, and could take over', tone: incomplete || lagS > NOTABLE_LAG_S ? 'warn' : 'good' }
  : { name: 'Standby', value: 'Not ready', note: 'it could not take over', tone: 'bad' });

function nodeTable(nodes, scaleMs) {
  const ifUp = (cell) => (node) => (node.up ? cell(node) : '–');
  const offset = ({ clock_offset_ms: ms }) =>
    [h('span.offset', { '--fraction': (ms / scaleMs).toFixed(2), 'data-tone': Math.abs(ms) > NOTABLE_OFFSET_MS ? 'warn' : 'busy' }), signedMs(ms)];
  return table([
    { title: 'Node', cell: ({ name, zone }) => [h('strong', name), zone !== name && h('span.muted', ' ', zone)] },
    { title: 'State', cell: (node) => [badge(node.fenced ? 'fenced' : node.frozen ? 'frozen' : !node.up ? 'down' : node.disk_full ? 'disk_full' : 'up'), ' ', h('span.muted', node.dead ? 'dead' : node.state !== 'active' ? node.state : node.standby && 'standby')], style: 'tight' },
    { title: 'Release', cell: ({ release }) => release ?? '–' },
    { title: 'Clock offset', cell: ifUp(offset), style: 'number' },
    { title: 'Shards held', cell: (node) => count(node.shards_held), style: 'number' },
    { title: 'Shards led', cell: ifUp((node) => count(node.shards_led)), style: 'number' },
    { title: 'Stored', cell: ifUp((node) => bytes(node.stored_bytes)), style: 'number' },
    { title: 'Disk free', cell: ifUp((node) => bytes(node.disk_free_bytes)), style: 'number' },
    { title: 'Elections', cell: ifUp((node) => count(node.elections)), style: 'number' },
  ], nodes.toSorted((a, b) => a.up - b.up));
}

const groupTable = (groups) => table([
  { title: 'Shards', cell: shardRange, style: 'tight' },
  { title: 'Leader', cell: ({ leader }) => leader ?? h('span.badge', { 'data-tone': 'bad' }, 'none'), style: 'tight' },
  {
    title: 'Replicas',
    cell: ({ replicas }) => h('span.terms', replicas.map((replica) => h('span', { 'data-tone': !healthy(replica) && 'warn' },
      `${replica.node} ${words(replica.state)}`, replica.waiting_for && `, waiting for ${replica.waiting_for.join(', ')}`))),
  },
], groups);
