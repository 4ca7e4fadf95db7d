# A restore of an overtaken key discarded a change that its review did not name

- **Found by:** The model that fixed the rules of conflicts.
- **How it showed:** In a scenario on real nodes, a restore by key erased an older change that was not among the conflict's later actors and fields. Bulk restores skip such keys.
- **Cause:** A review named the changes from the onset on. When the onset is off the line, the value before it can also lack changes below it.
- **Fix:** In that case the review walks back from both values until their lines meet. What only the present one has is flagged, and named.
- **Cost:** Such a review reads older history, within the same limit of 200,000 changes. A conflict's first page walks its line once more.
- **Test:** `TestSpec/reviews/overtaken`, and the model behind `TestSpec/random_resolves`.
