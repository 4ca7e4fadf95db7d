# What release 0.1.0 admitted

The journal and the manual of release 0.1.0 admitted 43 limits. This page says what became of each.
*Refuted* means that it is no bug, for the reason given. *Open* ones are among the [known issues](../README.md#known-issues), with a test that is expected to fail.
*Unsettled* ones have no such test, as they do not repeat or are limits of the tests themselves.

| | Limit | State | Page, or reason | Test |
| --- | --- | --- | --- | --- |
| 1 | A reboot and a replaced disk leave a group with no leader | Fixed, and undone as unsafe | [lost-floor-stops-sound-majority](bugs/lost-floor-stops-sound-majority.md) | `TestAFloorThatNoDiskHoldsWaitsForAVouch` |
| 2 | A jump of the time ends idempotency keys early | Fixed | [time-jump-applies-write-twice](bugs/time-jump-applies-write-twice.md) | `TestNoJumpOfTheTimeShortensTheLifeOfAKey` |
| 3 | One side of a partition accepts a revoked token | Fixed | [split-accepts-revoked-token](bugs/split-accepts-revoked-token.md) | `TestTheFarSideOfASplitServesNoRevokedToken` |
| 4 | A join token cannot be revoked | Fixed | [join-token-outlives-its-issuer](bugs/join-token-outlives-its-issuer.md) | `TestARevokedJoinTokenAdmitsNoNode` |
| 5 | Old folders found a group a second time | Open in part | [removed-nodes-found-shards-again](bugs/removed-nodes-found-shards-again.md) is fixed; [old-folders-cut-off-serve](bugs/old-folders-cut-off-serve.md) is left | `TestOldFoldersThatAreCutOffServeNothing` |
| 6 | `verify` misses wrong heads and rows | Fixed | [wrong-index-passes-verify](bugs/wrong-index-passes-verify.md), [verify-passes-wrong-rows](bugs/verify-passes-wrong-rows.md) | `TestRowsThatDisagreeWithHistoryAreDamage` |
| 7 | A diverged replica goes on answering | Fixed | [disputed-replica-serves-altered-history](bugs/disputed-replica-serves-altered-history.md). Files that are altered under a running node still wait for the scrub or `verify` | `TestNoForgedValueIsServedWhileTheThirdNodeIsDown` |
| 8 | A backup's rows are not signed | Fixed | [forged-rows-pass-signed-restore](bugs/forged-rows-pass-signed-restore.md) | `TestForgedRowsAreRefused` |
| 9 | A lost control group cannot be founded again | Fixed | [lost-control-group-stays-lost](bugs/lost-control-group-stays-lost.md) | `TestAShardIsRepairedAfterTheControlGroupIsLost` |
| 10 | A shard cannot be revived from its last replica | Open in part | [lost-majority-needs-whole-restore](bugs/lost-majority-needs-whole-restore.md) is fixed; [revived-shard-leaves-dependents](bugs/revived-shard-leaves-dependents.md) is left | `TestAShardIsRevivedFromItsLastReplica` |
| 11 | A long audit can starve | Fixed | [last-reserves-get-nothing](bugs/last-reserves-get-nothing.md). The run on a machine with half its CPU was not repeated | `TestNoClassStarvesWhenTheReservesCannotAllBeMet` |
| 12 | Callers' limits ignore the node's memory | Fixed | They follow the heap's limit, and [reads reserve memory](memory-limits.md) | `TestASmallHeapStillTakesTheLargestCalls` |
| 13 | An HTTP library's own repeat hides an applied write | Fixed where possible | [library-resend-hides-applied-write](bugs/library-resend-hides-applied-write.md) is fixed; [repeat-meets-lasting-refusal](bugs/repeat-meets-lasting-refusal.md) is a limit of writes with no key | `TestANodeCanRefuseHTTPWritesWithNoKey` |
| 14 | Reads lack `open_conflicts` after a day, a cancel or a failover | Fixed | [late-taint-never-marked](bugs/late-taint-never-marked.md), [marks-missing-under-new-leader](bugs/marks-missing-under-new-leader.md) | `TestWritesOnABadValueAreMarkedDaysLater` |
| 15 | The key that signs evidence cannot be replaced | Fixed | [old-folder-signs-evidence](bugs/old-folder-signs-evidence.md) | `TestARemovedNodesFolderCannotSignEvidence` |
| 16 | A move by restore loses late writes and revocations | Fixed | [regroup-loses-late-writes](bugs/regroup-loses-late-writes.md), [restore-undoes-later-revocations](bugs/restore-undoes-later-revocations.md) | `TestAPlannedMoveLosesNoAcknowledgedWrite` |
| 17 | A node that starts beside a wrong clock calls good tokens `invalid` | Fixed | [node-in-doubt-calls-token-invalid](bugs/node-in-doubt-calls-token-invalid.md). Its time can still be off by a round trip, which is as well as it can be measured | `TestANodeInDoubtCallsNoTokenInvalidThatAPeerMayHaveIssued` |
| 18 | An edit starves behind other clients' | Fixed | [slow-edit-starved-despite-turns](bugs/slow-edit-starved-despite-turns.md) | `TestAQuickEditorDoesNotStarveASlowOneThatScans` |
| 19 | Nodes that are short of CPU keep losing leaders | Fixed | [leaders-go-round-on-starved-nodes](bugs/leaders-go-round-on-starved-nodes.md), [slow-nodes-serve-nothing](bugs/slow-nodes-serve-nothing.md) | `TestASlowClusterServesAndElects` |
| 20 | A large request is taken for silence | Fixed | [large-request-taken-for-silence](bugs/large-request-taken-for-silence.md) | `TestALongRequestOnASlowLinkIsNotTakenForSilence` |
| 21 | A vouch can go unrecorded | Fixed | [vouch-acts-unrecorded](bugs/vouch-acts-unrecorded.md) | `TestAVouchIsRecordedThoughItsNodeRestartsFirst` |
| 22 | Revocations and suspensions do not reach far enough | Fixed in part; the rest refuted | [issued-tokens-outlive-their-issuer](bugs/issued-tokens-outlive-their-issuer.md). A revocation is a write, so it is refused without its shard. A suspension promises only to stop writes, and `second_operator` only to catch mistakes | `TestWhatARevokedOperatorHandedOutEnds` |
| 23 | A provider's user can be taken for `admin` | Fixed | [provider-subject-acts-as-cluster-subject](bugs/provider-subject-acts-as-cluster-subject.md) | `TestAProvidersUserIsNotTakenForTheClustersOwn` |
| 24 | A group is long on two replicas | Fixed in part; the rest refuted | A replica [votes before its history has come](healing.md). One of three that reboots beside a dead one must wait, as it [cannot be told from an old disk](old-disks.md) | `TestAHealingReplicaVotesAndOthersAnswerForItsHistory` |
| 25 | A failed write of Pebble's manifest panics | Fixed | [manifest-sync-error-panics](bugs/manifest-sync-error-panics.md) | `TestAFailedSyncOfTheManifestEndsTheProcessWithOneLine` |
| 26 | A stop or a reboot shows callers errors | Fixed in part; the rest refuted | [slow-caller-spoils-clean-stop](bugs/slow-caller-spoils-clean-stop.md), and a mere reboot forces no election. A replica that has lost entries must force one, as its leader still counts them | `TestARebootedFollowerCausesNoElection` |
| 27 | Rollbacks' memory and rows grow without bound | Fixed in part; the rest refuted | [marks-have-no-bound](bugs/marks-have-no-bound.md), [old-rollbacks-starve-a-new-undo](bugs/old-rollbacks-starve-a-new-undo.md). Outcomes and backups are kept on purpose, as history is | `TestMarksTakeBoundedMemory` |
| 28 | A trace reads all history, on one core | Fixed in part; the rest refuted | It [searches](search-for-taint.md), and [each group traces its own keys](groups-trace.md). A list that lacked a shard would not be exact | `TestSearchReadsNoUnrelatedChange` |
| 29 | Auditors' pages queue without bound | Fixed | [audits-pile-up-and-starve-the-node](bugs/audits-pile-up-and-starve-the-node.md) and [pages-in-overload-all-run-late](bugs/pages-in-overload-all-run-late.md). A small cache now has no filters | `TestAnAuditorWhoAsksTooMuchStillGetsPages` |
| 30 | Nodes of a very large cluster cannot reach each other | Fixed | [redials-swamp-a-core](bugs/redials-swamp-a-core.md), in a model. No run at that size was made | `TestOneCoreReachesALargeClusterAgainAfterACut` |
| 31 | An import guesses types early, and revives deleted records | Fixed | [import-late-code-splits-column](bugs/import-late-code-splits-column.md), [import-rerun-revives-deleted](bugs/import-rerun-revives-deleted.md) | `TestARerunLeavesDeletedRecordsDeleted` |
| 32 | The console resolves a group with its neighbours | Fixed | [group-is-resolved-with-neighbours](bugs/group-is-resolved-with-neighbours.md) | `TestBulkTakesOnlyTheGroupThatWasReviewed` |
| 33 | A killed restore starts afresh; two clusters share a place | Fixed | [restore-killed-among-rows-starts-afresh](bugs/restore-killed-among-rows-starts-afresh.md), [two-first-backups-share-a-place](bugs/two-first-backups-share-a-place.md). Reading old pieces is still the job of `backup check` | `TestARestoreThatWasKilledAmongItsRowsGoesOn` |
| 34 | No test mixes releases | Fixed | [upgrades](upgrades.md) | `TestFromTheFirstRelease`, `TestALoadedClusterRollsForwardAndBack` |
| 35 | An audit by key once seemed to lack a change | Refuted | The drill required a cut above other groups' versions, which is not promised. It still requires every acknowledged change of those keys | |
| 36 | A write sorted before an acknowledged one | Fixed | Replies [wait out the doubt about the time](time.md) | `TestWritesWithNoTokenSortInTheOrderOfTheirAcknowledgements` |
| 37 | Four stalls in measured runs have no known cause | Unsettled | They cost speed, and no answer. Those runs were not repeated | |
| 38 | Three tests failed once, and their output is lost | Unsettled | Nothing is left to reproduce them from | |
| 39 | Some tests need cores of their own | Unsettled | CI still gives them those, and skips one drill under the race detector. One cause, [lost races](bugs/drill-collapses-under-race-detector.md), is fixed | |
| 40 | Tests repeat passing errors, and so may hide one | Unsettled | Still so. `calm-without-faults` and `invisible-clean-stop` do count them | |
| 41 | A seed does not always replay | Unsettled | [Still so](../docs/testing.md#replay). It hinders the search for a cause, and excuses no failure | |
| 42 | The checkers have blind spots | Unsettled | [The manual lists those that are left](../docs/promises.md#what-the-suite-does-not-show) | |
| 43 | Five fixes have no test | Fixed | The partial delivery went with [the deliveries](groups-trace.md). Each of the other four has a test that fails without it. That of former voters is still a direct one | `TestScripts/synced`, `TestVerifyChecksEveryReplicaWhileOneMoves`, `TestTheClockKnowsAStampBeforeAReaderCanSeeIt`, `TestAPollFollowsTheMembers` |
