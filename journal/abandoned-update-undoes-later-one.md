# An update that had timed out undid a later one of its writer

**Found by** an independent tester, a model, in all three clients.

**How it showed.** An update without a time waited in a paused gateway until its client gave up. The same writer then booked the truck with `observed_at_ms`, through another gateway. When the first gateway
continued, its update got the current time and undid the booking.

**Causes.**

1. Only a later numbered update stopped an abandoned one, and updates with a time have no number.
2. Java's `applyUpdates` took the next writer id from a queue, so consecutive calls of one thread could have different ids.

**Fix.** A writer remembers each truck's abandoned update. The truck's next update with a time repeats that number, and the partition records it as executed. A Java thread keeps a writer id that has abandoned updates.

Giving the timed update a number of its own was rejected. If it is first numbered at a retry, a later update of its truck can already have a lower number, and would be dropped.
A stack of writer ids passed the test with one thread, but another thread can take the id between two calls.

An abandoned update with a time needs none of this, because its time orders it.

**Cost.** One entry in the client per truck with an abandoned update, until that truck's next acknowledgement. A server before 0.5.0 refuses the update that repeats a number, so servers are upgraded first.

**Tests.** `NumberedUpdateTest.timedUpdateAppliesAndCancelsAnAbandonedUpdateForGood`, `UpdateWriterTest.timedUpdateCancelsTheAbandonedUpdateOfItsTruckOnce` and
`threadKeepsTheWriterIdOfItsAbandonedUpdateWhileOthersWrite`, and one test in each of the other clients.
