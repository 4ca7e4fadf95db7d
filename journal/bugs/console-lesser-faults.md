# The console left out, or offered wrongly, several small things

- **Found by:** a model tester.

| Fault | Fix |
| --- | --- |
| At 1,100 px or less, a record's warning was below its whole timeline | The current value comes first there |
| IDs and values were cut at 1,024 and 1,280 px | Values and times wrap, and the menu moves to the top sooner |
| A resolved conflict did not say who settled it, how or why | An auditor sees the resolve's actor, reason and effect. History does not keep the action's name |
| A dry run that had been run was offered again | It links to the job, if that is among the newest 50 |
| A paused rollback offered resolves that it would refuse | They are disabled, with the reason |
| A cancelled job did not say what was left | It counts what its filter still has open |
| A hint asked for a list of changes, which the form lacks | It names the form's fields |
| Keys on several lines with commas were refused as a table | They were made keys if they differed only in their digits. That [was a mistake](console-takes-pasted-amounts-for-keys.md), and they are refused again |
| A token limited to prefixes landed on an error | Searches begin with its first prefix |

- **Test:** guidance_test.go in internal/api/console, for all but the hint.
