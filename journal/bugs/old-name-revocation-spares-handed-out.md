# Revoking a user's old name spared what she had handed out

- **Found by:** A model that tested [the correction of an editable claim](editable-subject-claim-is-accepted.md), before any release had it.
- **How it showed:** On three real nodes. After a correction, `sso:2` issued a token. Revoking her old name, `oidc:eve`, succeeded and stopped her own token, but not that one.
- **Cause:** A provider's token carries the former claim. A token that it issues carries only the new name.
- **Fix:** A revocation of a name under the prefix of a corrected claim is refused, and the refusal says how the new name is made. Putting the old name in the lineage would not do, as the user can edit it.
- **Left:** A bare name, such as `eve`, may be a job's and is not refused. If the old prefix was the default, it also stops that user's own tokens, and [not what she has handed out](bare-old-name-revocation-spares-handed-out.md). Old names from a change of claim under 0.2.0 are refused only if that too left an editable claim.
- **Cost:** A token of the cluster's own under the old prefix must be revoked by its ID.
- **Test:** `service.TestACorrectedClaimLetsNoRevokedUserIn`.
