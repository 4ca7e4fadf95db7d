# Bugs found

One line for each: what went wrong, why, and the test that holds the fix.

- After every disk was emptied, putting one data folder back did not help: the empty replicas had finished their poll and never asked again. `sim.TestEmptiedDisksAreNotANewCluster`.
- A leader with a slow disk held up writes that both followers had synced, and left them with an unknown outcome when it handed over: Raft applies only what is synced locally. The leader now applies ahead. `sim.TestOneSlowDiskDoesNotHoldUpTheMajority/leader`.
- A leader that could send but not receive took over 2 s to replace, as its heartbeats held off elections until Raft's quorum check. It now tells its peers to replace it. `sim.TestWritesResumeWithinTwoSeconds/deaf`.
- A silent leader took up to 3 s to replace in 2 of 64 runs, probably through split votes. Followers now notice the silence before Raft's timers end, and campaign in turn. `sim.TestWritesResumeWithinTwoSeconds/power_lost`.
- Retrying the batch "delete k, put k" on an absent key deleted it: the delete, rejected at first, was judged again after the put. Such rejections are now remembered. `records.TestARetriedBatchDoesNotApplyARejectedItemAfterALaterOne`.
- An emptied node fetched copies for as long as writes went on: the leader asked for its newest position, which no copy ever reached. It now asks for the start of its log. `sim.TestAnEmptiedNodeRejoinsWhileWritesGoOn`.
- A node that held no group had no peers, trusted its own clock, and pushed versions a minute ahead. `sim.TestOneWrongClockMovesNoVersion`.
- A delay in one direction moved the agreed time by half of it, although every clock was right. The first fix trusted the node's own clock within the error of a slow link, which let a wrong one through. `sim.TestALopsidedDelayMovesNoVersion`, `sim.TestASlowLinkDoesNotMakeAWrongClockLookRight`.
- Pebble retried a compaction of a damaged level-0 table in a tight loop, and after a restart the reading of its statistics too. `sim.TestACompactionThatMeetsDamage`, `sim.TestARestartThatMeetsDamage`.
- A rollback's status spun for ever on the node that ran the trace, if its caller hung up while the trace was behind. `sim.TestAStatusRequestEndsWithItsCaller`.
- A rollback judged the same chunk again and again, with no pause, while an earlier call's chunk was in flight on a leader that had been cut off. It now waits for that chunk. `sim.TestARepeatedCallWaitsForTheChunkInFlight`.
- Importing one group's copy silently deleted a neighbouring group's heads, if the block at their border was damaged: Pebble's excise takes a failed seek for the end of the table. The node then answered scans and audits with rows missing (1 simulated seed in about 4,000). The border is now read first. `kv.TestReplacingASpaceBesideDamageLosesNoRowSilently`.
- Dropping a replica had the same flaw as importing a copy: beside a damaged block, the excise silently deleted a neighbouring group's rows. `kv.TestClearingASpaceBesideDamageLosesNoRowSilently`.
- With asynchronous writes, Raft lets a candidate lead on its peers' votes before its own term is on disk, so after a crash it could win that term twice with different logs. Votes now count only after the sync. Found by reading; the test shows the early win, not a divergence. `replica.TestACandidateLeadsOnlyOnceItsTermIsDurable`.
- Overwriting a 950 KB value with an unrelated one held the group's write lock for about 100 ms, searching for shared text. `jsondoc.TestDiffGivesUpOnLargeRewrites`.
- A creation was refused as `exists` and later applied: the node had repeated it after a stalled connection, and the first attempt arrived once the key had been deleted. A repeat now fences off earlier attempts. `sim.TestARejectedWriteIsNotAppliedByItsLateFirstAttempt`.
- A follower that rebuilt itself deposed the sound leader, whose writes in flight ended as `outcome_unknown` (1 run in 100). A deposed leader now waits for the log to show what became of them. `sim.TestARestartThatMeetsDamage`.
- The Go client reported `outcome_unknown` in a clean stop: it ignored the node's word that unanswered requests on the stream had not been started. Found by the fault suite's `invisible-clean-stop` check. `client.TestAStreamThatANodeDrainsLeavesNoUnknownOutcome`.
- That fence skipped conditional writes, so one refused for a suspension could be applied once the suspension was lifted. `sim.TestASuspendedWriteIsNotAppliedByItsLateFirstAttempt`.
- In a clean stop, the Go client called a resolve `outcome_unknown` although its retry had met a version mismatch, which settles it. Found by the same check. `client.TestAMismatchSettlesAnUnknownResolve`.
- A node that found damaged rows while it was stopping exited with an error. It now sets the store aside and stops cleanly. Found by seed 3099 at da90965. `sim.TestDamageFoundDuringAStopDoesNotFailIt`.
- Not a bug of the system: seed 4028 at da90965 failed `linearizable-keys` because net/http had silently repeated a keyed write after its node was killed. The first attempt applied, the second was `unavailable`, and the recorder saw only one. The recorder now forbids such repeats.
- A drain's first attempt, stalled on its way to the control group, arrived after its repeat and an undrain, and drained the node again. A removal, an undrain, a setting and the Go client's own repeats had the same flaw. The control group now remembers each request that it grants. `sim.TestALateDrainDoesNotUndoAnUndrain`, `sim.TestARepeatedChangeToTheLayoutDoesNotUndoALaterOne`.
- With an AWS endpoint and no `AWS_REGION`, backups went to us-east-1's dual-stack host: minio-go replaces the host by its region's. Found by reading its source. `shelf.TestTheEndpointThatIsNamedIsTheOneCalled`.
- One broken download failed a whole restore, and a stalled transfer hung for ever: minio-go repeats and times a request only up to the reply's headers. `shelf.TestADownloadThatBreaksOffIsRepeated`, `shelf.TestAnUploadThatStallsIsRepeated`.
- On a slow link a copy could never finish, as the ping that watches it queued behind its data. `peer.TestALongReplyOnASlowLinkIsNotTakenForSilence`.
- gRPC's server defaults let a silent peer hold a copy's files for two hours, and a stop for two minutes. `peer.TestAReplyToASilentCallerEnds`, `peer.TestACallerThatNeverGreetsDoesNotHoldUpAStop`.
- `admin.token`, a restore's checkpoint, a new authority's key and the names of new folders were not synced, and the token kept the mode of a file that it replaced. `durable.TestNewFoldersSurviveALossOfPower`, `durable.TestASecretDoesNotInheritAnOldFilesMode`. `TestScripts/synced` checks the system calls for the three files.
- A node that was cut off answered audits for a revoked token for as long as the cut lasted. `sim.TestACutOffNodeStopsAnsweringForThePast`.
- Rollbacks and resolutions were listed in the order of their random IDs, and the console sorted each page on its own. `rollback.TestListsAreNewestFirstAcrossPages`.
- Clusters that started at once could draw the same free ports, since a draw saw only ports that were already bound. Found by reading, as a possible cause of one failure of the `machines` script, whose output was lost. A draw now reserves its ports. `local.TestDrawnPortsAreNotDrawnAgain`.
- Reads of a few large values ran as people's work, without limit, and replies that waited on a connection were outside their caller's share. A thousand at once held up other callers' saves for over 2 s. `service.TestUnreadRepliesCostTheirCallerItsConnection`, `records.TestOnlyAStreamOfLargeReadsIsGreedy`.
- A field was `/a/b` in audits, `a/b` in their CSV and `a.b` in conflicts, so a summary's name did not work as a filter, and the filter `a.b` also matched a member with a dot in its name. `jsondoc.TestANameIsUnambiguousAndCutBetweenCharacters`.
- In a large cluster a job's batch passed for people's edits, as each node got only a few of its items. `client.TestSmallPartsOfBatchesShareRequestsAndStayBulk`.
- Audits made every node call every other, so connections grew with the square of the cluster. `route.TestAnyNodeReachesAllOthersInTwoHopsThroughFewConnections`.
- Of 48 founding nodes, a third led twelve shards and the rest ten. `cluster.TestLeadersHaveEvenSharesOfTheShards`.
- A leader that could not receive sometimes took over 2 s to replace (1 of 16 runs of the short form). If the follower that it told to campaign was an entry behind, the other refused its vote and then waited for Raft's timer. A replica that refuses a vote now campaigns in turn. `sim.TestADeafLeaderIsReplacedQuicklyIfItsHeirIsBehind`.
- A repeated write of a system record took its own first attempt for a rival. So a pause or a suspension could take effect twice, over a resume or a lift, and a creation could fail as `unavailable` with its rollback running. Found by reading. `rollback.TestARepeatedPutFindsItsFirstAttempt`.
- A running rollback counted an edited key as `derived` too, until its trace had passed the decision. `rollback.TestNoKeyCountsAsDerivedOnItsWayToBeingEdited`.
- A delivery of a few conflicts could leave out a span of a key that had left the list, so a later filter by actor could miss that key's edits. Found by reading; it needs a delivery in mid-run and a second rollback. Deliveries have since gone, as [each group traces its own keys](groups-trace.md).
- From bd4ba27, for half an hour, the preview of a started rollback had no reverted keys: a saving had dropped them from the stored decisions, and only plans' previews were tested. `rollback.TestAFinishedRollbackPreviewsAsItsPlanDid`.
- A power loss just after a start could leave Pebble's marker pointing to a manifest whose name was lost, and the node then wiped its store as damaged. Found by simulation seed 29865111. A manifest's name is now synced first. `store.TestACrashAtAnyWriteOfOpenLosesNothing`.
- Counting a connection's waiting replies in its caller's share also counted those of cancelled calls, which are never sent, so large requests on it could be refused for good. Found by reading gRPC's source. `admit.TestRepliesThatAreNeverSentUseUpAShareOnlyForAWhile`.
- A checkpoint's sort and Pebble's writing goroutine shared one pacer, which was a data race on the time of its last rest. Found by the race detector in the rollback tests. `kv.TestALayerIsSortedWhileAnotherIsWritten`, under `-race`.
- After a doubling, groups went on moving under an even load: a new replica averaged its load up from zero, so the others looked hot. `control.TestNewLeadersDoNotMakeAnEvenLoadLookUneven`.
- One caller's malformed `Update`, in flight when a node died, left the valid updates chained behind it as `outcome_unknown` (4 of 40 runs of `client.TestUpdatesApplyOnceEachThroughFailures`). The client now checks a value before it joins a chain. `client.TestAMalformedUpdateIsNotSent`.
- A stream's reply that was dropped as `overloaded` kept its values in reusable memory until its error was sent, so a client that did not read held 330 MiB where the limit is 128. Found by reading. `service.TestAStreamsDroppedRepliesKeepNoMemory`.
- A drill in several parts checked an unfinished export only up to each part's own last row, so it would have passed one that left out the rest of a part. Found by reading. `check.TestObjections`, "an unfinished audit goes on with other parts' rows only".
- When printing a list failed, the fetch of its next page ran on, and raced with the command: on the map of `audit --keys-file`, which can crash the process, and on the iterator of a long audit. Found by reading. `cli.TestNoFetchOutlivesAListThatIsGivenUp`.
- The Go client retried a call into the same reply, so when a connection ended between a reply and its trailers, the next attempt's rows were appended to it: a page of an audit, a scan or a list came twice. Found by reading the client, after a drill on saturated cores got a row out of order. `client.TestARetryKeepsNothingOfAReplyWhoseCallFailed`.
- On a busy machine, writes got `outcome_unknown` in a node's first seconds: the head cache is indexed by hash and had huge pages, so its first keys kept every core in page faults until peers' pings timed out. Found by the fault suite. `arena.TestOnlyALogAsksForHugePages`; [fault-suite.md](fault-suite.md#the-stall-after-a-start) has the measurement.
- Not a bug of the system: with `--rollback-keys 40000`, the fault suite asked for pages above the limit and counted the refusals as violations. Its pages are now capped, and the same seeds pass.
- With data larger than memory, auditors' pages cost more than their floor of the background budget, and queued until the `large` drill gave up after 12 minutes. Their floor now rises while they read the disk. `budget.TestPeoplesPagesKeepUpWhenTheyNeedTheDisk`.
- In a clean stop the Go client gave `outcome_unknown` when a repeat was refused. It closed a connection on which the node was still answering, and took calls that the node had never accepted for sent. Found by the fault suite's rolling restarts. `client.TestTheEndOfAStreamCutsOffNoOtherCall`, `TestACallThatAStoppingNodeRefusesCutsOffNoOther`, `TestAStoppingNodeMayFinishCallsAfterItRefusesProbes` and `TestACallThatAStoppingNodeNeverTookIsNotUnknown`.
- When a node refused the token of a new stream, the Go client cut off the other calls on that connection and reported them as `unauthenticated`, which means not applied, though they might have been. Found by reading. `client.TestTheEndOfAStreamCutsOffNoOtherCall`.
- After a zone was lost from a cluster of eight, removing a dead member of the control group never ended: the other dead nodes counted towards its five seats, and only four nodes could fill them. Found by fault seed 7754. `plan.TestADeadControlMemberIsRemovedWhenFewerThanFiveNodesLive`.
- The trace of one rollback made its group look hot, and whole replicas were moved in the middle of the undo. `control.TestABurstInOneGroupMovesNothing`.
- On 991 machines the status called up to 62% of the nodes down, though all were up: one core could not finish a thousand handshakes at once in the time that each had. It now asks 64 at a time. `node.TestTheStatusOfAThousandNodesCallsOnlyTheSilentDown`.
- On five idle virtual machines a long audit ran at its floor, and failed `recovers`: the network's jitter counted as load. Only the wait for a core now counts. `budget.TestTheSpareTimeFollowsTheWaitForACoreAndNothingElse`.
- Probably not a bug of the system: once, the drill said that an audit had lost a key's last change. Its checker made an audit of one key cover the highest version acknowledged by any group, though a lower one may still be in flight in that key's group. Delaying one group's proposals gave the same complaint, with `as_of` below the change; the first case's logs were lost. `check.TestAnAuditOfOneKeyMayMissOnlyAWriteInFlight`.
- With one replica for each shard, removing a dead member of the control group never ended if fewer than three nodes lived: its seat waited for an heir, or was on its way to one that had died too. Removing a dead node that had shards was accepted, and could never end; it is now refused. `sim.TestWithOneReplicaADeadNodeIsRemovedOrTheRemovalIsRefused`.
- A client that was short of CPU took its own delay for a node's silence, and cut off the writes in flight as `outcome_unknown`. Its reconnections and repeats then kept it short: a drill made no change for two minutes beside idle nodes. A probe's timeout, and a peer's ping's, now leave out the time for which the process could not run. `client.TestAStarvedClientDoesNotBlameItsNode`.
- Every late call to a peer pinged it separately, and the slowest ping cut them all off. So a node that fell behind got hundreds of extra calls a second. Found in a starved drill's goroutines. `peer.TestLateCallsShareTheirPings`.
- A restarted node could take a group back while it still had seconds of log to replay, in that group or another, and the group's writes waited. `replica.TestANodeAsksForNoGroupWhileItReplaysAny`.
- Nodes that were very short of CPU never connected: each TLS handshake was given up after a second and begun again, which kept them short. `peer.TestAStarvedNodeDoesNotGiveUpItsDial`.
- A node that started with a compaction due took 14 to 19 s to serve, on 600,000 records: Pebble's `Open` waits for it, and ours rest for four fifths of their time. None now starts until `Open` has returned. `kv.TestOpenLeavesADueCompactionForLater`.
- The Go client took a node with slow disks for a crowded one, as it compared writes with its quickest read or refusal. It then sent one write at a time, and a 30 ms write took 50 ms. `client.TestSlowDisksAreNotTakenForCrowding`.
- While a rollback or a bulk merge was held up, as by a suspension, its driver logged a warning each second for every group: 14,848 lines in 25 s with 512 groups. Each piece of work now warns once in 10 s. Found in a test's log. `rollback.TestWorkThatIsHeldInEveryGroupDoesNotFloodTheLog`.
- An audit's second round wrote to a query that a slow replica's first call could still be reading. It wrote the same values, so no answer could differ. Found by reading; no test.
- From 9e5f944, a single edit of a value that was not cached waited for the disk under its group's write lock, and so held up the group's other writes: a prefetch had stopped reading a lone copy. Found by reading. `store.TestABatchOfColdKeysWaitsOnceForEachStep`.
- While one node drained, an empty fourth could be drained too, so the first drain had no heir. With two active nodes the control group then shrank to one replica, and was lost with that disk. Found by moving seed 9120168. `sim.TestAnEmptyNodeThatADrainWaitsForCannotBeDrained`, `plan.TestTheControlGroupIsNeverSmallerThanAShard`.
- Not a bug of the system: in moving seed 9120245 the control group's floor was on a lost disk, the known case that needs a vouch, and the simulated operator vouched only for shards. With that vouch, the replayed seed passes.
- A scan looked up each uncached head on its own, and with 4 MiB of cache on saturated cores it missed the minute of `recovers` (`--restore`, seed 911101). It now looks up 64 at a time. On that cluster's folders, 230,714 rows took 3.2 s, where 195,000 had taken 8.1 s (one run each). No test holds the speed.
- A write sorted 1.1 ms before one that had been acknowledged through a node 80 ms old, on saturated cores (fault seed 910013). A starting node took its first round trips for even, so a lopsided one of 8 ms put it 4 ms ahead. That this was the cause is inferred from the timing. It now takes the earliest time that fits. `hlc.TestAStartingNodeTakesNoLeadFromALopsidedTrip`.
- An export that read the disk made its own threads wait for a core, and so cut its own spare time to 0.01 cores on an idle node. Found when `recovers` failed on five machines. The spare time now shrinks only beside reads or writes. `budget.TestWaitsForACoreCutTheSpareTimeOnlyBesideTraffic`.
- Not bugs of the system: two tests failed by their own set-up. The backup amid reverts found no cut among them in one run of three on a quick machine, as a cut lies 100 ms ahead and the reverts took 50. It now aims its three cuts at them, and hit at the first try in eight runs of nine. And the budget's tests sleep in place of computing, which changed threads and so was charged as a wait for the disk. They now keep their thread.
- When a whole machine stalled for over 600 ms, its nodes took their own stall for each other's silence, and deposed sound leaders. All three short forms of the fault suite failed `calm-without-faults` under such pauses. A peer's silence is now measured in time for which the node could run. `peer.TestANodesOwnStallIsNotItsPeersSilence`.
- A node that stalled as it started used up its 1.5 s of asking for the sign-in policy, and accepted a token that had been revoked while it was down, until its next poll ended. Found by pausing the test processes. `service.TestAStallAtTheStartLetsInNoRevokedToken`.
- An `Edit` could lose its races for all of `RetryFor`, since a winner reads again at once while the losers back off. `client.TestLoadRidesThroughFailures` failed that way under the race detector on starved cores: eight times of eight, with four copies on one core. An edit that has lost for a second now goes before its client's other edits of the record, and the unchanged test then passed eight times of eight. Edits in different clients still have no order. `client.TestAnEditIsNotStarvedByQuickerOnes`.
- After a killed node returned, staff waited for up to half a second, for several seconds: its leaders copied its whole backlog in their Raft loops, and it asked to lead with untouched caches, or while it still fetched a copy. [main-job.md](main-job.md#13-the-stall-after-a-nodes-return) has the measurement. `peer.TestLargeFramesWaitUncopiedInOrderAndBounded`, `replica.TestANodeWithDataAsksForNoGroupUntilItsCacheHasMemory` and `TestANodeAsksForNoGroupWhileAVoterFetchesACopy`.

## Found in release 0.1.0: the core

- **A node went back to its old machine, and 40 acknowledged writes were gone.** Its mark had gone stale together with its disk, so it voted. Each doubtful start now takes an incarnation number, which peers sync and pass on with every message, and older incarnations are not heard. `TestANodeGoesBackToItsOldMachine`, `TestTheModelNeedsEachRule`, the seeds' and the fault suite's "old machine".
- **A replica let a leader overwrite its committed entries,** after a wrong vouch. It kept no note of what was committed. It now logs that, and on a contradiction keeps everything, stops and raises an alert. `TestAContradictedReplicaKeepsItsHistory`.
- **After a failed sync, the restart counted the page cache as durable.** The next power loss cut the log there, with every later write. Replay writes the last frame again. `TestAFailedSyncIsNotDurableAfterARestart`.
- **Five replicas with one dead did not serve after two others rebooted in turn.** Doubt needed every voter. A majority of sound voters now ends it. `TestFiveReplicasServeWithOneDeadAndOthersRebootedInTurn`, the suite's "reboots beside a dead node".
- **After a power cut, the first vouch took 22 s and failed.** Its record's shard needed the second vouch. `vouch --all` does all at once, and a single vouch names the nodes that still wait. `TestOneVouchEndsAPowerCut`, `TestAVouchThatIsNotEnoughSaysSoAtOnce`, the suite's "power cut and a vouch".
- **A node did not start without `/dev/shm`, and a container's restart counted as a reboot.** `--mark-dir`, and running with no mark. `TestWithNoPlaceForTheMarkEachStartIsAReboot`, `TestAMarkThatOutlastsARebootIsVoid`.
- **Clocks at a start.** A node took the median of its own few peers, and with two clocks the earlier, so a minority that started first set the time. Fix: every clock votes. With no kept time, a start needs half the clocks, within 2 s of each other, and says why it waits. Tests: sim `TestAStartWaitsWhileTwoClocksDisagree`, `TestAMinorityThatStartsFirstDoesNotSetTheTime`; hlc `TestAMinorityNeverSetsTheTime`, `TestAThousandNodesAgree`; cli `clocks.txtar`.
- **B before A.** Nodes with different peers agreed different times, which differed by more than a commit takes. Fix: one keeper defines the time, each node bounds its doubt, and replies wait it out. Tests: sim `TestWritesWithNoTokenSortInTheOrderOfTheirAcknowledgements`, `TestOrderHoldsAcrossAPartitionWhileTheDoubtIsSmall`; hlc `TestOrderHoldsWhileKeepersFailAndLinksAreCut`.
- **Ambiguous times.** Unix microseconds have 16 digits, as a version has; in gRPC, any coarser unit was a time in 1970. Fix: versions always hold a letter, and bare numbers are refused. Tests: spec `limits/times`; cli `times.txtar`; hlc `TestInAnyYearVersionsAreAcceptedAndMicrosecondsAreNot`.
- **A printed time named the change before.** Tables cut times to the second. Fix: all nine digits are printed. Tests: cli `times.txtar`.
- **`2020-01-01t00:00:00z`, `23:59:60Z`.** Go's parser takes less than RFC 3339 allows. Fix: both are read, and a space for the T. Tests: hlc `TestBoundsAreReadAsMeantOrRefused`; spec `limits/times`.
- **An edit could not scan.** Cause: the editors had only reads of single keys, so a job scanned outside its editor and declared nothing. Fix: `Editor.Scan`, `ScanPage`, `Read`, `GetAsOf` and `Declare`; `edit.scan`, `as_of=` and `edit.declare`. A read of the past is declared, but is no base for a save. Tests: `client.TestEveryKindOfReadIsFollowed`, `TestASaveIsConditionalOnAScanAndNotOnThePast`, Python's `test_a_rollback_follows_an_edits_scans_and_reads_of_the_past`.
- **A total over a wrongly deleted record was not flagged.** Cause: a scan hides deletions, so its versions are not all that it read. Fix: a change stores each scan as a range and a time, and the trace looks for a tainted version that was current in it. Tests: `TestSpec/read_sets/{a_hidden_deletion,a_long_scan,random}`, `trace.TestSweepMatchesModelWithScans`, and the clerks of the fault workload.
- **A web tier could not carry its reads.** Cause: a write took only explicit versions. Fix: `read_set` and `read_sets`, checked as `reads` are and never trimmed. Tests: `TestSpec/read_sets/{every_reply,limits,prefixes,repeats}`, `TestScripts/readsets`, `readset.FuzzDecode`.
- **A resume or a lift that a stalled node held undid a later pause or suspension.** Operators' calls ignored their idempotency key, and each attempt decided afresh on the newest record. Fix: a granted request leaves a row in its record's log, even if it changed nothing. A token's ID is a digest of its request. A vouched node keeps its last requests in a file (journal/late-repeats.md). Tests: sim `TestALateAttemptDoesNotUndoALaterRequest`, `TestALateVouchDoesNotEndALaterDoubt`; spec `TestOperatorsRequestsHappenOnce`; `warnings.txtar`.
- **A key reused with other `reads` or another `run` got the first result, and the reads were not recorded.** The digest covered neither. Fix: both are compared with the first change. Tests: `TestOperatorsRequestsHappenOnce/other_reads,_another_run`.
- **A rollback from a job's true start missed changes stamped earlier, and said nothing.** Nothing looked before `from`. Fix: `before_from`, over the hour before. Tests: spec `TestRollbacksDoNotMislead/writes_before_from`.
- **A tax saved with no condition just after the undo stayed, with "0 open". The README taught that.** History did not record that a patch had no condition. Fix: a bit in the change; the trace counts such writers in `unconditional_actors`; the docs and help teach `if_version`. Tests: `…/no_condition`, `TestWarningsOutliveTheirDrivers`, `TestREADME`.
- **A cancelled plan opened conflicts, marked records and showed "Started by".** It turned to its real pass, whose trace found targets with no outcomes. Fix: it is marked as abandoned, and never traced. Tests: `…/a_cancelled_plan`.
- **`--actor op` for one who only ran a rollback was "complete"; `--to` or `--via` alone took all history.** No filter selects a revert, and only `actor` and `prefix` counted as wide. Fix: refused, naming `--rollback`; `matched_nothing`; `via` and `to` need a bound. Tests: `…/nothing_selected`, `…/wide_selectors`.
- **A bulk restore erased a payment and deleted a record, after a dry run of counts.** It did not look at what it replaced. Fix: `lost_actors`, `lost_fields`, `deleted`, unflagged changes included. Tests: `…/what_a_restore_erases`.
- **An undone rollback read as if it held; a plan hid the resolves that stay, and the bad values that come back.** Rollbacks knew nothing of each other. Fix: `undone_by`, `resolves_left`, `brings_back` (journal/rollback-warnings.md). Tests: `…/undoing_a_rollback`, `…/another's_target`.
- **Concurrent scans or audits of large records killed a node.** A page was admitted at 4 KiB a row and charged once built. Replicas and relays counted nothing, and no limit followed the machine's memory. Fix: a read stops before the value that does not fit its room, and queues once for its worst case. Replicas and relays have pools of their own. Limits follow the heap's. Tests: `TestAFloodOfLargeReadsTakesBoundedMemory`, `TestReservationsStayWithinThePoolAndNeverDeadlock`, `TestAPageKeepsWithinItsRoom`, `TestLargeRecordsOnASmallHeap`.
- **Patching large records stalled the staff.** A transaction ended by the bytes that it wrote, and a batch read the disk under the lock. Fix: it ends by the bytes that it reads and writes, in reverts too. Bulk resolves count the old value. Prefetching comes before the lock. Tests: `TestATransactionIsBoundedByItsRecordsSize`.
- **`GetMany` showed B without the A that B had declared.** Each group was read at its own instant. Replies now say how far they are complete, and a newer record causes a second round ([reads-that-agree.md](reads-that-agree.md)). A gRPC `Get` of many keys had the same flaw. `client.TestOneCallNeverShowsAnEffectWithoutItsCause`.
- **The receipt of that fix never expired,** so a reader could read its ten minutes for ever. Found by the independent check. `service.TestAReceiptExpires`.
- **An edit that lost a race after its first save said "read it again", which repeated that save.** It returned the last save's error as its own. `client.TestAnEditThatFailsAfterASaveListsIt`, Python's `test_an_edit_is_not_run_again_after_a_save`.
- **Restarting one node with a raised format stopped the other two.** Nothing compared formats before an entry was applied ([upgrades.md](upgrades.md)). `upgrade.TestFromTheFirstRelease`, `upgrade.TestALoadedClusterRollsForwardAndBack`.

## Found in release 0.1.0: tools, imports and the console

- Importing an old export with `--overwrite` brought back bad values and erased later edits, with no conflict: its `version` was dropped. It is now the condition and a declared read, in CSV and JSON Lines. `cli.TestScripts/reimport`, `importer.TestImportingAnExportLosesNoEditWhileANodeFails`.
- Our own CSV read back with other keys: the reader trimmed cells and did not undo the writer's escapes, which were ambiguous. One reversible rule now serves both. `cli.TestOurCSVReadsBackExactlyAndIsSafeToOpen`, `intake.TestCells`.
- Bytes that were not valid in `--encoding` were stored as U+FFFD, which the decoders write without an error. They now fail their row. `intake.TestBytesThatAreNotValidInTheEncodingFailTheirRow`.
- Quoted cells lost carriage returns and spaces, and `""` was dropped: `encoding/csv` does not say which cells had quotes. `intake.TestQuotesKeepACellAsWritten`.
- `12E3` became a number, a German `250.000` became 250, and `1.23457E+11` and `1001.0` became keys. Past the first 5,000 rows nothing was doubted. `intake.TestDoubtfulNumbersAreNotGuessed`.
- Repeated headers, subtotals and page numbers became records: only a last row labelled `Total` was checked. `intake.TestAReportsHeadingsAndFootersAreNotRecords`.
- A client that respelled a job's field was blamed for it, and no merge was offered: fields were compared as text. `jsondoc.TestAFieldThatIsOnlyRespelledHasNotChanged`, `cli.TestScripts/reimport`.
- A header with a line break, a title in brackets and a JSON object over two lines were refused, since the form was judged by one line or one byte. The advice for `$1,200.50` failed too; advice is now tried before it is given. `intake.TestOrdinaryFilesAreRead`, `cli.TestScripts/reimport`.
- Printed commands failed for the key `-7`, named another key for one with a line break, and left out `--dir`. `cli.TestScripts/paste`, `cli.TestAPrintedCommandGivesBackItsArguments`.
- One number that Python could not convert made every scan, audit and feed over it raise: `int` limits its digits, and `Decimal` its exponent. `Record` also dropped `open_conflicts`. `test_numbers_that_python_cannot_hold_are_read_and_saved_again`, `test_a_rollback_follows_an_edits_reads`.
- The console's Audit took one key, and a browser joins a pasted list into one line, which matched nothing. It now takes a list with a template, which the node reads as `--keys-file` does. `console.TestAuditOfAListOfKeys`, `console.TestTheLongestListOfKeys`, `httpapi.TestKeyLists`.
- A token with no `reader` role saw no warning of an open conflict: it reads with `as_of`, which has no mark. The page now asks the conflict lists. `console.TestEveryTokenIsWarnedOfAnOpenConflict`.
- Export, Plan and the Summary tab took the filter from the address, not the form, and Export fixed a new cut. `console.TestExportAndPlanTakeWhatIsTyped`, `console.TestExportIsOfTheScreensMoment`, `console.TestUnderLoadWhileANodeFails`.
- A retried resolve met its own first attempt and said "Nothing was written": only creations had idempotency keys. Every change now has one, for as long as an attempt is in doubt. `console.TestAResolveWhoseReplyWasLost`, `console.TestEveryChangeIsSafeToRepeat`, `console.TestAPauseWhoseReplyWasLost`.
- The Cluster page stayed green on a hung node: no request had a limit, and the next poll waited for the last. `console.TestAHungNodeIsNoticed`.
- A removed field and an added one differed only in colour. `console.TestRemovingAFieldReadsAsSuch`.
- "Resolve all" was counted once, and in every state. `console.TestResolveAllCountsOnlyWhatIsOpen`.
- A plan's conflicts offered resolves, and its author was offered Start where two operators are required: the pages never looked at either. `console.TestAPlanOffersNothingThatWouldBeRefused`.
- Suspensions showed only on the list of rollbacks. `console.TestAPlanShowsThatItSuspendedAnActor`.
- A disabled button's reason was only its tooltip. Every page that a test inspects is now checked for this. `console.TestSignIn`.
- The style sheet capitalised a message's first letter, even a key's, and messages came in the API's terms. `console.TestErrorsSpeakTheConsolesLanguage`.
- Timelines ran only from the oldest change. `console.TestATimelineJumpsToItsNewestChange`.
- The console cut times to the millisecond, so one given to `as_of` named the moment before its change. `console.TestAShownTimeNamesItsChange`.
- The console compared fields by their text. `console.TestFieldsAreComparedByValue`.
- The console's CSV had escapes of its own, which no reader undid. `console.TestOurOwnCSVIsAListOfTheSameKeys`, `console.TestCellsFollowTheImportersRule`.
- The console showed neither a restore's losses, a rollback's warnings, nor declared scans. `console.TestARestoreSaysWhatItErases`, `console.TestAnUndoneRollbackSaysSo`, `console.TestAChangeShowsTheScansThatItDeclared`.
- **Pages passed a stock gRPC client's 4 MiB.** They ended after passing 8 MiB, and some lists had no bound in bytes. Fix: every list ends before the row that would pass 3.75 MiB. Exports count their lines. Tests: `TestEveryPageFitsAStockClient`.
- **A revoked subject's token that was dated ahead worked.** The revocation ignored the minute that a provider's clock may lead. Fix: it reaches that minute forward. Tests: `TestARevocationCoversTokensDatedAhead`.
- **Another client's token was accepted.** go-oidc does not check `azp`. Fix: checked; setting `clients`. Tests: `TestAnotherClientsTokenIsRefused`.
- **A cached token outlived its key.** The cache did not know which key had signed. Fix: each request checks that the key is still published. Tests: `TestACachedTokenEndsWithItsKey`.
- **An outage of the key endpoint discarded good keys.** Each rediscovery made an empty key set. Fix: only a list that was read whole replaces the last. Tests: `TestKeysOutlastAnOutageOfTheirEndpoint`.
- **`subject_claim: email` refused providers with no `email_verified`.** There was no safe alternative. Fix: setting `email_domains`. Tests: `TestAnAddressIsVerifiedOrInTheProvidersOwnDomain`.

## Found in the redesign

- Each pass of an undo read every change since its first target, and a started plan read them again. A search now finds the damage through the index of reads, and a real pass begins from its plan's trace. `trace.TestSearchSendsNoUnrelatedChange`, `trace.TestSearchAndAdoptedPlanGiveTheOraclesSpans`.
- Each declared read of a replaced tainted version cost a serial call. They are asked many at a time. `trace.TestReadsOfReplacedVersionsAreCheckedManyAtATime`.
- With many complete rollbacks, late writes were marked minutes late, as each read new changes by itself. A node now reads them once for all. `rollback.TestCompleteRollbacksFollowNewWritesTogether`.
- A cancel did not stop a trace, and a status began one that ran to its end. Both now stop. `sim.TestALongSearchReportsItsProgressAndStopsAtACancel` (the stop after a status has no test of its own).
- A prefix of 2,111 keys took 25 s against 0.08 s for 1,111. Past 256 keys in a group an audit read all history. It now turns to following the keys once reading has cost as much. `TestAQuietPrefixDoesNotReadAllHistory`, `TestPagesOfAQuietPrefixAgreeAsItsKeysChange`.
- A summary read every change. It now adds up the index's counts. `TestIndexSparesTheHistory`, `TestStoredCountsAgreeWithTheChanges`.
- Each write of a batch stored its shared reads again, 15 KB for a thousand. `TestABatchStoresItsSharedReadsOnce`.
- Separate folders at one path could each be filled by their node's turn as leader, and then all replicas evicted. Found by the independent check. A marker now identifies the place. `TestNothingLeavesForAFolderThatIsNotShared` (fails before the fix).
- With the archive down, a recent rollback never completed after a restart: the index of reads asked for an old chain. With it silent, prefetches waited 5 s. `TestTheBadDayDoesNotWaitForTheArchive` (failed for each).
- A change above the floor could borrow reads from an evicted one (by reading). `TestAChangeAboveTheFloorKeepsTheChangeWhoseReadsItBorrows`.
- The look through a folder after a start could mark a group damaged just after a copy had mended it (seen once; the cause is inferred, and has no test of its own).
- A silent machine stalled its groups for 900 ms: fixed timers in nodes, forwarded calls and the client. Links now learn their patience, and the client asks the node's peers. `sim.TestASilentMachineStallsItsGroupsBrieflyAndItsReturnNotAtAll`, `TestAForwardedCallLeavesASilentLeaderOnceItIsReplaced`, `TestAJitteryNetworkBringsNoStormOfElections`.
- A rebooted node stalled them again: leaving doubt took a higher term, and it named itself first in the routes. `sim.TestARebootedFollowerCausesNoElection`, `TestAReturningNodeDrawsNoCallsBeforeItKnowsTheLeaders`.
- A slow node kept leading, as it had only its own figures. `sim.TestASlowNodeHandsOverUntilItIsQuickAgain`.
- Saves for healthy groups shared requests with a stalled group's, and waited with them. `sim.TestSavesForHealthyGroupsDoNotWaitBehindAStalledOne`.
- A follower that lagged fetched a whole copy, and a long copy was outrun by the log. `sim.TestAFollowerThatLagsIsServedFromTheLogOnDisk`, `TestASlowCopyIsNotOutrunByTheLog`.
- **Exports ran at their reserve beside idle cores.** A controller cut the spare time in any 10 ms with a long wait for a core, and raised it twenty times more slowly. Slices now rest only in proportion to the present wait. `TestNoCoreIsIdleWhileWorkWaits`, `TestSlicesRestWhileTheCoresHaveQueuesAndNoLonger`.
- **A short page with a large limit queued with exports.** Its class followed its limit. It now follows the CPU time that its listing has cost. `TestAPageIsClassedByWhatItsListingHasCost`, `TestFirstPagesKeepUpBesideBatchesAndExports`.
- **One person's export delayed everyone behind the same delegate.** They shared one account. Each now has a part of it. `TestThePeopleBehindADelegateDivideItsShare`.
- **Exports could use up a container's CPU quota,** as a yield does not show it. Spare time now follows the quota. `TestExportsStayWithinAQuotaAndUseMostOfIt`.
- A node exited as it dropped a replica ("directory not empty"). A scrub noted its place in the folder while that was deleted. Such writes now take turns with the drop, and stop after it. `TestAScrubLeavesNothingInADroppedGroupsFolder`.
- HTTP's large replies were copied outside their memory reservation. They are now sent as they are encoded. `TestAFloodOfLargeReadsTakesBoundedMemory`.
- The Go client sent a field that nodes of 0.1.0 refuse, on every read. Its tests' fake node accepted anything, and now refuses what they do.
- A started plan could count its targets twice in an heir, or after a restore into more groups, when that crossed its cut again. Found by the simulation, and fixed in `353b5c6`.
- A disk from before a split held up the next one. Found by the simulation; see [splitting](splitting.md).
- A table that was cut short under a running node gave a bare `EOF`, which was not taken for damage, so the node failed calls until it restarted. Found by the independent check. `TestATableThatIsCutShortWhileOpenIsDamage`.
- While a group had no leader, the Go client's waiting batches could take the places of single calls. Each lane now has its own. Found by the independent check. `TestBatchesThatWaitForALeaderLeaveRoomForSingleCalls`.
- **On two cores, 400 large snapshot reads at once could all be refused,** in 6 runs of 12. A full queue refused the newest part, and every call lost one. Ending a call at its first failure left 4 of 12, and refusing by the call's age
  on its own node 3 of 12; we take it that late parts had moved to other nodes. With the age sent along, all 12 served at least eight. `TestAnOlderCallsBatchTakesThePlaceOfANewerOnes`, `TestAFloodOfLargeReadsTakesBoundedMemory`.
- A local node could not start again, as an outgoing connection had taken its port. Free ports were drawn up to 20,000, on a system that hands out its own from 16,384. They now end at 16,000. `TestShortFormAmidSplits` failed once for it.
- [A backup of a cluster in format 3 said that it was in format 2](bugs/backup-claims-old-format.md).
- [A transaction's scan hid what the run had saved since it began](bugs/scan-hides-transactions-own-save.md).
- In Python, a record read with `values=False` had the value `None`, so putting it back stored `null`. It is now an empty part, which `put` refuses. `test_some_fields_can_be_read_and_patched_but_not_put`.
- `recant history KEY --from V` left out V itself if that was not the first of its transaction, since audits go by commit times. The command now turns its bounds into those. Audits keep the rule, so that they agree with snapshots. `transact.txtar`.
- [A late write's mark waited for as long as other rollbacks kept starting](bugs/marks-wait-for-a-lull.md).
- A read-only cluster took a new partition, which its final backup then lacked. The request was recorded under `_cluster/`, which stays writable. One that is already under way when the cluster turns read-only still goes on. `TestAReadOnlyClusterTakesNoNewPartition`.
- A transaction's write could declare 2,000 reads, as its own and the shared ones were counted apart. `TestSpec/transactions/reads`.
- [Splitting a few groups into hundreds multiplies the disk that they use](bugs/deep-split-multiplies-disk.md). Open.
- [A new leader's first reads marked a record whose resolve was below the floor](bugs/resolve-below-floor-keeps-mark.md).
- [A new leader marked a record whose resolve was archived before the trace saw it](bugs/archived-resolve-keeps-mark.md).
- [The empty disk of a node that was away kept two rebooted ones in doubt](bugs/away-nodes-empty-disk-blocks-reboots.md).
- [A replica that lags gets nothing from one that heals](bugs/laggard-gets-nothing-from-healing-replica.md).
- [One lagging follower could have its two healthy peers killed for want of memory](bugs/lagging-follower-fills-leaders-memory.md).
- [A transaction inside another was applied at every run of the outer one](bugs/nested-transaction-applies-many-times.md).
- [An async function ran outside its edit or transaction](bugs/python-async-function-skips-guards.md).
- [Python's read took a string for a list of one-letter keys](bugs/python-read-splits-one-key.md).
- [A field that was named by an Enum's member came back empty](bugs/python-enum-field-reads-nothing.md).
- [The Python client dropped the path of its URL](bugs/python-drops-url-path.md).
- [A spreadsheet's formula replaced a record with 0](bugs/formula-zero-replaces-record.md).
- [In a value column, the amount 1.250 was stored as 1.25](bugs/value-column-misreads-grouped-amount.md).
- [A key template could not make a partition's key](bugs/key-template-cannot-make-partition.md).
- [An export's time was not the change's](bugs/export-time-is-not-the-changes.md).
- [Merge deleted a record without saying so](bugs/merge-deletes-unannounced.md).
- [A bulk merge said that it erased later work](bugs/bulk-merge-claims-erased-work.md).
- [A rollback's page went on showing a lifted suspension](bugs/lifted-suspension-stays-on-page.md).
- [A misspelt key in the console's file of resolves passed as settled](bugs/misspelt-key-passes-in-file.md).
- [After a function panicked, its caller's writes were refused as nested](bugs/nesting-guard-outlives-panic.md).
- [The clients' guards refused programs that only read](bugs/client-guards-refuse-reads.md).
- [A type for the amounts let a formula's 0 through](bugs/type-flag-lets-formula-zero-through.md).
- [A replay passed its check, and then refused a row](bugs/replay-refuses-bare-value-halfway.md).
- [A filter from a summary's first time missed the first change](bugs/summary-first-misses-its-change.md).
- [A clean stop gave a balancer no notice](bugs/stop-gives-balancer-no-notice.md).
- [Stock gRPC clients' health checks did not work](bugs/grpc-health-watch-missing.md).
- [Debian's nginx could not reach a node](bugs/tls-1-2-proxy-cannot-connect.md).
- [Behind Apache, no key with a slash could be read](bugs/python-slash-refused-by-proxy.md).
- [A refusal could pass 8 KiB of trailers](bugs/grpc-error-passes-8-kib.md).
- [A provider's sound keys and tokens were refused](bugs/provider-key-dropped-for-its-certificate.md).
- [A provider was saved though its keys could not be fetched](bugs/provider-saved-without-its-keys.md).
- [A rule could not reach through a name with a dot](bugs/dotted-claim-never-matches.md).
- [A postcode was taken for a number, with no hint](bugs/query-digits-find-nothing.md).
- [A `credential_process` was misread, and could hang for ever](bugs/hung-key-helper-stops-archive.md).
- [A `credential_process` could not ask at the terminal, and a profile took another's keys](bugs/s3-profiles-misread.md).
- [One error from the key service ended a backup](bugs/key-service-error-ends-backup.md).
- [A gateway's 404 was taken for lost history](bugs/gateway-404-called-lost-history.md).
- [With a node lost every 5 s, an undo can take over twice as long](bugs/lost-nodes-more-than-double-undo.md).
- [With hundreds of rollbacks at once, marks come late](bugs/many-traces-delay-marks.md).
- [`if_clean` misses the records of a scan](bugs/if-clean-misses-scans.md).
- [A paused plan keeps its mark on a record that another rollback has reverted](bugs/paused-plan-keeps-stale-marks.md).
- [A cancelled pull raced with the loop](bugs/cancelled-pull-races-with-loop.md).
- [A good token is refused before its time](bugs/token-ends-early.md).
- [A recovery left members of a complete undo neither reverted nor listed](bugs/recovery-loses-links.md).
- [A round of splits left groups hanging on one zone](bugs/splits-hold-up-spreading.md).
- [Exports of archived history read 40 times their size](bugs/exports-read-whole-chunks.md).
- [One stall of a node ended a get or a write that was past RetryFor](bugs/stall-ends-last-get-or-write.md).
- [Reads of transactions' keys stalled for longer than the bound on locks](bugs/locked-reads-stall-past-the-bound.md).
- [A stall of under half a second deposed a leader](bugs/short-stall-deposes-leader.md).
- [A field of the layout could be dropped with no error](bugs/layout-drops-new-field.md).
- [After a restore that lost writes, no answer said so](bugs/restore-names-no-gap.md).
- [The storms did not count a damaged store as a lost disk](bugs/storm-misses-damaged-store.md).
- [A backup could succeed with its manifest under the mount point](bugs/manifest-under-mount-point.md).
- [The S3 library called hosts that nobody had named](bugs/s3-library-calls-unnamed-hosts.md).
- [A restore in flight at a finalize brought back a bad value](bugs/restore-racing-finalize-hides-bad-value.md).
- [A job and a list with one `as_of` went by different rules](bugs/job-and-list-disagree-on-old-as-of.md).
- [A vouch that ended the upgrade spared the tokens of 0.1.0](bugs/vouch-spares-first-tokens.md).
- [An old repair's scan opens more keys than the manual said](bugs/old-scan-opens-whole-transaction.md).
- [A restore took the number of a recovery that had lost nothing](bugs/restore-takes-a-recoverys-number.md).
- [Every transaction could fail with no alert](bugs/failing-transactions-raise-no-alert.md).
- [An index on an array was "ready", and found nothing](bugs/index-on-array-finds-nothing.md).
- [A provider's logout token could write](bugs/logout-token-signs-in.md).
- [A standby that restarted amid a split dropped the parent's last entries](bugs/standby-restart-amid-split-drops-log.md).
- [A takeover's gap ends too early if the standby's clocks are behind](bugs/takeover-gap-ends-by-standbys-clock.md).
- [A token of a key from the region's last second cannot take over](bugs/standby-lacks-the-newest-key.md).
- [A refused `local add --standby` counts toward `local up --standby`](bugs/refused-standby-counts-as-added.md).
- [A region that is lost amid a switch is never fenced, and exports nothing](bugs/region-lost-amid-switch-is-not-fenced.md).
- [After a partition, calls queued behind TCP's backoff](bugs/call-queues-behind-tcp-backoff.md).
- [A sweep of a large group stopped its whole node](bugs/sweep-of-heads-stops-the-node.md).
- [A takeover through a standby's URL never reached it](bugs/takeover-by-url-misses-the-standby.md).
- [A transaction once held its lock for 7.5 s after another node was killed](bugs/lock-outlasts-a-kill.md).
- [The status gave no advice for a node that was down](bugs/no-advice-for-a-node-that-is-down.md), or [a group with only empty disks](bugs/empty-heirs-wait-without-advice.md).
- [A plan's deletions could not be listed alone](bugs/deletions-cannot-be-listed-alone.md).
- [An expired token lost what was typed in the console](bugs/expired-token-loses-what-was-typed.md).
- [curl drops a partition's braces](bugs/curl-drops-braces.md).
- [A backup's place could be set as the archive of the cluster that was restored from it](bugs/backups-place-becomes-the-archive.md).
- [A replay carried another job's bad value where that job's rollback could not see it](bugs/replay-hides-other-jobs-value.md).
- [A replayed scan can hide a second job's damage](bugs/replayed-scan-hides-other-job.md).
- [A replay misses work with no intent that found no record](bugs/replay-misses-reader-of-absent-record.md).
- [Two short fault rounds passed their time limits on a busy disk](bugs/slow-syncs-pass-the-suites-limits.md).
- [Many rollbacks' small saves waited for each other](bugs/small-saves-wait-for-each-other.md).
- [A lock in `fanout.ReadThrough` stopped simulated time](bugs/read-through-stops-simulated-time.md).
- [One node's return moved leaders all round the cluster](bugs/one-return-moves-leaders-everywhere.md).
- [A split made `backup create --images now` fail](bugs/split-overtakes-images.md).
- [With a mapper of your own, the Java client cut 1.5 to 1](bugs/java-own-mapper-cuts-fractions.md).
- [A new token with its prefixes in another order lost what was typed](bugs/reordered-prefixes-lose-typing.md).
- [`if_clean` kept places for any number of fields](bugs/places-kept-for-any-field.md).
- [After splits, `stored_bytes` counts shared history once for each heir](bugs/stored-bytes-counts-shared-history.md).
- [Saves wait while a split makes its heirs](bugs/saves-wait-for-a-split.md).
- [A reader that saves after a replay is found only by the next one](bugs/replay-misses-late-reader.md).
- [One slow share keeps an undo from its aims](bugs/slow-shares-miss-the-undos-aims.md).
- [A driver that is lost while the groups close repeats the search](bugs/driver-lost-amid-close-repeats-search.md).
- [An emptied node rested while its groups were short of a vote](bugs/first-copies-rest.md).
- [A returning zone was taken for slow](bugs/returning-zone-is-taken-for-slow.md).
- [Undos outweigh jobs that are far behind](bugs/undos-outweigh-jobs-that-are-behind.md).
- [Reads of absent keys got programs of 0.4.0 refused](bugs/absences-refuse-old-programs.md).
- [A guard's breach kept its group from splitting](bugs/breach-of-another-group-stops-splits.md).
- [A replay can miss work that found many keys absent](bugs/replay-misses-reader-of-many-absent-keys.md).
- [A node that led again at once did not get all its groups back](bugs/a-quick-return-leaves-groups-passed-on.md).
