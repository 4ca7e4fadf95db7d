# A field that was named by an Enum's member came back empty

- **Found by:** A model tester, with a script.
- **How it shows:** `get(key, fields=[Field.PREMIUM])` gives `{}`. A member of a plain `Enum` as a prefix finds no records.
- **Cause:** `urlencode` sends any object's `str`, which for a member is `Field.PREMIUM`.
- **Fix:** The client spells a query's values as it does a body's. Text and numbers stand for their values, and any other member is a `TypeError`.
- **Test:** `test_an_enum_stands_for_its_value_or_is_refused`, in python/test_runs.py.
