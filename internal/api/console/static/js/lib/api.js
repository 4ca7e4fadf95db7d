// Calls the public HTTP API of the node that served the page.

import { ApiError, exchange } from './exchange.js';
import { parseReply, stringify } from './json.js';
import { query, visitSignal } from './route.js';
import { token } from './session.js';

/** The causal token: the largest version seen, so that each page shows what the last one did. */
let after = '';

/** A node gives up on a request after ten minutes, and a count of a large history can take that long. */
const READ_LIMIT_MS = 600_000;
const CHANGE_LIMIT_MS = 30_000;

/** A node or a proxy refuses a long address with one of these, and not in the API's form. */
const TOO_LONG = [414, 431];

const notANode = ({ status }) => new ApiError('unreachable', `${location.host} answered with status ${status}, and not as a node does`);

/** Tells a node's reply from a gateway's, which says nothing of what the node did. */
function replyOf(response, text) {
  try {
    const reply = parseReply(text);
    if (response.ok ? response.headers.get('Content-Type') === 'application/json' : response.headers.has('Recant-After') && reply.error.code) return reply;
  } catch {
    // It is not in a node's form.
  }
  throw notANode(response);
}

async function call(method, path, { body, signal, headers, limitMs = READ_LIMIT_MS }) {
  const [sent, bearer] = [after, token()];
  const { response, text } = await exchange(path, {
    method, signal, limitMs, body: body && stringify(body),
    headers: { Authorization: `Bearer ${bearer}`, ...(sent && { 'Recant-After': sent }), ...headers },
  });
  if (method === 'GET' && TOO_LONG.includes(response.status)) {
    throw new ApiError('too_large', 'This filter is too long for an HTTP request. Choose one with fewer names, or use the command line.');
  }
  const reply = replyOf(response, text);
  const seen = response.headers.get('Recant-After');
  if (seen > after) after = seen;
  if (reply.gaps?.length > 0) dispatchEvent(new CustomEvent('gaps', { detail: reply.gaps }));
  if (response.ok) return reply;
  // Even a node's own token can be from the future, after a restore or once clocks that ran ahead are put right.
  if (sent && reply.error.code === 'invalid' && /^(the causal token|Recant-After)/.test(reply.error.message)) {
    after = '';
    return call(method, path, { body, signal, headers, limitMs });
  }
  if (reply.error.code === 'unauthenticated') {
    const stillHeld = bearer === token();
    if (stillHeld) dispatchEvent(new CustomEvent('refused', { detail: reply.error.message }));
    // Only a read has a signal. A change waits to be asked for again, as the next sign-in may be hours away.
    if (signal) {
      if (stillHeld) await nextSignIn(signal);
      return call(method, path, { body, signal, headers, limitMs });
    }
  }
  throw new ApiError(reply.error.code, reply.error.message, reply);
}

/** Resolves once the tab has another token, or the signal aborts. */
const nextSignIn = (signal) => signal.aborted || new Promise((resolve) => {
  addEventListener('signin', resolve, { once: true, signal });
  signal.addEventListener('abort', resolve);
});

/** Throws if the node refuses a token. */
export async function checkToken(jwt) {
  const { response, text } = await exchange('/v1/routes', { limitMs: CHANGE_LIMIT_MS, headers: { Authorization: `Bearer ${jwt}` } });
  const { error } = replyOf(response, text);
  if (error?.code === 'unauthenticated') throw new ApiError(error.code, error.message);
}

/** A read is abandoned when the user leaves the page, or when its own signal aborts. */
const reading = ({ signal, limitMs }) => ({ signal: AbortSignal.any([visitSignal(), signal].filter(Boolean)), limitMs });

export const get = (path, params = {}, options = {}) => call('GET', path + query(params), reading(options));

/** A POST that changes nothing. */
export const ask = (path, body, options = {}) => call('POST', path, { body, ...reading(options) });

/** A browser may repeat a request unasked, so even a node's "not applied" speaks only for the last attempt. */
const UNSETTLED = ['unreachable', 'outcome_unknown', 'unavailable', 'overloaded'];

/** A node ends a refusal so if it has remembered that every attempt with the key is refused. */
const REFUSED_FOR_GOOD = /use a new key to ask again\)?$/;

/**
 * Returns send(method, path, body) for one thing that the user wants done. It is the only way to change anything.
 * Its attempts share an idempotency key for as long as one of them may have been applied, and their errors then
 * have inDoubt. The key does not depend on the body, so a retry with another reason is still a retry.
 */
export function sender() {
  let key;
  let inDoubt = false;
  return async (method, path, body) => {
    key ??= crypto.getRandomValues(new BigUint64Array(2)).join('-');
    try {
      const reply = await call(method, path, { body, headers: { 'Idempotency-Key': key }, limitMs: CHANGE_LIMIT_MS });
      inDoubt = false;
      return reply;
    } catch (error) {
      error.inDoubt = inDoubt = !REFUSED_FOR_GOOD.test(error.message) && (inDoubt || UNSETTLED.includes(error.code));
      throw error;
    } finally {
      if (!inDoubt) key = undefined;
    }
  };
}

/** The node's Prometheus text. */
export async function metrics(options) {
  const { response, text } = await exchange('/metrics', reading(options));
  if (!response.ok) throw notANode(response);
  return text;
}

/** A recent version, for a token that may read only with as_of. */
export async function now() {
  await get('/v1/routes');
  return after;
}

/** A tag for paths, which encodes what is put in: path`/v1/rollbacks/${id}`. */
export const path = (parts, ...values) => String.raw(parts, ...values.map(encodeURIComponent));

/** As `path`, for one that ends in a key or an actor. Its slashes stay if a browser would not tidy them, as some proxies refuse an encoded one. */
export function pathToName(parts, ...values) {
  const segments = values.pop().split('/');
  const tidy = !segments.some((segment) => ['', '.', '..'].includes(segment));
  return path(parts, ...values, '') + segments.map(encodeURIComponent).join(tidy ? '/' : '%2F');
}

/** Lists a rollback's `conflicts`, or their `groups`. The filter goes in the body, as a group's names may be too long for an address. */
export function askConflicts(id, what, filter, more, options) {
  const given = Object.entries(filter).filter(([, value]) => value !== '' && value !== undefined)
    .map(([name, value]) => [name, name === 'mergeable' ? { true: true, false: false }[value] ?? value : value]);
  return ask(path`/v1/rollbacks/${id}/${what}`, { filter: Object.fromEntries(given), ...more }, options);
}
