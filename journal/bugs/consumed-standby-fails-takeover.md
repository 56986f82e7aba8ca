# A standby failed the zone that had taken it over

**Found by** a tester, a model, who killed the owner of a zone of 94,000 trucks, with two coordinators of 192 MB and 1,000 updates a second.
The successor's zone failed and loaded cold, so all 8 queries were reset, in 2 of 2 runs. 0.5.0 had no reset. No answer was wrong.

**Cause.** A regression of the [fix for first loads](first-load-exhausts-heap.md), since which standbys count against the limit of 95%. A successor discarded its standby only after its first own cut.
That cut holds the backlog of the takeover, and grows the certificates by a third. The sum was 181 MB with the standby and 172 MB without, and the limit 176 MB.

**Partly fixed.** Before a zone fails at that limit or for lack of contiguous memory, it discards its standbys whose streams have ended and that have no reader, and checks again. Its failure would have discarded them too.

| runs of the tester's case, on a busy machine | with resets |
| --- | --- |
| Before, by the tester | 2 of 2 |
| With the release only at the limit of 95% | 1 of 2. The log line with the cause was not kept. |
| With the release for contiguous memory too (chosen) | 0 of 3 |

So few runs do not prove that the second rule made the difference.

**Rejected.** Not counting the standby: in two larger cases of the tester, 0.5.0 exited with `OutOfMemoryError`.
Discarding it right after every takeover: another shard, or a zone that starts again before its first own cut, may still need it.

**Cost.** None below those limits. At them, a pass over the standbys, and with the serial collector at most one more full collection for each released standby.
Another shard that has not yet opened the released standby loads cold.

**Open.** After a power loss, a pause or a network partition, the owner's stream is still open at the takeover. That standby is not released, and can still fail the zone.

**Tests.** `ZoneAdmissionTest.takeoverReleasesItsStandbyInsteadOfFailing`, the three `standbyIsReleased` cases of `ZoneMemoryTest`, and one of `ZoneLogTest`.
`ZoneAdmissionTest.takeoverReleasesTheStandbyOfASilentOwner` is expected to fail.
