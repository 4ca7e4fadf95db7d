# Revoking a user's bare old name spared what she had handed out

- **Found by:** A model that tested [the refusal of old names](old-name-revocation-spares-handed-out.md).
- **How it showed:** On three real nodes. The claim was corrected from `preferred_username` under `oidc:` to `sub` under `sso:`, and then `sso:2` issued a token. Revoking `eve` succeeded and stopped her own token, but not that one.
- **Cause:** A bare name stands for a former one under the default prefix. A token that she issues carries only her new name. The refusal of old names let a bare one pass, as it may be a job's.
- **Fix:** After such a correction, a bare name is refused unless the records of tokens have it as a subject. The refusal says how the new name is made.
  If those records cannot be read within 2 s, the revocation goes ahead, and the reply is `outcome_unknown` with the same advice. So a shard that is down holds up no revocation.
- **Not chosen:** Putting her old name in what she issues, since she can edit it. Letting a bare name stop nobody, since the operator would believe that it had.
- **Open:** If one of the cluster's own tokens has ever had her old name, the name is taken for that job's. The revocation succeeds, stops her own token too, and spares what she issued. Revoking her new name ends it all.
  The cluster cannot tell whether any user had a given old name. Noting that name in the record of each token that she issues would miss those issued so far, and any that she issues while she has edited it. Refusing every bare name would leave no way to revoke a job by subject.
- **Tests:** `service.TestRevokingABareOldNameEndsAllOrNothing`, and `service.TestRevokingAnOldNameThatAJobHasTooEndsAllOrNothing`, which is expected to fail.
