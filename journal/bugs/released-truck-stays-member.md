# A dominated truck stayed in answers, even after its removal (F1)

Found by an independent tester of 0.7.0, a model. With 400 overlapping clouds, 16 standing queries and some one-shot queries, 8 trucks moved, and all 16 answers were wrong without `stale`.
A later move or resumption of those queries failed the zone with a `NullPointerException` in `ZoneTrucks.copyId`.

**Cause.** A partial certificate ignores a rival that becomes a witness, because its members learn of that from their watches. A truck with kept products has no watches, and its products get that news.
If the same batch released the products, the news was lost, and `returnToProofs` marked only the queries that the new certificate does not prune. No later change reached the pruned pair,
so its stored value outlived the truck, and `copyId` found no truck for it.

**Fix.** Every release marks the queries of each lane with a value as dirty (`ProductTable.releaseTruck`). Deleting kept products was no option: they make some fleets 2 to 3 times cheaper ([kept products](../kept-products.md)).

**Cost.** One pass over a truck's lanes at its release. See [the measurements](../transition-simulation.md#cost).

**Test.** `TransitionSimulationTest`, and "release that keeps a pruned member" in `PlantedFaultTest`, which reverts the fix. The simulation ends each run with a resumption after the removal of all trucks.
The exception that was once seen at the full load was not reproduced there. Its stack is the one that this bug gives, and the audit found no other stored value without a truck.
