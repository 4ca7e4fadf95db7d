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
- `admin.token`, a restore's checkpoint, a new authority's key and the names of new folders were not synced, and the token kept the mode of a file that it replaced. `durable.TestNewFoldersSurviveALossOfPower`, `durable.TestASecretDoesNotInheritAnOldFilesMode`; no test cuts the power under the three files.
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
- A delivery of a few conflicts could leave out a span of a key that had left the list, so a later filter by actor could miss that key's edits. Found by reading; it needs a delivery in mid-run and a second rollback. No scenario sets it up; `trace.TestACopyHasTheSpansOfEveryKeyEverListed` covers only the whole deliveries.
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
