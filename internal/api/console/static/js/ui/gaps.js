// Warns of the gaps in history that a page's replies have named.

import { fill, h } from '../lib/dom.js';
import { timeOf } from '../lib/format.js';
import { href, visitSignal } from '../lib/route.js';
import { notice } from './parts.js';

/** One line for each recovery, as it may have a gap in each of hundreds of groups. */
function line([epoch, gaps]) {
  const shards = gaps.map((gap) => `${gap.first_shard}-${gap.last_shard}`);
  const from = gaps.map((gap) => gap.from).sort()[0];
  return h('p', `Recovery ${epoch} may have lost changes to shards ${shards.slice(0, 6).join(', ')}${shards.length > 6 ? ' and more' : ''}, `,
    `from ${timeOf(from)} to ${timeOf(gaps[0].up_to)} UTC. `, h('a', { href: href('rollback', { id: `rb-recovery-${epoch}` }) }, 'See what was built on them'));
}

/** Puts the warning at the top of a page, once a reply calls for it. */
export function warnOfGaps(main) {
  const [seen, warning] = [new Map(), h('div')];
  addEventListener('gaps', ({ detail: gaps }) => {
    const known = seen.size;
    for (const gap of gaps) seen.set(`${gap.up_to} ${gap.first_shard}`, gap);
    if (seen.size === known) return;
    fill(warning, notice('warn', 'History has a gap here', [...Map.groupBy(seen.values(), (gap) => gap.epoch)].map(line)));
    main.prepend(warning);
  }, { signal: visitSignal() });
}
