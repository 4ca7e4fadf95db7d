// Calls the public HTTP API of the node that served the page.

import { parseReply, stringify } from './json.js';
import { query, visitSignal } from './route.js';
import { signOut, token } from './session.js';

/** The causal token: the largest version seen, so that each page shows what the last one did. */
let after = '';

/** A failed call. Its code is the API's, or "unreachable" if no node answered. */
class ApiError extends Error {
  constructor(code, message, reply) {
    super(message);
    this.reply = reply;
    this.code = code;
  }
}

async function exchange(path, options) {
  try {
    const response = await fetch(path, options);
    return { response, text: (await response.text()).trim() };
  } catch (error) {
    options.signal?.throwIfAborted();
    throw new ApiError('unreachable', `No answer from ${location.host} (${error.message})`);
  }
}

async function call(method, path, { body, signal, headers }) {
  const { response, text } = await exchange(path, {
    method, signal, body: body && stringify(body),
    headers: { Authorization: `Bearer ${token()}`, ...(after && { 'Recant-After': after }), ...headers },
  });
  if (response.headers.get('Content-Type') !== 'application/json') {
    throw new ApiError('unreachable', `${location.host} answered with status ${response.status}, and not as a node does`);
  }
  const seen = response.headers.get('Recant-After');
  if (seen > after) after = seen;
  const reply = parseReply(text);
  if (response.ok) return reply;
  if (reply.error.code === 'unauthenticated') signOut(reply.error.message);
  throw new ApiError(reply.error.code, reply.error.message, reply);
}

/** A GET. Like ask, it is abandoned when the user leaves the page. */
export const get = (path, params = {}) => call('GET', path + query(params), { signal: visitSignal() });

/** A POST that changes nothing. */
export const ask = (path, body, signal = visitSignal()) => call('POST', path, { body, signal });

/** A request that changes something. */
export const send = (method, path, body) => call(method, path, { body });

/** Returns a function that posts to path, and creates nothing twice if it is given the same body again. */
export function creator(path) {
  const keys = new Map();
  return (body) => {
    const text = stringify(body);
    if (!keys.has(text)) keys.set(text, crypto.getRandomValues(new BigUint64Array(2)).join('-'));
    return call('POST', path, { body, headers: { 'Idempotency-Key': keys.get(text) } });
  };
}

/** The node's Prometheus text. */
export const metrics = async () => (await exchange('/metrics', { signal: visitSignal() })).text;

/** A recent version, for a token that may read only with as_of. */
export async function now() {
  await get('/v1/routes');
  return after;
}

/** A tag for paths, which encodes what is put in: path`/v1/rollbacks/${id}`. */
export const path = (parts, ...values) => String.raw(parts, ...values.map(encodeURIComponent));
