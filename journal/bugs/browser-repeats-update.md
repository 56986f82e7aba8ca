# In a browser, applied updates were reported as refused

Found by an independent tester, a model, in Chromium. After a connection reset and 30 s of overload, 773 of 1,000 applied updates had `RESOURCE_EXHAUSTED`, which means "not applied". Node.js and Python reported `UNKNOWN`.

**Cause.** Chromium sends a POST again if a reused connection fails before the response. `fetch` shows only the second response, so the client knew of no attempt with an unknown outcome.

**Fix.** In a browser, an attempt that ends with `RESOURCE_EXHAUSTED` counts as one that may have applied. The other final codes depend on the request and its token, so the first copy got them too.

**Cost.** There, a real refusal until the timeout ends with `UNKNOWN` too. A page cannot see whether its request was repeated.

**Test.** "an update that is refused until its timeout ends with UNKNOWN" in `updates.test.js` failed before the fix. It replaces the user agent; the tester's script uses Chromium.
