# The web console

## No framework, and no markup from strings

The console shows text that anybody with a writer's token chose, to people who hold operator tokens. I wanted "text stays
text" to be enforced, and not to depend on escaping each place correctly. So every element comes from one function, `h`, that only
makes text nodes, and the policy requires Trusted Types while allowing no policy. The browser tests fail on any blocked call.

Server-side templates would have needed cookies, protection against forged requests, and a second path to the data. A framework would
have needed a build step or a vendored file. I only reasoned about both. What is served is about 115 KB, unminified.

## Values stay as text

`JSON.parse` turns `12345678901234567890123` into a float and `1.10` into `1.1`, and moves a member named `"2"` to the front. For an
auditor that is a wrong answer, and `set` would write it back. A reviver that sees the source text fixes numbers but not order.
So replies are split by a small scanner, and members with a document's name (`value`, `before` and so on) stay as text. The price
is that list of names in `json.js`: a new reply field that holds a value must be added to it.

## Bulk work starts from a review, not from a group's row

I first meant to put "resolve" on each group's row. But a filter cannot say "has no later fields", or "this prefix but none below
it", so a group's filter can match more than the group. The button is therefore on the review page, which counts what the filter
really matches and shows examples. That count's `as_of` goes to the dry run, and from there to the job.

## What real data changed

My own test data had short numbers and four tidy groups. The drill's data showed three mistakes:

- Grouping by later fields, my default, cut 3,225 conflicts into groups of 85 or fewer. Grouping by kind and merge gives three, and each can be split.
- Differences between long strings wrapped into a wall of text. Each is now one line, which starts just before the difference.
- The actions fell below the fold. They now stick to the bottom of the window.

From screenshots: old in red and new in green painted the bad value green, so red now means only "the bad change wrote this". A
finished plan showed a grid of green shards and rows marked "reverted", and looked like a finished rollback.

## A million conflicts

The benchmark found two more. Pause took 5.3 s to show, because the page asked for the status again, and a paused rollback's status
waits up to 5 s for the trace. Drawing the pause's own reply took 0.6 s. And a paused rollback showed 927,400 derived keys where the
end had none, since undecided keys count as derived; the page now withholds that figure until the end.

Paging is flat, at 0.12 to 0.17 s. Counting is not: 21 s and 36 s to group, and opening a group took 0.7 s in one run and 23 s in the other.
Both came just after a node had restarted, on an overloaded machine. My guess is that the nodes' caches of conflicts go cold when
leadership moves. I did not confirm it.

## Testing by keyboard

The tests reach each control by pressing Tab, so "works from the keyboard" is checked on every flow. `chromedp.KeyEvent` sends a key's
text as a separate event, which `preventDefault` does not stop, so the shortcut `/` typed a slash into the field that it focused. The
harness now sends keys as a keyboard does. The tests then found a real fault: after a search the focus stayed in the field, and `]` was typed there.
