# A preview gave a linked key no outcome

The preview's table from the trace's kinds to outcomes lacked `Linked`, so such samples had no `outcome`.
The check of the promises found it. They now say `conflict`, which the specification's `aPreviewCallsALinkedKeyAConflict` holds.
