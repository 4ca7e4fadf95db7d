// The filter that an audit and a rollback's selector share.

import { instant } from './format.js';

const FILTER_FIELDS = ['actor', 'via', 'run', 'key', 'prefix', 'rollback', 'from', 'to'];

/** The parameters of a page that belong to its filter. */
export const filterParams = (params) => Object.fromEntries(FILTER_FIELDS.map((name) => [name, params[name]]));

/** A page's parameters as the API takes them. It refuses empty names, so those are left out. */
export function filterBody({ actor, via, run, key, prefix, rollback, from, to }) {
  const given = (text) => text || undefined;
  return {
    actor: given(actor?.trim()), via: given(via?.trim()), run: given(run), rollback: given(rollback?.trim()),
    keys: key ? [key] : undefined, prefix: given(prefix), from: instant(from), to: instant(to),
  };
}
