# Gray leaders

## Problem

A follower's timeout grew with its leader's own delays, up to 4.8 s, so that an overload causes no election. That protects exactly the leader that should go: one that runs 50 ms of every 500
was never replaced. A second rule deposed a leader after 5 s of round trips above 300 ms, but saw no pauses.

## Options

| signal | verdict |
| --- | --- |
| The partition's epoch against the other partitions on the follower's node | Fails when one node leads all of them, as after a failover or with one partition, and for control. Not built. |
| The sender's clock in each message | A leader whose clock is ahead by its delay looks punctual. Not built. |
| **The age of the oldest message that a peer has not echoed** | One number covers silence, delay and a loss in either direction, on the follower's own clock. |

A follower whose leader is 120 ms late probes the other voters. The leader lags if its delay exceeds 250 ms, three times the recent peak of the other voter, and four times that voter's present delay.
Only the peers' delays raise the limit, never the leader's. Once a majority has told each other so, they take the path of a killed leader, and ignore it for 600 ms.
If only one follower reports it, the other offers to lead, and the leader transfers. After a single cut link, the third node so leads everything that the two had led.

Leaders were only half of the delay. The clients of an isolated gateway stayed until its last confirmation expired, after 1.85 s. A gateway now drops its confirmations once no replica claims a partition
and most of them answer no ping. Any message used to count as an answer, which hid a loss of outgoing traffic, so for this check only the ping's echo counts.
Updates fail early too, so that writers leave. At first even a new one did, also at the moment when two paused nodes resumed. It must now have waited 0.8 s itself.

## The simulation

The maximum end-to-end delay in ms, as the range over seeds. The first column is the median and the worst of 20 seeds, from [gray faults](gray-faults-and-targets.md). Later columns add to earlier ones.

| fault | 0.6.0's design | epochs, all replicas stream, comparison (4 seeds) | twins, and clients that compare gateways (6 seeds) | the early report of a cut-off (6 seeds) |
| --- | --- | --- | --- | --- |
| `kill` | 284, 466 | 216 to 345 | | |
| `pause` | 1,158, 1,434 | 1,504 to 1,562 | 935 to 1,177 | |
| `link-loss` | 2,662, 3,286 | 1,219 to 1,562 | 396 to 862 | |
| `partition` | 2,004, 2,120 | 1,847 to 1,997 | 1,842 to 2,121 | 1,358 to 1,571 |
| `one-way-partition` | 2,037, 2,207 | 1,922 to 2,997 | 1,829 to 2,224 | 1,146 to 1,454 |
| `slow-node` | 1,948, 2,812 | 1,473 to 3,279 | 963 to 2,837 | |
| `site-loss` | 1,421, 1,645 | | 1,138 to 1,265 | |

A pause got worse before the twins came, probably because the standby then waited for epochs too. That was not examined.

## Real processes

One run at 500eaebc, with three nodes and the driver on 4 vCPUs of a Xeon whose load average was over 100. **This is 0.5% of the load that the targets name.**

    bench --workload anticorrelated --scale 0.005 --partitions 8 --duration 1 --seed 36721 --fault none,kill,pause,partition,link-loss,slow-node

| fault | p99 / maximum delay, ms | queries reset, % | target |
| --- | --- | --- | --- |
| `none` | 154 / 257 | 0 | met |
| `kill` | 259 / 391 | 0 | met |
| `pause` | 762 / 1,059 | 0 | met |
| `partition` | 1,485 / 1,699 | 5.3 | missed by the resets |
| `link-loss` | 365 / 1,005 | 0.54 | missed by one reset |
| `slow-node` | 621 / 1,532 | 0.54 | missed by one reset |

0.6.0 took 20 to 23 s with a slow node, at twice this load. No answer was wrong, and no update lost. `listing` failed 1,986 times. The ten that the report names are from the warm-up,
when another run had priority on all CPUs. The cause of the resets was not examined.

## Detectors that were not merged

The plan was one class for all of them. Those that remain measure different things on different threads: pings on the network threads, which must answer however busy the roles are;
Raft's echoes, which must include its event loop; a replica's epochs as a coordinator receives them; and control's reports of starved engines.
