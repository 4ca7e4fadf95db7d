// One HTTP exchange with the node that served the page. None waits for ever: each has a time limit, and since
// some counts rightly take minutes, each also ends as soon as the node stops answering probes.

const PROBE_EVERY_MS = 2000;
const PROBE_LIMIT_MS = 6000;

/** A failed call. Its code is the API's, or "unreachable" if no node answered. */
export class ApiError extends Error {
  constructor(code, message, reply) {
    super(message);
    this.reply = reply;
    this.code = code;
  }
}

/** The probe in flight. All waiting calls share it, as a browser has only six connections to a host. */
let probe;

const nodeAnswers = () => (probe ??= fetch('/healthz', { cache: 'no-store', signal: AbortSignal.timeout(PROBE_LIMIT_MS) })
  .then(() => true, () => false).finally(() => (probe = undefined)));

/** Takes fetch's options and limitMs, and resolves to the response with its whole text. */
export async function exchange(path, { signal, limitMs, ...options }) {
  const began = Date.now();
  const impatience = new AbortController();
  const limit = setTimeout(() => impatience.abort(), limitMs);
  const watch = setInterval(async () => (await nodeAnswers()) || impatience.abort(), PROBE_EVERY_MS);
  try {
    // Without no-store, a browser makes a GET wait for an earlier one to the same address.
    const response = await fetch(path, { ...options, cache: 'no-store', signal: AbortSignal.any([impatience.signal, signal].filter(Boolean)) });
    return { response, text: (await response.text()).trim() };
  } catch {
    signal?.throwIfAborted();
    const how = impatience.signal.aborted ? ` in ${Math.round((Date.now() - began) / 1000)} s` : ': the connection failed';
    throw new ApiError('unreachable', `No answer from ${location.host}${how}`);
  } finally {
    clearTimeout(limit);
    clearInterval(watch);
  }
}
