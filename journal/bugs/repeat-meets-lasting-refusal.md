# A proxy's own repeat of an applied write can meet a lasting refusal

- **Found by:** a model developer, while fixing [the passing refusals](library-resend-hides-applied-write.md).
- **How it showed:** A PUT with no idempotency key is applied, and the same bytes then get `exists`. A caller whose proxy sent both sees only that. From the code: a repeat that has a key gets `unauthenticated` or `forbidden` if its token ended or lost a role between the attempts, and `invalid` if its causal token is in the future because the time was set back.
- **Cause:** With no key, a repeat is the same as another caller's write of that value. The other refusals come before the key is looked up.
- **Fix:** No node can tell the two apart, so the refusal stands, and the promise says that a code speaks for its own attempt. The message now says when the version in the way is the same actor's equal write. And `recant node --require-idempotency-keys` refuses HTTP writes with no key. That is a node's flag, since a proxy stands before particular nodes, and it is off by default, since it would refuse every plain `curl`.
- **Rejected,** without being built:
  - `outcome_unknown` for every such refusal. No retry would end it, so a PUT could never learn that it lost a race or needs a new token.
  - Taking an equal write by the same actor for the first attempt. Two callers who each add one to a counter would both be told that they had, or both be left in doubt.
  - Looking the key up for a token that has ended. The first attempt may still be on its way, so the refusal would have to be stored, and a revoked token could then make the cluster write.
- **Cost:** Behind a proxy that repeats, give each write a key, and after `unauthenticated` send it again with that key and a new token. Or use `POST /v1/write` with the key in each item, as the Python client does.
- **Test:** `TestARepeatWithNoKeyIsToldThatItMetItsOwnWrite` and `TestANodeCanRefuseHTTPWritesWithNoKey`, in internal/api/httpapi.
