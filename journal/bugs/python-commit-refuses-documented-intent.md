# Python's `commit` and single writes refused an intent as a pair

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** They were `invalid`. A refused write also lacked its `request_id`.
- **Cause:** Only an edit converted the pair.
- **Fix:** One function converts it for every write. Each refusal in a batch gets the request's ID, and keeps its `guard` after a lost reply.
- **Cost:** None.
- **Test:** `test_every_write_takes_an_intent_as_a_pair`, `test_a_refused_write_names_its_request` in python/test_recant.py.
