# A write got another record's version

- **Found by** a model tester.
- **How it showed.** Of 600,000 patches under one idempotency key, 13 were acknowledged with another record's version and never applied.
- **Cause.** A retry row held only 32 bits of the record key's hash.
- **Fix.** The row ends in the whole key. That also lets a split give each row to the one heir that needs it. A row of release 0.1.0 is believed only if its version is the record's own.
- **Cost.** A row is longer by its key's length, and its value by 4 bytes.
- **Test.** `TestOneKeyForManyRecords` in internal/records.
