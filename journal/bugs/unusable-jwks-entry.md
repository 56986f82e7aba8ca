# One unusable entry of a key set kept a withdrawn key valid

**Found by** an independent tester of 0.7.0, a model (F58). The provider replaced its key and also published an EC entry without `y`. The old key's tokens stayed valid, and after a restart every JWT got 503.

**Cause.** `JWKSet.parse` refuses the whole set for one malformed entry, and the node then kept its last keys.

**Fix.** `JwksSource` parses each entry, and logs and skips the unusable ones, as RFC 7517 says. A set without a usable key withdraws all keys.
The same kind, found by a model while fixing this: a P-384 key before a P-256 key with the same `kid` ended the verification with an error. Keys on other curves are now left out.

**Tests.** `JwtVerifierTest.unusableEntryDoesNotKeepAWithdrawnKey` and `keyOnAnotherCurveDoesNotHideTheNextKey`.
