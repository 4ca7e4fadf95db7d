# A withdrawn provider key worked for as long as the key endpoint was down

- **Found:** a model read the manual for unsafe defaults.
- **Cause:** a failed fetch kept the last keys, and only the time of the attempt was recorded. Whoever had a stolen key, and could keep a node from the provider, could sign new tokens for ever.
- **Fix:** keys are trusted for an hour after the last fetch that worked. Tokens then get `unavailable`, and each asks for the keys again.
- **Cost:** in a longer outage, users whose tokens last over an hour are shut out sooner. The hour was chosen, not measured.
- **Test:** `TestAWithdrawnKeyEndsThoughItsEndpointIsDown`, in internal/access/auth.
