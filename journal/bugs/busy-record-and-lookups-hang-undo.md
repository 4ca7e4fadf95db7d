# A busy record and many lookups made an undo hang for good

- **Found by:** A tester (a model).
- **How it shows:** One damaged record had 135,000 edits in four indexed fields, and over 4,096 lookups were declared. The plan never ended, and errors blamed a leader that did not answer.
- **Cause:** A reply had all of a key's places for every field: 154 MB, where a message may have 128 MiB. The driver took the failed call for an interruption, and asked again.
- **Fix:** Places come in pieces, a field at a time, and count toward the search's memory. A search that still cannot tell them gives way to windows. Verdicts, and lookups that are left to the groups, are bounded by bytes too. Any answer that does not fit a message now fails with its method and its size.
- **Cost:** Each piece repeats its key's versions, which at most doubles the bytes.
- **Tests:** `trace.TestABusyKeysPlacesComeInManyReplies` and `trace.TestLookupsThatAreLeftToTheGroupsFitAMessage`. The bound on verdicts and the new error have none.
