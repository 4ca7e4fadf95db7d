# The steps for correcting a claim lifted a suspension

- **Found by:** A model that tested [the correction of an editable claim](editable-subject-claim-is-accepted.md), before any release had it.
- **How it showed:** On three real nodes. After the documented steps, a suspended job wrote again, and so did a delegate under a user's suspended old name.
- **Cause:** The correction was refused until each old name had been resumed, as the sign that its new name was suspended.
- **Fix:** Nothing is resumed. The reason of the new name's suspension says which old name it follows, and each suspended old name needs one. Settings with no prefix, under which a job counted as a user, [cannot be corrected](corrected-claim-spares-tokens-of-0-1-0.md).
- **Cost:** None. The provider no longer has to be removed first.
- **Test:** `service.TestACorrectionResumesNobody`.
