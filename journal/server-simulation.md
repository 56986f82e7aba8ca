# Simulation of the server

## Problem

Three ways to lose acknowledged writes survived 210 random faults in process and 251 on real nodes. Each needs a fault
within milliseconds of a membership entry, and then a lost disk. Real tests inject a fault every few seconds, and cannot replay one.

## Options

| option | verdict |
| --- | --- |
| A model of the protocol | It would not have held MicroRaft, the stream numbering or the log. Most findings below are in such code. |
| Rewrite every role as a state machine with `onMessage` and `doWork` | Handoffs, reads, exports and control block on virtual threads, and are short because of it. A rewrite would have tested new code instead of the released code. |
| **Schedule the real threads.** Each is a virtual thread whose scheduler is the event queue. | Chosen. Components only had to take clocks, threads and timeouts from `NodeRuntime`. The price is one private constructor of the JDK, in test code, and no preemption. |

The network implements gRPC's `Channel`, so stubs and services are the real ones. A replication seed covers at least 15 s
in about 30 ms of one core, and a cluster seed 30 s in about 300 ms.

## What broke replay

A hash of all event times, compared between two JVMs, exposed these:

- `Executors.newSingleThreadExecutor` registers a cleaner. It woke a killed node's threads at a garbage collection, and kept every run on the heap.
- A thread-per-task executor interrupts its threads in the order of their identity hashes. Each thread now has its own generator for its delays.

One run also corrupted the event queue. The likely cause is a virtual thread that met a monitor of the JVM's reference
handler, and was resumed from another thread. The driver now waits for such a monitor, and it has not recurred.

## Does it find the known defects?

Faults at random times did not find the first defect in 1,500 seeds. Two changes did: faults that a vote or an uncommitted
membership entry triggers as it is sent, and a fault in two steps, which cuts a node off and later joins it with a node that has lost its disk.

Each row removes one rule from the code of commit b114e43, less its last changes to the harness. Seeds count from 1, and shift with any change of the code.

