# The dry run of `conflicts resolve --from-file` passed rows that a guard refuses

- **Found by:** A tester (a model).
- **How it showed:** It said that three conflicts would be resolved. The run resolved two, and failed the third as `guard_violated`.
- **Cause:** Only the importer knew how to foresee guards.
- **Fix:** Both tools use internal/tools/foresight. The dry run judges each row against its conflict's last good value, and counts the file toward limits.
- **Cost:** Two more calls.
- **Test:** `TestADryRunForeseesWhatGuardsRefuse`, in internal/tools/settler.
