# A lost node that was asked for routes kept the Go client at another for three seconds

- **Found by:** `TestALostZoneFailsNoSaveAndDelaysNoneForLong`. It failed 3 of 104 runs under the race detector, and none of 900 without it.
- **How it showed:** Two nodes went silent together. Every save for the groups of one of them waited until 2.8 to 3.3 s after the loss, though they had new leaders after 0.3.
- **Cause:** The client hears that a node is silent from the routes that others give, and it fetched those one at a time. A fetch from a lost node held up the rest until it timed out. That takes 750 ms, and longer after a slow probe, such as of a node that has just returned.
- **Wrong guesses:** The sign-in policy going stale, and the links' own limit of three seconds.
- **Fix:** The next fetch begins once one is 50 ms late. Each node is asked once at a time.
- **Test:** `TestALostNodeThatIsAskedForRoutesHoldsUpNoNewsOfAnother`, in the client. Its save took 803 ms before. The simulation then passed 192 runs of 192 under the race detector.
