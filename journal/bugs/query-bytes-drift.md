# A zone's count of its queries' bytes drifted between batches

Found by a model, with the transition simulation: 58 of its first 400 seeds reported a negative usage.

**Cause.** A scan subtracted its queries' bytes before it added them again. For a new window, that subtracted 160 bytes that had never been added. Moves and closings subtracted
after their watches were gone, so those stayed counted. Each batch counted from scratch, so the error lasted only until the next one.

**Fix.** A query's bytes are subtracted before a move or a closing changes anything, and a batch with windows counts them again after their update. `auditState` requires the exact count.

**Cost.** One more pass over the queries in a batch with windows.

**Test.** `TransitionSimulationTest`.

## The removal of an unused slot

The same simulation found that `putTruck(slot, null)` for a slot above all earlier ones threw an `ArrayIndexOutOfBoundsException`, in 2 of 1,000 seeds. No node could do that, because `Zone` skips such a removal. `ZoneTrucks.put` now ignores it too.
