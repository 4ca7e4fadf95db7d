# A second vouch lost writes that a running node held

- **Found by** a model tester, who repeated a vouch as its error asked.
- **Cause.** A vouch for a leaderless replica below its floor erased the floor, without asking whether a running voter could supply it. The script had stopped showing it, because three sound answers of five now end the holder's doubt. With one link cut it still showed.
- **Fix.** A replica that waits takes a census of where the voters' logs end. A vouch waits until every running voter has answered, and never sets the floor below the best of their logs. So a repeat changes nothing.
- **Cost.** Two new kinds of frame. A vouch may take 2 s longer, and has no effect while a running voter does not answer.
- **Test.** `TestARepeatedVouchKeepsWhatARunningNodeHolds`.
