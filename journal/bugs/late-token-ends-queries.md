# Standing queries ended if the token provider was 10 s late

**Found by** an independent tester of 0.7.0, a model, in all three clients. The provider returned its expired token for 20 s, and the queries never resumed.

**Cause.** Streams shared the rule of calls, for which a refusal is final after 10 s. A caller can repeat a call, but nothing restarts a query.

**Fix.** Once a gateway has accepted any token of the provider, the stream treats each refusal as a disconnect. A wrong first token, a fixed token and `PERMISSION_DENIED` still end the queries.

**Cost.** The queries of a revoked user stay disconnected, with the cause as their error, and their client keeps asking its provider once a second.

**Tests.** `TokenProviderTest.standingQueryWaitsForAValidTokenWithoutALimit`, and its equivalents in JavaScript and Python.
