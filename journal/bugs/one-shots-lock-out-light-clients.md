# N46: one client's one-shot queries locked out light clients

**Found by** an independent tester, a model, with 50 concurrent queries for 10,000 members with details.

**Cause.** They were admitted at an estimate of 2,000 and cost 80,000 each. The difference went to the one balance, whose debt refused everyone.

**Fix.** Light clients are judged by a second balance, of which one client can take at most a second's worth. Queued queries are refused once their
estimate proves too low. The recorded debt is at most 10 s, and one estimate cannot fill the limit on pending queries.

Never refusing a light client was rejected: each new connection is one, so nothing would be bounded.

**Cost.** Light clients can briefly use the rate again while a heavy client's debt is paid.

**Test.** `OneShotBudgetTest.underestimatedQueriesOfOneClientDoNotRefuseALightClient`.
