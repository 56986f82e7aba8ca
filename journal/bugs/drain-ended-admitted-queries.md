# A drain ended queries that were admitted and fresh

Found by an independent tester, a model. A yard grew around 60 queries with a threshold of 1e-6. A drain of their coordinator then ended 22 with `RESOURCE_EXHAUSTED`.

## Cause

The new zone applied its budget of CPU time to a relocation as to a new query, with the current estimate.

## Fix

The gateway marks an opening whose revision a zone has already answered, and that budget admits it. The gateway decides this, because a client could reuse a resume token.
The memory limit still applies, since it protects the node. So does the budget for a query that is subscribed again on a new stream.

## Cost

The new zone can exceed the budget as far as the old one did, or as two did after a merge.

## Tests

`QueryBudgetTest.relocationOfAnAdmittedQueryIsNotRefusedPastTheLimit`.
