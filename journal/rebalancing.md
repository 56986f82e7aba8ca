# Moving zones and leaders under load

## Problem

At scale 1.0 on 5 machines of 8 vCPUs, adding a node, draining one and restarting the others in turn left some queries stale
for two minutes, and the cluster recovered only when the load ended. No answer was wrong. The logs showed a chain:

1. A zone took 25 s and more to load, so a stopping node's handover timed out. Its zones then loaded a second time at their
   fallbacks, and a third time when it returned.
2. Loading zones held all threads of the one engine pool, and a partition that waits for a thread delays every zone's cut.
3. The restarted node ran the engine before the JVM had compiled it. One tick of a partition took 7.8 s.
4. Control went on moving a leader every 3 s, each with a snapshot for every zone.
5. When the stall ended, a client's probe of another gateway was answered before its own stream's next frame. So it took its
   gateway for broken: 41,000 queries reconnected, each with a whole first answer.

## Hiding trucks on arrival

A zone used to give every truck of the snapshots a slot and a certificate, and then hid two thirds of them over ten cuts. Now
it tests each arriving truck against those that it has, and takes the largest snapshots first, because they come from nearby.
The index is refreshed only when half of it has changed: a witness that is missed merely leaves a candidate.

One zone of scale 1.0 in process, on one thread, seven zones each:

| | CPU time until settled | candidates at the first cut | allocated | retained |
| --- | --- | --- | --- | --- |
| before | 5.2 to 7.8 s | 366,000 to 409,000 | 2.3 to 3.7 GB | 198 to 215 MB |
| after | 2.0 to 3.3 s | 140,000 to 175,000 | 1.1 to 1.5 GB | 135 to 173 MB |

Steady CPU time did not change (1.47 against 1.43 cores for the zones at scale 0.32). Not built: hiding after each snapshot
with the old method, which would have built the index's layout 40 times.

## Pools

Partitions, loaded zones, loading zones and loading standbys have a pool each, at nice 5, 5, 8 and 15.

**Wrong guess:** that loaded zones should yield to the network threads too. At nice 7, on 26 saturated vCPUs, the p99 of
acknowledgements fell from 237 to 195 ms, but that of freshness rose from 676 to 816 ms (one run each).

## The other changes

They were not measured apart.

- A node runs the engines on 18,000 synthetic trucks at its start, for about 5 s at nice 15. Building the real certificates on
  a follower before a transfer would also remove the pause of that build, but needs a new step in the control protocol.
- No costly leader moves to a node that loads zones. **Failure:** at first none moved while any zone loaded. After a power loss of
  six machines at scale 1.0, one node won 14 of 40 elections, was saturated, and so could not load its zones, which kept its
  leaders from moving: 1,553 queries stayed stale for 189 s.
- A stopping node waits up to 25 s for its successors instead of 8 s, and a successor counts as ready once it has settled.
- A client waits half its silence timeout after a fresh probe, and switches only if its own stream is still stale.
- A blocked zone alternates between taking only the blocking partitions' batches and taking all, and retracts all filters
  after 16 rounds instead of 6. After a long tick many filters have one supporter left, and advancing a few partitions at a
  time broke those one by one. At scale 3, two zones had ended with 1.4 million candidates and no filters that way.

## Result

Scale 0.7, three nodes and the driver on 26 vCPUs, one run: a restart with SIGTERM, then 2 s after it a SIGKILL of another node
and its restart. Freshness peaked at 12 s and 16 s, and was back under 1 s within 25 s of each. Much of that time the CPUs were
idle: these virtual machines take 3 to 4 s per GB for the first touch of memory, and a takeover needs 1.5 GB per survivor.

A leader change still sent every zone a whole snapshot, 55 MB per partition, until [inventories](inventories.md).
