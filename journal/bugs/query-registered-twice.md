# Equal queries left one registered twice

Found by an independent tester, a model. After a drain or a pause, one of two equal queries got the changes of a pickup that it had left, or its zone failed.

**Cause.** A deferred opening added a detached query to its `OpeningGroup`. An equal opening in the same group resumed that query and added it again.

**Fix.** The group's resumptions are a set. The engine rejects a list with a repeated query, and a second registration.

**Cost.** One hash set per group.

**Tests.** `ZoneSimulationTest.relocatedQueriesAmongDenseTrucksStayExact` fails in 6 of 6 seeds with the coordinator of fad6b65. The older scenario gave
each query its own stream and never deferred one. `QuerySetTest.rejectsASecondRegistrationAndASecondRemoval` covers the guard.
