// The nodes word their messages for programmers and for the command line. This puts them in the console's terms.

import { words } from './format.js';

/** Patterns, each with its replacement, in the order that they apply. */
const TERMS = [
  [/^(\/select)?\/from: /, 'From: '],
  [/^(\/select)?\/to: /, 'Before: '],
  [/^(\/[a-z_]+)*\/([a-z_]+)(\/\d+)?: /, '$2: '],
  [/^\w+ needs the role/, 'this needs the role'],
  [/^from is (later than|after) to$/, 'From is later than Before'],
  [/^the selector is empty.*/, 'fill in at least one field, to say which changes to undo'],
  [/^select by a filter, by changes or by rollback.*/, 'to undo a rollback, fill in only its ID'],
  [/^suspend_actor needs.*/, 'to suspend an actor, fill in Actor'],
  [/(say |give |add )?(all_time( \(--all-time\))?|--all-time)/g, 'tick “Go back through all time”'],
  [/ with --keys-column( NAME)?/g, ' in Key template, as {name}'],
  [/--keys-(template|column)/g, 'Key template'],
  [/write them all in one transaction.*/, 'settle it on its own page, or give the file to the command line'],
  [/set alone \(--alone\)/, 'tick “Settle only this record”'],
  [/, and give its as_of \(--as-of\)/, ''],
  [/reverts \(--reverts\)/, 'Reverts'],
  [/select it by its ID: --rollback/g, 'fill in only Rollback, with'],
  [/, or name its --encoding/g, ''],
  [/`recant actor resume`/g, 'Lift, on the Rollbacks page'],
  [/\ba (from|to) time\b/g, (_, name) => `a ${name === 'to' ? 'Before' : 'From'} time`],
  [/(an RFC 3339|a) time such as \S+Z/g, 'a time such as 2027-03-01 09:00'],
  [/\bselector\b/g, 'selection'],
  [/\bcontext deadline exceeded\b/g, 'no answer in time'],
  [/(?<![\w/.-])[a-z]+(_[a-z]+)+(?![\w/-])/g, words],
];

/** What a message quotes is someone's key or name, and stays exactly as it is. */
export const reword = (message) =>
  message.split(/("(?:[^"\\]|\\.)*")/).map((part, i) => (i % 2 ? part : TERMS.reduce((text, term) => text.replace(...term), part))).join('');

/** A rollback's warnings name actors without quotes, so only whole phrases are replaced. */
export const rewordWarning = (sentence) =>
  sentence.replace("the selector's from", 'the From time').replace('an earlier from', 'an earlier From').replace('the selector', 'the selection')
    .replace('their run or list them as changes', 'their run, or their actor, key and time')
    .replace('with from and to', 'with From and Before').replace('set split_large_units (--split-large-units)', 'plan again and tick “Split large units”');
