# Failover at full load

## Problem

At scale 1.0 on three nodes, every query was fresh 29 s after a kill, and scale 3 did not recover from the loss of a partition
node. The presumed cause was that a new leader sends every zone a whole snapshot. That was one cause of five.

## Roofline

A node of three leads 13 partitions, and has 12 zones and 10,000 client queries. CPU time on one thread, in process:

| step | each | for that node |
| --- | --- | --- |
| A leader's certificates | 0.45 s | 6 s |
| Its streams | 8 ms per zone | 4 s |
| A zone's load, half screening and half certificates | 2 s, and 6 s at scale 3 | 24 s |
| A first answer, on the cluster | 1.5 to 2 ms | 17,000 of them: 30 s |
| Compiling the paths that only a failure takes (profile at scale 0.7) | | 26 s |

That is 90 s of CPU time, on a machine with 9 spare vCPUs, so about 10 s. Standby zones remove only the third row, and cost
more than that spare capacity. Two seconds need a cluster whose other machines have 45 idle cores.

## Streams that continue

| option | verdict |
| --- | --- |
| The zone applies its old filters to a whole snapshot, by a hash of the id | The earlier design. Every pair of a truck and a zone crosses the network twice. |
| The zone sends a bitmap of its slots and its sequence, and the leader ships what changed since | Almost no traffic, but each hidden truck is shipped at its next update, so the total cost is higher. Exactness would depend on equal slots and histories, which a forced recovery breaks. Not built. |
| The zone sends its filters by slot, and the leader tests each against the truck that it has there | Chosen. A wrong slot or an outdated filter only ships a truck. A new zone is the case of an empty inventory. |
| Also digests of the candidates | Would save the remaining 541 KB, but exactness would rest on a hash. Not built. |

Replicas now take the lowest free slot, and snapshots keep the gaps. Per partition and zone at scale 1.0, in process, one run each:

| | to the zone | from the zone | CPU time of the zone | of the partition |
| --- | --- | --- | --- | --- |
| before | 1,824 KB | 215 KB | 4.6 ms | not timed apart |
| inventories | 541 KB | 231 KB | 1.5 ms | 19.6 ms |
| also one pass over the certificates for all new streams | 541 KB | 231 KB | 1.3 ms | 6.6 ms |

The simulation gives every third term other slots. It fails if a leader accepts a filter untested, or does not empty a slot
of the inventory that no longer reaches the zone.

**Wrong guess:** that this would shorten the failover of three nodes. At scale 0.7 on 22 saturated vCPUs it took 19 s with
inventories, and 20 s with the next two changes as well. Zones loaded at nice 8 got the three spare cores.

## Loading and opening

- A loading zone applies the batches that arrived during its snapshots before it builds certificates. It used to build them twice.
- Threads share the screening of a snapshot. The CPU time is the same, so this helps only with idle cores.
- With standby zones and idle cores (scale 0.4), a kill took 4.4 s, almost all of it in openings, which ran one by one and held back
  their zone's ticks for up to 1.3 s. They now run in groups. The one rerun met a contended host and took 7.6 s, so that change has no
  figure of its own.

With all of the above, three kills at scale 1.0 on an idle 32-vCPU machine took 13.6, 14.3 and 18.4 s.

## One follower took everything

Scale 3 on 24 machines still took 30 s after the loss of a partition node. The six nodes formed two fixed triples, one with the even
partitions and one with the odd. The preferred successor was the partition's id modulo 2, so one node won all 20 elections and
doubled its load. Its heap grew by 3 GB, and it collected for up to a third of the time.

Successors now follow multiples of the golden ratio, and the first placement gives a node about four peers. Calculated for 100
nodes, of which 5 fail at random:

| peers per node | load that each gains from one failure | chance that some partition loses its majority |
| --- | --- | --- |
| 2 | 50% | about 19% |
| 4 (chosen) | 25% | about 35% |
| 24, as a random placement gives | 4% | about 94% |

With that, the same loss took 8 s instead of 30. A lost coordinator then took 33 s, and a lost site 85 s, where no earlier run had
recovered. Seen in those logs, and not fixed:

- Fallbacks follow a hash, so two coordinators got two zones each and took 21 to 29 s for them, against 9 to 15 s for one. On three nodes
  the split was once 8 to 1.
- A control leader that is elected after a failure has no reports of the failed nodes, so it moved four zones 14 s after the site's loss.
- A second wave of zone loads began 35 s after that loss, while the cluster was overloaded, and several zones loaded twice.

## False takeovers

A fallback used to wait up to 5 s unless a connection to a partition node had broken, which never happens for a lost
coordinator. **Failure:** loading at once whenever the fallback had spare CPU time. In that run at scale 3, two overloaded gateways
left three healthy coordinators. The fallbacks were idle only because their cuts were blocked, and loaded zones that no one
needed. A fallback now probes the owner itself.

## Cold engines

A restarted node took 2 to 4 s for the certificates of 5,000 trucks, instead of 0.05 s. Control gave it leaders after 10 s, and on
few cores it had skipped the warm-up. Now every node with a core of its own warms up, and control waits for that. `kill,restart` at
scale 0.02 on 5 vCPUs, seed 9301, one run each: 1,589 freshness violations in 4 faults before, and none in 9 after.

**Failure:** at first nodes on few cores warmed up at every start. With three on 4 shared vCPUs that took 50 to 77 s beside the
real work, and `FaultRunTest` failed `recovery` once. They now warm up only when the cluster has marked them down.

| JVM flags | result |
| --- | --- |
| Engine methods compiled at a tenth of the counts, blocking compilation, no tiers, or no load feedback | The warm-up on 2 vCPUs took 6.3 to 12.7 s, against 5.8 and 6.2 s. |
| No speculation (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | Compilation in a failover fell from 15 to 8 s at scale 0.3. But in three alternating runs at scale 1.0, the steady load took 20.3 cores instead of 18.6, and a kill 15 to 24 s instead of 14 to 18. Not kept. |

Of about 450 deoptimizations in a failover, 9 were in the engine, and most of the others in network libraries.

## Refetches are not the cause

Steady maxima of 4 to 8 s at scale 3 suggested chains of refetches. In process at that scale, with feedback delayed by 100 ms, five
zones had 4 to 12 refetches each in 40 s, none longer than that delay. A silence of 4 s from 20 partitions ended without a chain too.
A reserve depth of 3 had no refetch, for 17% more CPU time in the zones.
