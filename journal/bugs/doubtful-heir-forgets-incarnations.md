# An heir that was born doubtful started with no incarnations

- **Found by** a model tester, from the code. It was not shown on a running cluster.
- **Cause.** Such an heir numbered its incarnation from one. If all were born so, a node that went back to a machine from the time of the seal would make an heir with the seal's higher number, and pass as current.
- **Fix.** A doubt goes on from the incarnations in the parent's seal. It costs nothing.
- **Test.** `TestADoubtfulHeirOutnumbersItsParentsSeal`.
