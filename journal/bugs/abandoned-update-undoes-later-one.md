# An update that had timed out undid a later one of its writer

**Found by** an independent tester, a model, in all three clients.

**How it showed.** An update without a time waited in a paused gateway until its client gave up. The same writer then booked the truck with `observed_at_ms`, through another gateway. When the first gateway
continued, its update got the current time and undid the booking.

**Causes.**

1. Only a later numbered update stopped an abandoned one, and updates with a time have no number.
2. Java's `applyUpdates` took the next writer id from a queue, so consecutive calls of one thread could have different ids.

**Fix.** A writer remembers each truck's abandoned update. The truck's next update with a time repeats that number, and the partition records it as executed. Overlapping `applyUpdates` calls share one writer, as in the other clients, and a new writer takes the id of the last closed one.

Giving the timed update a number of its own was rejected. If it is first numbered at a retry, a later update of its truck can already have a lower number, and would be dropped.
A stack of writer ids alone passed the test with one thread, but another thread can take the id between two calls.
Keeping the id in a thread-local variable was committed, and another tester, a model, showed that it broke consecutive calls on a thread pool, which had worked.
A third showed that an explicit writer could take the shared writer's id between two calls. That id is now reserved while it has abandoned updates, so an explicit writer that follows a failed call no longer inherits it, as it did in 0.4.0.

An abandoned update with a time needs none of this, because its time orders it.

**Cost.** One entry in the client per truck with an abandoned update, until that truck's next acknowledgement. A server before 0.5.0 refuses the update that repeats a number, so servers are upgraded first.
A small `applyUpdates` call can wait for the batch interval, or behind the pending updates of a large one.

**Tests.** `NumberedUpdateTest.timedUpdateAppliesAndCancelsAnAbandonedUpdateForGood`, `UpdateWriterTest.timedUpdateCancelsTheAbandonedUpdateOfItsTruckOnce` and
the two tests of the writer id of an abandoned update, and one test in each of the other clients.
