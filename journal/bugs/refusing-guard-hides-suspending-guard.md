# A guard that refused hid one that suspends

- **Found by:** A tester (a model).
- **How it shows:** A change that broke two rules was judged by the first guard's name alone. The job was not suspended, and the second breach was not listed.
- **Cause:** The gate returned at the first breach, and a transaction kept its first group's.
- **Fix:** Every guard is judged, and the reply names the gravest breach. From format 6 a vote carries all its group's breaches, so each guard counts one, and each actor is suspended.
- **Cost:** A refused change runs every rule. In a transaction across groups, a rule that only warns runs twice.
- **Tests:** "guards/several" in `spec.TestSpec`, across groups and in a partition.
