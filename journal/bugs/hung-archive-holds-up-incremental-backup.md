# With the archive hung, a plain backup took four minutes

- **Found by** a tester (a model).
- **Showed:** Images were due, and needed segments that had left. The backup exited 0 with no images after 244 s, against 2 s.
- **Cause:** An image's read of a bundle had the background's patience of a minute, and was tried four times.
- **Fix:** It now gives up after 5 s of silence, as any read that a caller waits for. The backup exits 0 after 24 s.
- **Cost:** An archive whose first byte takes over 5 s gives no images.
- **Left:** The four tries stay, as the next may reach a replica whose mount works.
- **Test:** `sim.TestImagesGiveUpOnAHungArchiveAsAReadDoes`.
