# A read with witnesses did not wait for a recovery's repair

Fixed.

- **Found by:** A model that listed a leader's checks, so as to give them to followers.
- **How it shows:** No run showed it. After a recovery a group confirms no read until it is repaired, but a get that came with a witness was answered.
- **Cause:** `AskWitnesses` took any leadership. Audits made the check themselves, and gets did not.
- **Fix:** It makes the check for both.
- **Test:** `replica.TestWitnessesConfirmNoReadBeforeARecoverysRepair`.
