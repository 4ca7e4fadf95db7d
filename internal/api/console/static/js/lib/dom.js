// Builds elements. A string only ever becomes a text node or an attribute's value.

// Characters that print as nothing or reorder their neighbours could disguise one name as another.
const UNSEEN = /[\p{Cc}\p{Bidi_Control}\u200b\u2028\u2029\ufeff]/gu;

export const visible = (text) => text.replace(UNSEEN, (c) => '\\u' + c.charCodeAt(0).toString(16).padStart(4, '0'));

const isGiven = (value) => value !== undefined && value !== null && value !== false;

const nodes = (children) =>
  children.flat(Infinity).filter(isGiven).map((child) => (child instanceof Node ? child : visible(String(child))));

/**
 * h('a.quiet', {href, onclick}, 'text', child) makes an element. The attributes are optional.
 * Children that are null, undefined or false are left out, and lists are flattened.
 */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split('.');
  const element = document.createElement(tag);
  element.classList.add(...classes);
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (!isGiven(value)) continue;
    if (name.startsWith('on')) element.addEventListener(name.slice(2), value);
    else if (name.startsWith('--')) element.style.setProperty(name, value);
    else element.setAttribute(name, value === true ? '' : value);
  }
  element.append(...nodes(children));
  return element;
}

/** Replaces an element's children. Focus inside it moves to the new element with the same data-id, if any. */
export function fill(element, ...children) {
  const focused = element.contains(document.activeElement) && document.activeElement.dataset.id;
  element.replaceChildren(...nodes(children));
  if (focused) element.querySelector(`[data-id="${CSS.escape(focused)}"]`)?.focus({ preventScroll: true });
  return element;
}
