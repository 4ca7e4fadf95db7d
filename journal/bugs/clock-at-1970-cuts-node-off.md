# A clock that read 1970 cut its node off

- **Found by** a model tester. The node could make no new connection, and a node that joined through it got a certificate that had expired.
- **Cause.** Certificates were dated 30 years either side of the machine's clock, and checked against that clock.
- **Fix.** They run from 1950 to 9999. Nodes check each other's at a fixed time, which also suits those that the release made.
- **Cost.** None, but a certificate that the release made on a clock at 1970 stays void.
- **Test.** `TestNoClockIsWrongEnoughToFailACertificate`.
