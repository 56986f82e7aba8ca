# The clients did not renew a token that had had no success

**Found by** an independent tester of 0.7.0, a model, in all three clients. A token whose only call had ended with `NOT_FOUND` expired, and the next call failed with `UNAUTHENTICATED`.
I, a model, found the same for a token that expires during an outage.

**Cause.** A refusal was retried only if a call had succeeded since the last one, so that a wrong token fails at once.

**Fix.** Every final error but `UNAUTHENTICATED` counts as an acceptance. The first refusal of a token that the provider returned over 10 s ago is retried too. A wrong token is refused while it is new, so it still fails at once.

**Tests.** `TokenProviderTest.tokenWhoseOnlyResponseWasAnErrorIsRenewed`, `tokenThatHasExpiredDuringAnOutageIsRenewed`, and their equivalents in JavaScript and Python.
