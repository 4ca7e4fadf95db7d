# A refused change of settings stayed on record as if it applied

- **Found by** a model tester, with the control group down.
- **Cause.** The request was written to `_cluster/settings` first, whatever came of it.
- **Fix.** The request goes to `_cluster/request/_settings`. `_cluster/settings` is written from the layout, in the same way as a node's record, by the node that was asked or else by the control group's leader.
- **Cost.** The actor of `_cluster/settings` is now `_cluster`, and its value has all the settings. The layout has one more field.
- **Test.** `TestARefusedChangeOfSettingsIsNotOnRecordAsInForce`.
