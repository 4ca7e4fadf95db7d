# Rules lacked some of CEL's forms

- **Found by:** A tester (a model).
- **How it shows:** `after.closed >= before.closed` was accepted, and then refused every change.
- **Cause:** The table of functions had no order for bools, and a field's type is not known when a rule is set.
- **Fix:** It has that, `int` of a timestamp, `timestamp` of a number, the conversions to a value's own type, `type` of anything, `in` a map for any value, and numbers such as `"+3"` and `".5"`.
- **Cost:** A rule that 0.5.0 cannot compile [waits for the finalize](new-rule-form-suspends-after-going-back.md).
- **Left:** CEL's conformance cases were not run.
- **Tests:** `rule.TestWhatRulesCanSay`.
