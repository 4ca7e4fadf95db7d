# The console's answers: lists, lost replies and hung nodes

Working as a new user showed that the console could not ask about a list of policies, and misreported in several small ways. Each case
became a browser test, which was run against the release's code to see it fail.

## Who reads a list of keys

| Option | Verdict |
| --- | --- |
| A parser in JavaScript | Not built. `intake` knows separators, headers, UTF-16, escapes and mangled IDs. A second copy would drift, and one list would mean two sets of keys |
| A route beside the console's files | Not built: those need no token, and this parses megabytes |
| `POST /v1/key-lists`, which calls `intake.Keys` | Chosen. The browser sends the file's bytes, and decodes them only to show them |

The console adds one rule: a single typed line is split at its commas. The address holds the resulting keys, so a search can be sent to
someone. Past 16,000 characters the tab keeps the list, and an address whose list is missing fails, since dropping it would widen the search.
Writing CSV is still done twice, and one file of examples holds both writers to the same rule.

## The screen's moment

An audit whose `to` is one nanosecond past the screen's `as_of` has the same cut, so no new field was needed, and the manifest's cut is the
screen's. Under load with a node killed, an export held just the 5,878 acknowledged changes up to that moment, of 8,320.

## Idempotency keys

The release made a key for each request body, and only for creations. A retry with a reworded reason then had a new key, and met its own
first attempt as a version mismatch. Now a key belongs to what the user wants done, and lasts while an attempt is in doubt. `unavailable` counts
as doubt, because Chromium repeats a request on a broken connection by itself: the test's relay saw three or four requests for two presses.

## Time limits

One limit does not fit: a count of a million conflicts rightly takes over 30 s, and a Cluster page that is green for 30 s is wrong. So polls have short limits, and a long
call ends when `/healthz` stops answering. Staleness is shown from the figures' age, apart from any request, so it also covers a tab that slept.

## The warning for a token that is not a reader

Such a token reads with `as_of`, which has no mark. Letting auditors make plain reads would change the documented roles. The page asks the
conflict list of each rollback that may have open conflicts instead, which costs a call for each.

## A timeline from its newest change

Audits run only forwards. The page follows `prev` from the newest version, over a span of time that doubles, so the nodes need no reverse merge.

## Wrong guesses

- Striking out a removed value made short ones unreadable in the screenshots. Words say it now.
- Export became asynchronous once it read the list first, and a second press then opened a second dialog.
