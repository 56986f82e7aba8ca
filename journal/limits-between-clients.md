# What one client can still do to another

A model went through K43, K44, K46, K47 and K76. The arguments are from reasoning, and nothing here was measured again.

| Entry | Changed | Why the rest is open | Expected failure |
| --- | --- | --- | --- |
| K43, forged JWTs | A refusal is cached for 1 s, so a repeated token costs one check. | A forger varies its token, and only the signature tells it from a new valid one. A budget of checks would refuse valid tokens, and behind a proxy it has no address to charge. Checking on a thread of its own would protect cached tokens, but makes the admission of every route asynchronous. That was not built. | `ClientFairnessTest.forgedTokensOnAnAuthenticatedConnectionCostBoundedChecks` |
| K44, filters | Nothing | A share per connection is evaded by more connections. A share per subject would lower the limit of the many deployments in which all dispatchers have one token. So a fix must end running queries of the largest subject when another arrives. That was not built. | `ClientFairnessTest.filtersOfOneSubjectLeaveCapacityForAnother` |
| K46, connection floods | Nothing | Before its handshake, a valid connection equals an idle one. Giving the first ones less time [livelocked valid bursts](bugs/connection-burst.md), and the kernel's queue is out of a node's reach. | `ConnectionBurstTest.startOfAFloodDelaysNoClient` |
| K47, audit log | Each subject has its own 20 refusals a second, up to 200 in all, so one cannot hide another's. | With a stalled reader and bounded memory, a node must drop lines or stop holds and admin calls, including those that would repair it. Blocking [cost a cluster its control leader](bugs/blocked-standard-output.md). A file of its own would be a new feature, with rotation and a quota. | `NodeLogTest.blockedOutputLosesNoAuditEntry` |
| K76, a step of over 12 hours | Nothing | [The earlier argument](bugs/clock-correction-fails-untimed-update.md) holds: such a time equals a sender's own wrong one, and once accepted it would reach every partition's watermark through evictions and freed rows. | `NumberedUpdateTest.sendTimeFromBeforeAClockCorrectionOfADayApplies` |
