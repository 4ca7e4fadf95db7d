# After a GET, a small body had 10 seconds in place of a minute

- **Found:** a model tester sent a `PUT`'s body 14 s after its headers on a kept connection, which was closed with no reply.
- **Cause:** `quickhttp` gave any partial request the time for headers.
- **Fix:** a request whose body is more than a second behind its headers goes back to net/http, where the usual limit applies.
- **Cost:** none.
- **Test:** `TestASlowBodyGetsTheTimeThatNetHTTPGivesIt` in internal/base/quickhttp.
