# A Python replay gave a function other arguments than it had had

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** A float came back as a `Decimal`, so 114 became 115. Tuples, enums and whole `Decimal`s changed too.
- **Cause:** Anything that could be written was accepted.
- **Fix:** A write is refused unless its intent's arguments decode as they were given. A whole `Decimal` is written with an exponent, so that it does.
- **Cost:** A program that passed floats, tuples or enums must convert them. Intents that 0.5.0 stored are given as `Decimal`s and lists.
- **Test:** `test_a_replay_gets_the_arguments_that_were_given` in python/test_recant.py.
