# A plan that was started while it linked never marked

- **Found by:** A tester (a model).
- **How it shows:** Its status said `mark`, no target had one, and `if_clean` passed.
- **Cause:** The driver linked first, and then sent the order to mark only if the pass was still dry.
- **Fix:** It sends [the order](recovery-leaves-damage-unmarked.md) in every state, beside its other work.
- **Cost:** None.
- **Tests:** `sim.TestAPlanThatIsStartedWhileItLinksMarks`.
