# The list of suspensions showed a limited token what lay outside

- **Found by:** A tester (a model).
- **How it shows:** An auditor of `east/` read a key under `west/`, and a wider rollback's reason.
- **Cause:** The list checked only the role, and a suspension's reason is a rollback's or names the refused key.
- **Fix:** A limited token gets no reasons.
- **Cost:** It no longer sees those that are about its own keys either.
- **Tests:** "guards/hidden reasons" in `spec.TestSpec`.
