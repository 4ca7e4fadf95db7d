# A jump of the time emptied the retry table

- **Found by** a model tester.
- **How it showed.** When slow clocks were mended, a batch that was repeated 5 s later was applied again.
- **Cause.** Rows expired by the agreed time alone, in the retry table and in the control group.
- **Fix.** `hlc.Clock.Horizon` lets nothing expire until the node has watched the time run steadily for ten minutes. The table lists its periods, so a gap between them loses none. A stop of all nodes was at first believed if it took over a day; see `restart-with-clocks-ahead-expires-keys`.
- **Cost.** Rows last up to ten minutes longer after a leader's restart.
- **Test.** `TestNoJumpOfTheTimeShortensTheLifeOfAKey` in internal/verify/sim. The tester's script no longer starts, as two clocks that disagree now give no time; a copy with two slow clocks was used.
