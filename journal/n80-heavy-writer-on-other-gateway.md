# N80: a heavy writer delays the answers of another gateway

**Found by** an independent tester, a model. A repricing through one gateway delayed the queries on another by 16 to 18 s.

**Open.** No fix has been tried since 0.2.0.

**Cause.** The burst window follows only the cuts of its own gateway. Without queries it admits everything, and the rate limits begin only after control reports a lag. A fix needs the age of the other gateways' cuts within a round trip.

**Test.** `AdmissionFreshnessTest.burstThroughAGatewayWithoutQueriesStaysFresh`, expected to fail, lags by 10 s, against 0.7 s with queries. It models the zones as a queue.
