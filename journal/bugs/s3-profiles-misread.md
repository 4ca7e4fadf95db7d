# A `credential_process` could not ask at the terminal, and a profile took another's keys

- **Found by:** A model tester, against a stand-in for S3.
- **How it showed:** A helper that asks for a code stood still for its minute, though it had worked in 0.4.0. One that left an agent running failed after it had printed its keys. The profile `prod.backup` signed with the keys of `prod`, even if it had a `credential_process` or did not exist.
- **Causes:** The helper had a process group of its own, so that its children could be ended, and such a group is stopped when it reads the terminal. The agent kept the helper's output open, which Go reports as an error. The parser has a section inherit from the part of its name before a dot.
- **Fix:** Where there is a terminal, the helper stays in the caller's group, so its deadline ends only the shell. A helper that has ended well is believed. Sections inherit nothing.
- **Not chosen:** Handing the terminal to the helper's group. It must then be taken back, and Ctrl-C would end only the helper.
- **Tests:** `TestACredentialProcessMayAskAtTheTerminal`, `TestACredentialProcessMayLeaveAnAgentRunning` and `TestAProfileWithADotInItsNameHasOnlyItsOwnSettings`, in `shelf`.
