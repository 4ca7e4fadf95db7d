# A rule could not reach through a name with a dot

- **Found by:** A model tester.
- **How it showed:** With Keycloak's client `recant.example.com`, every user was `forbidden`.
- **Cause:** A path was cut only at its first dot.
- **Fix:** Each dot is tried, the first first. So a path that found a claim still finds that one.
- **Test:** `auth.TestAPathReachesThroughNamesWithDots`.
