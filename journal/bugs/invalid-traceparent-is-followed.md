# Three invalid forms of `traceparent` gave a request its ID

- **Found by:** A tester (a model).
- **How it showed:** The version `ff`, a parent of zeros, and more fields after version `00` were all taken. W3C Trace Context has such a header ignored.
- **Cause:** The pattern checked only the header's shape.
- **Fix:** Each gets a random ID.
- **Cost:** None.
- **Test:** `TestAnIDFollowsOnlyASoundTraceparent`, in internal/base/trail.