| removed | seeds | lost write, second leader or stale read | first seeds |
| --- | --- | --- | --- |
| The whole fix: the gate and protocol of edc39c7 | 3,000 | 36 | 62, 72, 87, 197 |
| Two voters wait for learners (a lost write after growth from two) | 3,000 | 5 | 8, 957, 1456 |
| A sole voter asks its seeds (a founder's old disk) | 3,000 | 21 | 244, 570, 814 |
| Reports name the committed membership (an uncommitted removal) | 3,000 | 5 | 806, 1068, 1123 |
| A third voter is promoted only with a committed log | 10,000 | 3 | 6641 |
| The view of a replica that began empty counts | 10,000 | 48 | 560 |
| A promotion is withheld from its subject | 10,000 | 0 | |
| The last other voter is demoted first | 10,000 | 0 | |

The last two rules stay, because the argument in docs/dev/replication.md needs them. The simulation does not show that they are needed.

## What it found in the fixed code

| finding | frequency | fix |
| --- | --- | --- |
| **A second leader.** The log moved from one node to another between their two reports, so neither showed it. The written argument had assumed simultaneous reports. | 1 in 4,000 | Ask everybody again whenever an answer shows a move. |
| A membership request that a departing leader had forwarded arrived after a newer change, and undid it. The added nodes had deleted their replicas. | 2 in about 2,000 | Forwarding is deleted. Control asks the successor. |
| A restarted replica's floor was an uncommitted entry, whose only holder then lost its disk. Nobody was electable. | 1 in 900 | Ask again each second while there is no leader. |
| A move from {1, 3} to {2} passed through the sole voter 3. | 1 in 900 | Add before removing. |
| A leader sent a demotion, and lost it in a power cut. The follower neither campaigned nor voted for the shorter log. | 1 in about 2,000 | Sync it first. |
| Removing the target of a leadership transfer stopped the leader's replica. | 1 in 300 | Wait for the transfer. |
| A power loss between a Raft stream's start and its acceptance silenced the pair for 14 s, until the keep-alive. | 2 in 9,000 | A timeout on the acceptance. |
| Exports leaked a capture whenever a response was lost. Eight block all exports for 10 minutes. | 1 in 9,000 | Close on every node that was asked. Those of a dead gateway still wait. |

Wrong guesses about the checks: the change feed does not survive three lost disks within 12 s, and does not promise to.
With one node dead, an emptied node needs up to 3.5 s to rejoin, mostly three connection timeouts to the dead seed. That is within the 5 s target, and is left.

## Write failover

The slowest write of each run, over 600 seeds of `FailoverScenario`, in ms of virtual time:

| code | kill | power loss | pause | isolation |
| --- | --- | --- | --- | --- |
| Before (150 seeds): median / 90% / worst | 108 / 165 / 295 | 757 / 1,069 / 1,175 | 683 / 896 / 1,155 | 710 / 1,039 / 1,144 |
| A peer's idle time no longer raises its leader timeout | 114 / 168 / 371 | 645 / 739 / 1,292 | 632 / 721 / 967 | 613 / 710 / 1,670 |
| And a call leaves a silent leader once a successor is known | 109 / 164 / 194 | 635 / 721 / 915 | 639 / 718 / 838 | 632 / 721 / 914 |

The first change removes a timeout of over 1 s between nodes that had recently had nothing to send each other. The
second removes the tail: a handoff step waited for its 1 s deadline, while its trucks took no update. The floor for a
silent loss is the leader timeout of 600 ms.

### On real nodes

The simulation charges no CPU time, and real failovers compete with the takeover of zones. A quarter of the full load on a quarter
of its cores is the closest run: `bench --workload independent --scale 0.25 --partitions 10 --fault kill,pause,partition`,
with three nodes and the driver on one 8-vCPU VM. That VM was saturated, and the recorder stalled for 18 to 22 s per run. `writes_ms` of each fault:

| code, seed | kill | pause | partition |
| --- | --- | --- | --- |
| Unchanged, 42 | 1,459, 1,325, 247 | 1,900, 2,468, 1,002 | 703, 744 |
| Router, proposal batcher and peer threads at the highest priority, 43 | 1,329, 1,060, 968 | 1,746, 56 | 925, 2,906 |
| The same, 42 | 1,506, 2,178, 284 | 2,197, 1,378, 258 | 1,311, 689 |

**The targets of 1 s and 2 s are missed under this load,** and the full load was not run. The priorities made no clear
difference, and are not in the product. With scale 0.3 and 40 partitions on the same VM, writes took 0.9 to 15 s. No run had a violation
of durability or exactness, and every run had violations of `listing` and `rejoin_freshness`. Two more runs ended without a verdict: the VM's
ephemeral ports overlap the launcher's range, and a restarted node found its port taken.

## Whole clusters

The cluster simulation had no zones, and the zone simulation modelled gateways, partitions and control. The new one runs
`BackendRoles`, `ControlAgent` and `QueryService` unchanged. It is in `bench`, so that it shares the history checker and the oracle with
the fault benchmark. It replaces `ClusterScenario` and `FailoverScenario`. `ZoneScenario` stays, because it compares every frame with a brute-force skyline. At commit b987207, 1,976 of 33,718 seeds failed; [cluster-recovery.md](cluster-recovery.md) has the causes and the fixes.

| first violation | random faults, of 23,676 | single events, of 10,042 |
| --- | --- | --- |
| `rejoin_freshness` or `freshness` | 1,019 | 0 |
| `listing` | 309 | 0 |
| No recovery within the bounds | 64 | 0 |
| A reset | | 535, of which 385 after an isolation |
| An answer older than its bound | | 1 |
| False reports about truck histories | 48 | 0 |

| finding | state |
| --- | --- |
| A seed replayed in one JVM but not in another: the gateway iterated over `Map.copyOf`, whose order is salted per JVM. | Fixed. Two JVMs then gave one hash for 12 seeds. The replay test uses one JVM, and cannot see this kind. |
| A query keeps an old cut for 5 s or more after all nodes have rejoined. Both traced seeds had a power loss and a restart within 200 ms. The likely cause is a half-open stream, while the new process answers pings. | Confirmed, and fixed by lag checks. |
| After a pause, answers were up to 3.9 s old, and after a power loss over 2 s, in 23 of 360 single events. | With the shared liveness service, and other changes between the two runs: 1 of 10,042. |
| Resets after an isolation, a kill or a planned move | Fixed, except for answers that no standby received. |
| The checker matches a change that leaves a truck absent with the wrong update, and its search stops at the first local optimum. | In the one history that was read, an unacknowledged removal explains the feed. Removable trucks now get no partial updates. |

The 48 reports about truck histories were replayed with a backtracking search over all assignments of updates to changes, under the checker's own rules.
46 have a replay without any violation, including both of `durability`. Seeds 11,443,139 and 11,563,072 drew a longitude on a rounding tie, such as -116.55807155,
which the server rounds half-even as documented and `ModelTruck` rounded up. [Both are fixed](history-search.md). The report of seed 991101 in
[independent-check.md](independent-check.md) looks like a wrong match too, but its updates were not kept, so it is not proved to be one.

Trials against the old cuts, none of them in the product.

| change | seeds with `rejoin_freshness` |
| --- | --- |
| None | 999 of 23,676 (4.2%) |
| An empty message each second from a coordinator to each partition node | 4, against 4 without it, in equal wall time |
| An empty message every 500 ms from a gateway to each coordinator | 4 of 360 (1.1%) |

The model overstates this fault: each call has its own connection, and a machine can restart in 30 ms.

## Runs of many seeds

CI runs only the first few seeds. A seed names a run only for one commit.

| commit | scenario | seeds | result |
| --- | --- | --- | --- |
| 43e4f94 | replication, with assertions on | 100,001 to 200,000 | All passed, in about 7 minutes on 8 vCPUs of an AMD EPYC VM. |
| b7faa94 | cluster, random faults | 30,000,001 to 30,002,500 | All passed. |
| b7faa94 | cluster, single events | 30,007,501 to 30,012,000 | All passed. An earlier commit had [a rare miss](cluster-recovery.md#open) of the bound after a link loss. |
| 41257cbb | replication; cluster with random faults, with windows, and with single events | 70,001 to 70,150 of each | All passed. |
