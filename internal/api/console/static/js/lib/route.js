// A page's whole state is in the fragment, as #/page?name=value, so that it can be bookmarked and shared.

let visit = new AbortController();

/** Encodes parameters, leaving out the empty ones. A list repeats its name. */
export function query(params) {
  const pairs = Object.entries(params).flatMap(([name, value]) => [value].flat().map((item) => [name, item]));
  const text = new URLSearchParams(pairs.filter(([, value]) => value)).toString();
  return text && '?' + text;
}

export const href = (page, params = {}) => `#/${page}${query(params)}`;

/** The open page, with its parameters as an object and, for the names that repeat, as URLSearchParams. */
export function current() {
  const [, page = '', search] = location.hash.match(/^#\/([^?]*)\??(.*)$/) ?? [];
  const all = new URLSearchParams(search);
  return { page, params: Object.fromEntries(all), all };
}

/** Opens a page, afresh if it is the one that is open. */
export function go(page, params) {
  history.pushState(null, '', href(page, params));
  dispatchEvent(new HashChangeEvent('hashchange'));
}

/** Aborts when the user leaves the page that is open now. */
export const visitSignal = () => visit.signal;

export function endVisit() {
  visit.abort();
  visit = new AbortController();
}
