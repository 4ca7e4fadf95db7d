// Reads JSON without changing it. JSON.parse rounds numbers and moves names such as "2" to the
// front of an object, so a record's value stays as the text that the node sent.

/** The members of a reply that hold a record's value, a part of one, an intent's arguments, or a signed document. */
const DOCUMENTS = new Set(['value', 'before', 'after', 'bad', 'current', 'merged', 'args', 'manifest']);

/** Doc is valid, compact JSON text. An absent value is undefined, never a Doc. */
export class Doc {
  constructor(text) {
    this.text = text;
  }

  /** An object's members in their order, or undefined for any other value. */
  members() {
    if (this.text[0] !== '{') return undefined;
    return new Map(items(this.text).map(splitMember).map(([name, text]) => [name, new Doc(text)]));
  }

  /** Text that two documents share if they have the same value, however their numbers, strings and members are written. */
  canonical() {
    const { text } = this;
    if (text[0] === '{') return `{${[...this.members()].map(([name, doc]) => `${JSON.stringify(name)}:${doc.canonical()}`).sort()}}`;
    if (text[0] === '[') return `[${items(text).map((item) => new Doc(item).canonical())}]`;
    if (text[0] === '"') return JSON.stringify(JSON.parse(text));
    const [, sign, whole, fraction = '', exponent = 0] = text.match(/^(-?)(\d+)(?:\.(\d+))?(?:[eE]([+-]?\d+))?$/) ?? [];
    if (whole === undefined) return text;
    const digits = whole + fraction;
    const first = digits.search(/[1-9]/);
    let end = digits.length;
    while (digits[end - 1] === '0') end--;
    return first < 0 ? '0' : `${sign}0.${digits.slice(first, end)}e${BigInt(exponent) + BigInt(whole.length - first)}`;
  }

  /** The text, indented, as a list of lines. */
  lines() {
    const { text } = this;
    const lines = [];
    let line = '';
    let depth = 0;
    const breakLine = () => {
      lines.push(line);
      line = '  '.repeat(depth);
    };
    for (let i = 0; i < text.length; ) {
      const empty = text.startsWith('{}', i) || text.startsWith('[]', i);
      const end = text[i] === '"' ? stringEnd(text, i) : i + (empty ? 2 : 1);
      const token = text.slice(i, end);
      i = end;
      if (token === '}' || token === ']') {
        depth--;
        breakLine();
      }
      line += token === ':' ? ': ' : token;
      if (token === '{' || token === '[') depth++;
      if (token === '{' || token === '[' || token === ',') breakLine();
    }
    return [...lines, line];
  }
}

/** Compares by value, as the nodes compare fields. Either may be absent. */
export const sameValue = (a, b) => a?.text === b?.text || a?.canonical() === b?.canonical();

function stringEnd(text, start) {
  let i = start + 1;
  while (i < text.length && text[i] !== '"') i += text[i] === '\\' ? 2 : 1;
  return i + 1;
}

/** Splits an object or an array at its own commas. */
function items(text) {
  const found = [];
  let start = 1;
  let depth = 0;
  for (let i = 1; i < text.length - 1; i++) {
    const c = text[i];
    if (c === '"') i = stringEnd(text, i) - 1;
    else if (c === '{' || c === '[') depth++;
    else if (c === '}' || c === ']') depth--;
    else if (c === ',' && depth === 0) {
      found.push(text.slice(start, i));
      start = i + 1;
    }
  }
  if (text.length > 2) found.push(text.slice(start, -1));
  return found;
}

function splitMember(member) {
  const end = stringEnd(member, 0);
  return [JSON.parse(member.slice(0, end)), member.slice(end + 1)];
}

/** Turns a compact reply into plain objects, with a Doc wherever it holds a record's value. */
export function parseReply(text) {
  if (text[0] === '[') return items(text).map(parseReply);
  if (text[0] !== '{') return JSON.parse(text);
  const members = items(text).map(splitMember);
  return Object.fromEntries(members.map(([name, value]) => {
    if (name === 'scans') return [name, items(value).map(parseScan)];
    return [name, DOCUMENTS.has(name) ? new Doc(value) : parseReply(value)];
  }));
}

/** A scan's `after` is a key, and a lookup's values stay as they are written. */
const parseScan = (text) =>
  Object.fromEntries(items(text).map(splitMember).map(([name, value]) => [name, ['equals', 'from', 'to'].includes(name) ? value : JSON.parse(value)]));

/** The inverse of parseReply. Members that are undefined are left out. */
export function stringify(value) {
  if (value instanceof Doc) return value.text;
  if (Array.isArray(value)) return `[${value.map(stringify)}]`;
  if (value?.constructor !== Object) return JSON.stringify(value);
  const members = Object.entries(value).filter(([, member]) => member !== undefined);
  return `{${members.map(([name, member]) => `${JSON.stringify(name)}:${stringify(member)}`)}}`;
}

/** Makes a Doc of what a person typed. It throws unless that is one JSON value. */
export function typedDoc(text) {
  try {
    JSON.parse(text);
  } catch (error) {
    throw new Error(`The value is not valid JSON. ${error.message}`);
  }
  return new Doc(text.replace(/("[^"\\]*(?:\\.[^"\\]*)*")|\s+/g, '$1'));
}

const MOST_VALUE_BYTES = 1 << 20;
const MOST_DEPTH = 100;

/** Throws if a node would refuse a Doc as a record's value. Those are stricter than JSON.parse. */
export function checkValue({ text }) {
  const size = new TextEncoder().encode(text).length;
  if (size > MOST_VALUE_BYTES) throw new Error(`The value is ${size} bytes, and the limit is ${MOST_VALUE_BYTES}.`);
  const names = []; // of each object or array that is open
  for (let i = 0; i < text.length; i++) {
    if ('{['.includes(text[i]) && names.push(new Set()) > MOST_DEPTH) throw new Error(`The value is nested more than ${MOST_DEPTH} levels deep.`);
    if ('}]'.includes(text[i])) names.pop();
    if (text[i] !== '"') continue;
    const end = stringEnd(text, i);
    const string = JSON.parse(text.slice(i, end));
    if (!string.isWellFormed()) throw new Error('A string has half of a surrogate pair.');
    if (text[end] === ':') addOnce(names.at(-1), string);
    i = end - 1;
  }
}

function addOnce(names, name) {
  if (names.has(name)) throw new Error(`The name ${JSON.stringify(name)} is given twice.`);
  return names.add(name);
}

/** Like a Doc's members(), which would keep only the last of two with one name. This throws instead. */
export function distinctMembers(doc) {
  if (doc.text[0] === '{') items(doc.text).reduce((names, member) => addOnce(names, splitMember(member)[0]), new Set());
  return doc.members();
}

/**
 * Lines up several versions of a record, leaf by leaf. Each row has a leaf's name, as the API writes it, and that leaf
 * in each version. Arrays are leaves, as they are for a merge.
 */
export function align(docs, parts = []) {
  const objects = docs.map((doc) => (doc ? doc.members() : new Map()));
  const names = new Set(objects.flatMap((members) => [...(members?.keys() ?? [])]));
  const emptyOrAbsent = docs.includes(undefined) && docs.some((doc) => doc?.text === '{}');
  if (objects.includes(undefined) || names.size === 0 || emptyOrAbsent) return [{ path: parts.join('.') || '.', cells: docs }];
  return [...names].flatMap((name) =>
    align(objects.map((members) => members.get(name)), [...parts, /^[^."]+$/.test(name) ? name : JSON.stringify(name)]));
}
