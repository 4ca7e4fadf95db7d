// Numbers and times as people read and type them. Times are in UTC, so that two readers agree.

export const count = (n = 0) => n.toLocaleString('en-US');

export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? '' : 's'}`;

export const clip = (text, length) => (text.length > length ? text.slice(0, length).toWellFormed() + '…' : text);

export const words = (name) => name.replaceAll('_', ' ');

export function bytes(n) {
  const units = ['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB'];
  const power = Math.min(Math.floor(Math.log2(n || 1) / 10), units.length - 1);
  return `${(n / 1024 ** power).toFixed(power ? 1 : 0)} ${units[power]}`;
}

/** A version, or an RFC 3339 time, in Unix nanoseconds. */
export function nanosOf(text) {
  if (/^[0-9a-f]{16}$/i.test(text)) return BigInt('0x' + text);
  const [, minute, second, fraction = '', zone] = text.match(/^(.*):(\d\d)(?:[.,](\d+))?(Z|[+-].*)$/i);
  return BigInt(Date.parse(minute + zone) + second * 1000) * 1_000_000n + BigInt(fraction.padEnd(9, '0').slice(0, 9));
}

export const rfc3339 = (nanos) =>
  `${new Date(Number(nanos / 1_000_000n)).toISOString().slice(0, 20)}${String(nanos % 1_000_000_000n).padStart(9, '0')}Z`;

/** The time of a version, in full. Any less, given back as a time, would name a moment before the change. */
export const timeOf = (version) => rfc3339(nanosOf(version)).replace('T', ' ').slice(0, -1);

/** When a change took effect, by which an audit's bounds and order go. In a transaction, its version can be later. */
export const commitTime = ({ txn, version }) => txn?.slice(0, 16) ?? version;

export const fieldLabel = (name) => (name === '.' ? '(whole value)' : name);

const TIME = /^(\d{4}-\d\d)(-\d\d)?(?:[T ](\d\d:\d\d)(:\d\d(?:\.\d+)?)?)? ?(?:Z|UTC|([+-]\d\d:\d\d))?$/i;

/** Completes a month, a day or a time to RFC 3339. Anything else is left for the node to judge. */
export function instant(text) {
  const match = text?.trim().match(TIME);
  if (!match) return text?.trim() || undefined;
  const [, month, day = '-01', minute = '00:00', second = ':00', zone = 'Z'] = match;
  return `${month}${day}T${minute}${second}${zone}`;
}
