# A rule in a new form suspended good writers on older nodes

- **Found by:** A tester (a model).
- **How it shows:** It was set before the finalize. Once 0.5.0 was put back, every change broke it. No release had this.
- **Cause:** The new forms had no feature, and a rule that does not compile is breached by every change.
- **Fix:** Until the finalize, setting or trying a rule that 0.5.0 cannot compile is `invalid`.
- **Cost:** None.
- **Left:** A rule that both compile, such as `after.a >= before.a`, still fails on bools under 0.5.0.
- **Tests:** `rule.TestARuleSaysIfTheLastReleaseCannotCompileIt`.
