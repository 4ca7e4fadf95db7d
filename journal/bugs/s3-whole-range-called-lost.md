# Sound bundles were called lost on a server that ignores a range

- **Found by** a model tester, whose mock answered a range over a whole object with 200, as HTTP allows.
- **Showed as** one bundle that was uploaded again and again, and reported as "missing or altered".
- **Cause:** any reply without the exact `Content-Range` was taken for a short object.
- **Fix:** only a size that the server states makes an object short. A whole object serves for a part at its start, and any other mismatch is called the server's fault.
  Setting an archive reads a part of the marker, so a server that sends no parts is refused before history depends on it.
- **Cost:** one more request when the archive is set.
- **Test:** `TestAServerThatIgnoresRangesLosesNoBundle`.
