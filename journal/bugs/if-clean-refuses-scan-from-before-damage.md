# `if_clean` refused a scan from before the damage, after a resolve

- **Found by:** A tester (a model).
- **How it shows:** The scan had read only good versions, and the save got `marked`. No release had this.
- **Cause:** Only a revert names the version that it restores, so a resolve seemed to take back every one.
- **Fix:** For a resolve, the conflict index says whether the version was damaged.
- **Cost:** One look in that index.
- **Tests:** "marks of plans/hidden" in `spec.TestSpec`.
