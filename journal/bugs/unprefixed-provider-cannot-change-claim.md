# With 0.1.0's unprefixed provider, the steps for a new `subject_claim` were refused

- **Found by:** A model tester.
- **How it showed:** `eve` was suspended under settings with no prefix. The provider was removed, her new name `sso:E123` was suspended, and `eve` was resumed. Settings with the prefix `sso:` and a new claim were then refused.
- **Cause:** After the fix for [a longer prefix](longer-prefix-lifts-suspension.md), a name under the first prefix counted as new only if it was suspended without the prefix too. With a new claim the old name is another.
- **Fix:** That of [the first prefix](first-prefix-lifts-suspension.md): a name is new if it was suspended with the reason `new-name`. A user whom the provider itself calls `sso:E123` still holds the change up.
- **Cost:** None beyond that fix's.
- **Test:** `TestAnUnprefixedProviderCanChangeItsClaim`, in internal/api/service.
- **Later:** users [can no longer be renamed](../fixed-user-names.md). `rename_test.go` in internal/api/service tests the refusal, and `former_names_test.go` the names that are already stored.
