# Ticks and placement on one-core machines

## Problem

On 48 and on 100 one-core machines the load of the initial fleet timed out ([role-pools.md](role-pools.md#runs)). Partition nodes
spent their core on messages.

## Method

`anticorrelated` at scale 1.0 with default settings, on one-core AMD EPYC VMs of 4 GB in one site, with two 6-core drivers on the gateway pool.
Traffic passes through tunnels that use each machine's core. **Each run had new machines and a new seed. Machines differed in speed by a factor of 1.5
to 2.5, and some had 50% steal**, so no two runs are a controlled pair. No verified answer was wrong.

Freshness counts from the acknowledgement, which took 0.7 to 0.8 s at the median in runs 2, 3 and 5. `load_held` was never true, because it needs an ack p99 within 1 s.

## Runs

Run 1 measured 40 s after a warm-up of 30 s, and the others 45 s after 45 s. Times are seconds.

| run | machines | partition, coordinator, gateway; US zones | seed | fleet load | updates/s | freshness p99 / max | max in the warm-up | ack p99 | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1, at `6fa477f` | 48 | 12, 16, 15; 27 | 4711 | 32 | 53,200 | 0.93 / 4.0 | 7.1 | 11 | 17.4 |
| 2, with changes 1 to 3 | 48 | 14, 18, 13; 18 | 5822 | 32 | 60,000 | 0.51 / 2.6 | 8.5 | 1.4 | 17.2 |
| 3, with all | 48 | 11, 19, 15; 19 | 6933 | 31 | 60,100 | 0.65 / 3.7 | 3.4 | 2.2 | 15.8 |
| 4, with all | 48 | 11, 19, 15; 19 | 8155 | 52 | about 25,000 | [collapsed](#a-slow-partition-node) | 44 | about 40 | |
| 5, with all | 100 | 20, 37, 26; 32 | 7044 | 22 | 60,000 | 0.28 / 1.45 | 2.5 | 1.5 | 20.8 |

Run 5 gives the worse of the two drivers' figures. Smaller scales were not run.

The long ticks of `0404b3f` and `fa8bef1` had already ended the timeouts. During the load of run 1 a partition node sent 3,300 TCP segments
a second instead of 7,600 to 10,800. The drivers still kept 200,000 updates outstanding and control still redrew the regions, so neither had to change.

## Changes

| | problem | change | effect |
| --- | --- | --- | --- |
| 1 | Run 1: 11 of 16 coordinators had two zones, and the two slowest of them saturated. Rounding left two machines idle. | A pool that cannot grow gets larger zones, equally many per node, and the remaining machines. | In the first 30 s, coordinators were 69% busy instead of 76%. The slowest still saturated. |
| 2 | Run 1: after the cold start's lag, acknowledgements took up to 11 s while freshness was 0.3 s. An update stays in the burst window while it waits for ticks, so by an estimate its minimum passed 900 of a gateway's 4,000 updates/s. | Four times the minimum with long ticks. | No refused request in run 2, against 135. Not separated from change 1. |
| 3 | Run 1: every tenth connection has a query with details, and the client's rotation over 15 gateways gave all of those to three per driver. They saturated. | Each rotation starts at a random gateway. | 15 gateways sent 13,900 to 16,800 segments/s each instead of 9,100 to 19,500. |
| 4 | Run 2: the fallback of a lost coordinator had two zones, and did not catch up. | Standbys lie on idle nodes: empty coordinators, spares, and lastly control nodes. | See the next table. Six standbys take about 0.03 cores and 550 MB. |
| 5 | Run 2: all gateways were saturated for the first 30 s, and partition nodes half idle. | Pools in proportion to the measured CPU time. | A p99 within 0.5 s after 20 s instead of 45. It leaves a slow partition node less slack, and may have contributed to run 4. |
| 6 | Run 2: after a loss, the thread that sends pings took 2% of a core on the busiest nodes. | One ping per 500 ms to an unreachable peer, with long ticks. | Not measured. |

## Loss of one machine

A second run on the warm cluster cut the power of one node per role, 20 to 45 s apart. Each entry is the maximum freshness in seconds, from one loss. No update failed. The target is 2 s.

| cluster | partition node | coordinator | gateway |
| --- | --- | --- | --- |
| run 2 | 7.4; two slow coordinators lagged for 30 s | 28, and no recovery in the remaining 45 s | 4.3, before that lag had ended |
| run 3 | 11.5 | 9.7 | 3.2 |
| run 5 | 2.2 | 6.0 | 1.6 |

A takeover on one core builds certificates for 2.8 to 5 s, and is live 2.4 to 4.6 s later if the node is otherwise idle. In run 5 one gateway left the
first fallback during that time, so the second one loaded the zone too, for 8 s.

## A slow partition node

**This is open.** Every cut needs every partition, and control evens leaders out by count, whatever a node's speed is.

In run 4, one partition node needed 2.5 times the others' CPU time for Raft, and 132 s for a warm-up that took another 27 s. Its four engines got 7 to 11% of the core, and their
ticks waited for up to 17 s. All answers fell 44 s behind. Gateways refused writers with `RESOURCE_EXHAUSTED`, down to a fifth of the load, and some updates
failed with it after their retries. Answers were fresh again after 60 s, but the node stayed saturated, and writers reached only half of their rate in the remaining 30 s.

The maximum of run 3 has a similar cause: a partition node with 44% steal lost its leaderships, and the engines of a neighbor then lagged.

Moving leaders away from a node whose engines lag while its peers' do not is the likely fix. It is not built.

## Idle nodes

The cluster of run 5, from 15 to 30 s after its load. The machine's count of segments includes the tunnels' own, which grow with the cluster: a spare showed 275 among
48 machines. The targets are 0.03 cores and 300 segments/s.

| pool | cores of the node | packets/s to other nodes | TCP segments/s of the machine |
| --- | --- | --- | --- |
| spare, or coordinator without a US zone | 0.022 | 11 | 600 |
| gateway | 0.026 | 107 | 890 |
| coordinator | 0.033 | 90 | 940 |
| partition | 0.055 | 227 | 1,420 |

Packets are those of one node per pool, and the other columns are means.
