# A renamed user could start their own plan

- **Found by:** A model tester.
- **How it showed:** With `second_operator` on, `oidc:ann` made a plan. Another operator changed the prefix, and the same token started the plan as `corp:ann`.
- **Cause:** The planner's recorded name was compared only with the caller's present one.
- **Fix:** It is also compared with the names that earlier settings give the caller's token, as revocations are.
- **Cost:** A user whose former name is now the planner's is refused too. No format changes.
- **Test:** `TestARenamedPlannerIsNoSecondOperator`, in internal/api/service.
- **Later:** users [can no longer be renamed](../fixed-user-names.md). `rename_test.go` in internal/api/service tests the refusal, and `former_names_test.go` the names that are already stored.
