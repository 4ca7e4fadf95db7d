# Amid a switch, a feed gave an empty page although changes waited

- **Found by** a tester (a model), on release 0.5.0.
- **Showed:** A few calls got 200 with no change, so a consumer could take itself to have caught up.
- **Cause:** A feed drops its page if the epoch or the gaps change meanwhile, and it returned no error.
- **Fix:** If the dropped page had changes, the call is `unavailable`.
- **Cost:** A consumer repeats one call.
- **Tests:** `sim.TestAFeedGivesNoEmptyPageAmidASwitch`.
