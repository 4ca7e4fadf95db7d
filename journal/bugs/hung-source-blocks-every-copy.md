# Two copies from a disk that hung held up all of a node's copies

- **Found by:** A model tester, reading the code.
- **How it showed:** In the simulation, an emptied node never refilled, though a sound replica was up.
- **Cause:** A source that answers pings was waited for without limit, and a node fetches two copies at a time.
- **Fix:** A stream of a copy, of entries or of history is given up after 10 s with no message, and the next source is tried. The patience doubles each time, so a slow source still finishes.
- **Cost:** A source whose checkpoint takes over 10 s is asked again.
- **Test:** `TestCopiesFromADiskThatHangsGoToAnotherSource`.
