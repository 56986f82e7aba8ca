# A resumed query among dense trucks froze

Found by an independent tester, a model. After one reconnect the query got no more changes but stayed `stale: false`. Another client's answer went wrong, or the zone failed.

**Cause.** `ZoneEvaluator.resumeQueries` closed and added the same `Query`, and the overlap detector built a tile tree in between.
The query kept its leaf of the older tree, so `TileTree.tryUpdateQuery` overwrote another query's leaf and never added it.

**Fix.** A tree owns its leaf indices, and checks that it holds a query before it follows it. An open query is no longer closed
for a resume: it gets its stored and dense entries as they are. `QuerySet` throws on a second registration or removal, which fails the zone.

**Cost.** None. A resume among dense trucks no longer evaluates them.

**Tests.** `QuerySetTest.queryThatReturnsAfterANewTreeIsInTheNextTree`, and two new simulations. The old ones resumed one query at a time, and
had no undelegated overlap beside a delegated one. With the engine of fad6b65, 20 of 120 seeds of
`SimulationTest.everyAnswerOfARelocatedQueryIsExact` and 4 of 6 of `ZoneSimulationTest.relocatedQueriesAmongDenseTrucksStayExact` fail, from this bug or N3.
