# A recovery left members of a complete undo neither reverted nor listed

One group went back to before a rollback had stored its units, while the others kept their reverts. After a resume, the rollback was complete with 67 of its 90 keys.
The group no longer knew the targets that its selector did not name. The guard for this case covered only those that it named.

Each group now ends its part of the units with one more row. If a recovery finds that missing, it cancels the rollback and has it linked again, so that its lists are right.
A new rollback with the same selector reverts what is left. To go on with the old one would need its batches numbered afresh under the other groups' cursors.

Test: `TestAnUndoThatARecoveryHasTornIsMended`.
