# Elections repeated on links with a round trip of 3 s

**Found by** a shift of the simulation's seeds. `DelayedNodeTest.everyGatewayCreatesAndReadsTrucksIfAllLinksAreSlow` passed with its two seeds, but not with many others.

**Cause.** The timeout of an election round grew only to 1.2 to 2.4 s in its first five rounds, and a voter paused its own campaign for at most 2.4 s. So a candidate gave up before the votes arrived, and a voter deposed the winner before its first heartbeat.
A winner also stepped down before its first append was answered, because the sparse messages of an election had given it no round trip.

| version | failed seeds of 60 |
| --- | --- |
| 0.6.0 | 13 |
| with the new clock samples, which shift the seeds | 22 |
| a granted vote raises the leader timeout | 17 |
| also, a round and a voter's pause last at least the node's shortest round trip to any peer | 0 |

The first fix alone is within the noise, and the second was not run without it. The shortest round trip is used so that one slow peer delays no election. A node with a fast link to a peer outside the group therefore gains nothing.
