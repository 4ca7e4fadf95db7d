# Revoking a user's bare old name spares what she has handed out

- **Found by:** A model that tested [the refusal of old names](old-name-revocation-spares-handed-out.md), before any release had it.
- **How it showed:** On three real nodes, in 2 runs of 2. The claim was corrected from `preferred_username` under `oidc:` to `sub` under `sso:`, and then `sso:2` issued a token. Revoking `eve` succeeded and stopped her own token, but not that one. With no correction, both ended.
- **Cause:** `revocableAs` lets a bare name stand for a former one under the default prefix. A token that she issues carries only her new name. `checkNotFormerName` lets a bare name pass, as it may be a job's.
- **Fix:** None yet, and none was tried. Honouring a bare old name only in revocations from before the correction needs the time of that in the policy. Until then, revoke the new name with its prefix.
- **Test:** `service.TestRevokingABareOldNameEndsAllOrNothing`, which is expected to fail.
