# With a mapper of your own, the Java client cut 1.5 to 1

- **Found by** a model tester, before any release.
- **Showed:** After `Builder.mapper(new ObjectMapper())`, `as` read 1.5 into an `int` or a `long` as 1, so an edit would have saved that. The client's own mapper refused it. With either, a `JsonNode` field of a class turned `100.00` into `1E+2`.
- **Cause:** Those are Jackson's defaults. The copy of the caller's mapper got only one of the client's settings.
- **Fix:** `Json.exact` sets both mappers.
- **Test:** `RecordsTest.noMapperAltersANumber`.
