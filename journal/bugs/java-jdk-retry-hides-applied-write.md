# The JDK's own retry hid an applied write

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** With `jdk.httpclient.enableAllMethodRetry`, a write that was applied was reported as `unavailable`.
- **Cause:** The JDK repeats a request whose connection closed, and reports only the repeat.
- **Fix:** `Sender` notes whether the JDK has begun the request, and gives it the body only once. The first attempt at a fix did only the former. The older tests, run with that setting, then showed that a refusal of the repeat hid the write too.
- **Cost:** None.
- **Test:** `RetriesTest.aRepeatByTheJdkHidesNoAppliedWrite`. All of the Java tests run with that setting.
