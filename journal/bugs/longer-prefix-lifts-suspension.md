# A longer `subject_prefix` lifted a suspension

- **Found by:** A model tester.
- **How it showed:** `oidc:corp-eve` was suspended, the prefix `oidc:` became `oidc:corp-`, and she wrote as `oidc:corp-corp-eve`.
- **Cause:** The check took any suspended name under the longer prefix for a user's new name.
- **Fix:** Such a name can be one user's new name and another's old one. So a prefix that extends the old one is refused while a user is suspended. Every prefix extends the empty one of 0.1.0, so there [the operator marks the new names](first-prefix-lifts-suspension.md).
- **Cost:** With a user suspended, a longer prefix takes two changes, by way of an unrelated one.
- **Test:** `TestALongerPrefixLiftsNoSuspension`, in internal/api/service, and `editedProvider`, in `TestFromTheFirstRelease`.
- **Later:** users [can no longer be renamed](../fixed-user-names.md). `rename_test.go` in internal/api/service tests the refusal, and `former_names_test.go` the names that are already stored.
