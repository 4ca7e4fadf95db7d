// Says how old the figures on a page are, and keeps that up to date.

import { h } from '../lib/dom.js';

function ago(ms) {
  const seconds = Math.max(Math.floor(ms / 1000), 0);
  if (seconds < 120) return `${seconds} s ago`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min ago` : `${Math.floor(seconds / 3600)} h ago`;
}

/**
 * A line that counts from now. Once the figures are older than goodForMs, or its expire() is called, it says
 * that they are out of date, and the style sheet takes the colour out of what follows it.
 */
export function age(goodForMs = Infinity) {
  const since = Date.now();
  const line = h('p.age');
  line.tick = () => {
    const stale = line.toggleAttribute('data-stale', Date.now() - since > goodForMs);
    line.textContent = `${stale ? 'Out of date: last updated' : 'Updated'} ${ago(Date.now() - since)}`;
    return line;
  };
  line.expire = () => {
    goodForMs = -Infinity;
    line.tick();
  };
  return line.tick();
}

const tickAll = () => document.querySelectorAll('.age').forEach((line) => line.tick());

setInterval(tickAll, 1000);
// A hidden tab's timers hardly run.
addEventListener('visibilitychange', tickAll);
