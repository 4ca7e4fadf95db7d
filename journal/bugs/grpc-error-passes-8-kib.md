# A refusal could pass 8 KiB of trailers

- **Found by:** A model tester.
- **How it showed:** With a key of control characters, HAProxy turned `ALREADY_EXISTS` into `INTERNAL`.
- **Cause:** The quoted key stood in a status three times.
- **Fix:** The middle of a long message is cut. The detail's `key` stays whole.
- **Test:** `recantpb.TestAStatusFitsInStockTrailers`.
