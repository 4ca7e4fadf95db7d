# After clocks were put right in a restart, running clients failed for as long as the clocks had been ahead

- **Found by:** A model tester, on a build between releases. It came from the fix of `cursors-invalid-after-clocks-mended`.
- **How it showed:** All clocks were an hour ahead, and all nodes restarted with the right time. Clients that had just been busy got `unavailable` for every call.
- **Cause:** A reply's token is not stored, and was a little above the newest stored version. Versions that ran ahead gained only nanoseconds, so the token was neither reached nor far enough ahead to be refused. The console never dropped a refused token at all.
- **Fix:** Versions that run ahead move at a sixteenth of the pace of time, whatever callers send. The console drops a refused token and asks again.
- **Cost:** Such a client waits up to 4 s. A lead lasts a fifteenth longer.
- **Test:** `TestVersionsThatRunAheadReachATokenThatNoNodeRemembers` in `internal/base/hlc`, and `TestACausalTokenFromTheFutureIsDropped` in the console.
