# A JSON array of numbers that was cut short was read as a plain list of keys

- **Found by:** A model tester, as a lead. A unit test showed it.
- **How it showed:** The lines `[` and `1001,` gave the keys `[` and `1001`, with no error, so the rest of the list was missed.
- **Cause:** An array that began with a number counted as JSON only if its first MiB was valid as a whole.
- **Fix:** A first line that is a bracket and nothing but numbers begins JSON.
- **Cost:** In a plain list, a first key such as `[1` needs quotes.
- **Test:** `intake.TestAnArrayOfNumbersIsReadWholeOrRefused`.
