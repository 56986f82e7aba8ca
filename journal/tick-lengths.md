# Tick lengths, and other costs of the steady load

## Problem

`anticorrelated` at scale 1.0 took 14.6 cores against a target of 12, with a freshness p99 of 188 ms against 250. The profile is flat:
no method has more than 8%. So the unused 60 ms were the largest thing to trade.

## Roofline

Freshness counts from the acknowledgement. With a cut every T ms and a flush every F ms, its p99 is about T + F + 25 ms. What depends on
T is the number of deltas (one per query and cut, 600,000 a second at 50 ms), of messages, and of passes over a cold index. The events
themselves do not. In process the same engine work takes about 60% of its CPU time on the cluster, which shares caches and cores.

## Changes

Cores in profiles of 15 s at scale 1.0, seed 6101, on 22 vCPUs of a busy machine. Unchanged parts moved by up to 6% between runs.

| change | part | before | after |
| --- | --- | --- | --- |
| Seals every 50 ms instead of 25, and cuts every 100 ms instead of 50 | partitions' engines | 1.78 | 1.51 |
| The same, and members with details encoded without message objects (0.27 before) | zones | 7.45 | 6.79 |
| Dirty cards are left for the pause (`G1RSetUpdatingPauseTimePercent=50`) | collector | 0.82 | 0.41 |
| A node's calls to itself pass objects in process | peer threads | 1.54 | 1.25 |

All together, with the changes below, in three alternating runs of 45 s on 32 vCPUs, seed 9101. The host was contended: vCPUs waited 133 to 784 s per run.

| | `f856a5f` | `ac45d16` |
| --- | --- | --- |
| server cores | 17.2, 17.4, 18.0 | 15.8, 15.6, 15.1 |
| freshness p99, ms | 1,174, 330, 372 | 246, 256, 1,113 |
| the same in the quietest 5 s | 190 | 232 |
| ack p99, ms | 740, 206, 216 | 121, 132, 664 |
| ack p99 in the quietest 5 s | 115 | 99 |

That left too little margin, so the flush interval then fell from 120 to 110 ms, for a calculated 0.17 cores. One-shot queries wait for a cut, so
their p99 rose from about 160 to 250 ms.

## Phases

A request of 300 updates nearly always has a redirect: 20% of updates are redirected while the gateways' owner caches are cold, and
one request in six has two. Proposals followed a gateway's send by 5 ms, too soon for a redirect, and now by 11 ms. The seal came
2 ms before a typical commit, and now follows it. Zones used to tick at random phases, and now 15 ms after the seal. These were not measured apart.

## Two faults that only a lagging zone shows

- **Openings starved.** A group of openings queued behind the next tick, which under lag often blocked the cut again, and otherwise one group of 48
  ran per tick. After the first subscriptions, single queries stayed at their first cut for 10 to 31 s in four runs. Openings now run with each cut, for as long as
  its tick took. The highest freshness of the warm-up was then 2.7 to 4.3 s, against 4.7 to 19.8 s, in the alternating runs.
- **Every coordinator counted as cut off.** When the killed node had led the control group, it stayed *up* for 8 s. After 7 s both survivors reported
  that they could not reach it, and the gateways moved all 24,000 of their queries to the other one. That was the unexplained second wave of zone loads in
  [inventories.md](inventories.md). A coordinator now names the nodes, and a gateway acts only if one of them confirms sequences to it. The delay could then fall to 3 s.

## Options not taken

| option | numbers | verdict |
| --- | --- | --- |
| All zones at one phase, and all flushes just after | Calculated: 20% fewer ticks at the same freshness, but a peak of 20 cores for 40 ms, and a late zone costs a whole period. | Not built. |
| Zone borders that avoid dense areas | Three seeds at scale 0.15 and four cost functions: from 5% fewer to 4% more candidates. At scale 1.0, 2% fewer, and the largest zone 169,000 instead of 187,000. | Not kept. |
| One byte array per zone frame instead of a message per delta | Estimated 0.08 cores at the new period. | Not built. |
| A young generation of 768 MB | Estimated 0.17 cores, for 1.1 GB. | Not tried. |

**Wrong guess:** that a fleet-wide repricing is a cliff of the algorithm. At scale 0.15 it gave a p99 of 8.3 s on 11 vCPUs, of which the compilers took 2.3, and 344 ms
on 22. It needs about 2.3 times the steady CPU time for its 10 s.

## What is left

Zones take 6.8 cores: events and their rebuilds 3.3, pickup moves 1.3, filters and arrivals 0.9. Gateways take 2.7, of which the socket writes are 1.2. Partitions' engines take 1.5, the
network between nodes 1.2, and Raft and routing 1.2.
