# Legal records stopped a Java feed

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** Many names that are alike overflowed Jackson's table of names. A number of 5,000 digits gave `unavailable`. An emoji was sent as 12 bytes, so a record of 400 KB could not be saved back.
- **Cause:** Jackson's parser has limits that a node does not.
- **Fix:** `JsonReader` reads replies. Turning the table off and lifting the limits by reflection was tried first, but Debian's build ignores a factory's own limits. Requests are written as text, and then encoded.
- **Cost:** 130 lines.
- **Test:** `RecordsTest.anyLegalRecordIsReadAndSavedBack`, `JsonReaderTest`.
