# Revoking a user's bare old name spared what she had handed out

- **Found by:** A model that tested [the refusal of old names](old-name-revocation-spares-handed-out.md).
- **How it showed:** On three real nodes. The claim was corrected from `preferred_username` under `oidc:` to `sub` under `sso:`, and then `sso:2` issued a token. Revoking `eve` succeeded and stopped her own token, but not that one.
- **Cause:** A bare name stands for a former one under the default prefix. A token that she issues carries only her new name. The refusal of old names let a bare one pass, as it may be a job's.
- **Fix:** After such a correction, a bare name is refused unless the records of tokens have it as a subject. The refusal says how the new name is made.
  If those records cannot be read within 2 s, the revocation goes ahead, and the reply is `outcome_unknown` with the same advice. So a shard that is down holds up no revocation.
- **Not chosen:** Putting her old name in what she issues, since she can edit it. Letting a bare name stop nobody, since the operator would believe that it had.
- **Limit:** If a job has her old name, the name is taken for the job's.
- **Test:** `service.TestRevokingABareOldNameEndsAllOrNothing`.
