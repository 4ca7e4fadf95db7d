# A fenced node lets in an operator who was revoked later

- **Found by:** A model. It is what remains of [a takeover](revoked-operator-takes-over-by-fenced.md).
- **How it shows:** The revoked operator gets that node's status. Nor does sign-in keep them from a recovery there, while it reaches no node of the later epoch.
- **Not shown:** That recovery. One fenced node of three refused it for hearing too few clocks, both when cut off and with the others emptied. A fenced majority was not tried.
- **Cause:** A fenced node goes by its own sign-in policy, and hears of no later change.
- **Why it is open:** Its operators must be able to go back to its history, and taking the other history's revocations has [locked the last one out](dropped-revocation-ends-last-operator.md). A node that is cut off cannot tell whether the others are destroyed or serving.
- **Meanwhile:** Stop a fenced node that you are not using.
- **Test:** `TestAFencedNodeRefusesAnOperatorWhoWasRevokedLater`, in internal/verify/sim, which is expected to fail. It covers the status.
