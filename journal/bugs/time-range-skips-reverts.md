# An undo of everything since a time skipped reverts in silence

- **Found by:** a model tester.
- **How it showed:** write 100, let a job write 105, note the time, and undo the job. A rollback from that time exited with 0 and did nothing, so the record was not as it had been. On real data 38,227 records differed.
- **Cause:** no filter selected a revert. That suits a filter by actor or run, but one by time or key alone means "go back".
- **Fix:** `reverts` in a selector is `include` or `skip`. A filter with no actor, via or run is refused without it if a revert passes. The check uses the rollback's own cut, asks the index once for each rollback that overlaps the range, and fails if a shard cannot answer.
- **Options:** including by default would bring bad values back unasked. The probe for "only reverts" gives up after 10 s and reads the whole range, so it could not decide a refusal.
- **What we got wrong first:** treating such a filter exactly as the list of its changes. With a job and its rollback both in the range, the first rollback's status would say that its targets were back, and a repeat would call the key overtaken. Both now ask whether what the revert undid is wanted back.
- **Cost:** a call to every group for each overlapping rollback, when one is created. `include` needs format 3.
- **Test:** `TestGoingBackToATime` in internal/verify/spec, whose random histories also compare every record with its value at the chosen time; `reverts.txtar` in internal/tools/cli.
