// Holds the token for this tab. The claims only decide which controls to offer; the nodes enforce them.

const STORED = 'recant.token';

export const token = () => sessionStorage.getItem(STORED);

/** The token's sub, roles, prefixes and exp, or undefined if it is not a JWT. */
export function claims(jwt = token()) {
  try {
    const bytes = atob(jwt.match(/^[\w-]+\.([\w-]+)\.[\w-]+$/)[1].replaceAll('-', '+').replaceAll('_', '/'));
    return JSON.parse(new TextDecoder().decode(Uint8Array.from(bytes, (c) => c.charCodeAt(0))));
  } catch {
    return undefined;
  }
}

/** Only the nodes know what roles an identity provider's token maps to, so it is offered everything. */
export const fromProvider = () => claims()?.iss !== undefined;

export const hasRole = (...anyOf) => fromProvider() || anyOf.some((role) => claims()?.roles?.includes(role));

/** Why the token may not use a control that needs this role, if it may not. */
export const whyNot = (role) => !hasRole(role) && `Needs a token with the ${role} role`;

/** The same, for what an operator does to every key. */
export const whyNotOperator = () => whyNot('operator') || (!fromProvider() && claims()?.prefixes && 'Needs a token that is not limited to key prefixes');

/** If the token may see only some of the keys under a prefix, the prefixes of those, none of which holds another. */
export function prefixesWithin(wanted = '') {
  const all = [...new Set(fromProvider() ? [] : claims()?.prefixes)].sort();
  const within = all.filter((prefix) => prefix.startsWith(wanted) && !all.some((other) => other !== prefix && prefix.startsWith(other)));
  return within.length > 0 && within[0] !== wanted ? within : undefined;
}

const inAnyOrder = (claim) => JSON.stringify([claim].flat().sort());

/** Whether a token says the same as the tab's own, in each of these claims. */
export const agreesIn = (jwt, ...names) => names.every((name) => inAnyOrder(claims(jwt)?.[name]) === inAnyOrder(claims()?.[name]));

export function signIn(jwt) {
  sessionStorage.setItem(STORED, jwt);
  dispatchEvent(new Event('signin'));
}

/** Forgets the token and all else that the tab keeps. */
export function signOut() {
  sessionStorage.clear();
  dispatchEvent(new Event('signout'));
}
