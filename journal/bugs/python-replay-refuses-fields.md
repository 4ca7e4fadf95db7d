# A Python replay failed an edit that read some fields

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** Each was left open with a `TypeError`.
- **Cause:** A rerun had only a transaction's signatures.
- **Fix:** It has an edit's too, and cuts records down as a node does.
- **Cost:** None.
- **Test:** `test_a_replay_reads_named_fields` in python/test_recant.py.
