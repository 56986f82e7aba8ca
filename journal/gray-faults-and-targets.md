# Gray faults, and what clients notice of a fault

## Problem

Issue 36 bounds the end-to-end delay and the resets of each event, for all clients. The fault tests could measure neither that delay nor four of the events.
Their delay started at the acknowledgement, and the simulation's bounds exempt the failed gateway's writers and the resets of unlogged answers.
The difference is large: in one run with a slow node, answers were at most 3.6 s behind the acknowledgements, and 23.4 s behind the schedule.

## The measure

`ImpactMeter` replays a finished history into `EndToEndTracker`, on the history's times. Real processes and the simulation share it, and any interval can be chosen afterwards.

| question | choice | rejected |
| --- | --- | --- |
| When to measure | A replay after the run | Live trackers need the end of their window in advance, and a recovery has no known end. |
| Which updates | The workload's, which go through the client library | Probes and crossing trucks address one gateway and never retry. One failure would stay outstanding for the rest of the run. |
| Which interval | From 2 s before a fault to 2 s before the next | From the fault to its repair. That omits the updates in flight, and the return of the node. |

The simulation had no writer that retries, so `RetryingWriter` is new. It is a model: it follows its watch client to the next gateway, and has no attempt timeout and no window.
`FailoverScenario` is separate from `SingleEventScenario`, so that the existing seeds keep their draws. It can replace that scenario once the targets hold.

## The faults

| fault | mechanism | evidence of its effect | rejected without a trial |
| --- | --- | --- | --- |
| `slow-node` | SIGSTOP for 450 ms of every 500 ms, from one shell. A stop is shorter than the 800 ms after which a client leaves. | The report has the measured share, which was 90% in every run. | A CPU quota needs a writable cgroup. |
| `slow-disk` | A preloaded library adds 1 s to each sync. It works with any build. | It counts the delayed syncs, and a count of 0 fails the run. | A Java agent changes the JVM's start, and `strace` slows every system call. |
| `site-loss` | The proxies delay each direction by 15 ms, and read ahead. The site's nodes are stopped, and later killed. | Tests of the round trip, the sites and the new process | A kill alone closes connections, which a lost site does not. |
| `upgrade` | A short-lived JVM runs the other build's launcher. | A test reads the new process's class path. With 0.6.0 as the other build, its peers refused it by its version, and the run failed `recovery`. | `cluster start` of that build blocks until all nodes are ready, so later faults could not use it. |

`slow-disk` delays no `write` or `read`. The kernel of a stopped node still accepts connections and acknowledges packets.

## How 0.6.0 fails

The server, client and workload are those of 02ecdbc1, with the new fault harness compiled into its benchmark.

    bench --workload anticorrelated --scale 0.01 --partitions 8 --duration 1 --fault none,slow-disk,slow-node   # seeds 360201 to 360203
    bench --workload anticorrelated --scale 0.01 --partitions 8 --duration 1 --fault none,site-loss             # seeds 360211 to 360214

Three nodes and the driver shared 4 vCPUs of an Intel Xeon VM, whose other work kept the load average at 60 to 130 on 32 vCPUs. **This is 1% of the load that the targets name.**
No run had a violation. Each cell lists the runs in the order of their seeds.

| fault | maximum delay, s | `late_percent` | queries reset, % | maximum from the acknowledgement, s |
| --- | --- | --- | --- | --- |
| `none` | 0.47, 0.43, 0.57 | 0 | 0 | 0.36, 0.32, 0.41 |
| `slow-disk` | 0.38, 0.37, 0.40 | 0 | 0 | 0.32, 0.32, 0.33 |
| `slow-node` | **20.3, 22.8, 22.7** | 68, 75, 75 | **1.3, 49, 1.0** | 11.7, 9.8, 6.6 |
| `none`, in three sites | 1.14, 0.63, 1.23, 1.16 | 0 | 0 | 0.53, 0.49, 0.69, 0.58 |
| `site-loss` | 2.2, 1.9, **9.4**, 1.5 | 0.2, 0, 20, 0 | 0, 0, 0.3, 0 | 1.9, 1.6, 1.7, 1.0 |

- **A slow node delays writers for as long as it is slow.** In a run of 0.7.0 that logged each error, calls through the slow gateway timed out, and others were refused with
  "updates arrive faster than answers can include them". In another, its peers took it for unreachable for only 0.5 s, and control marked it as slow after 13 s.
- **A slow disk went unnoticed,** against our expectation. The other two replicas form a majority. `FaultEffectTest` shows that every write takes 1 s once one of them is gone.
- **A site's loss met its target in three of four runs.** During the third, a second cluster was started on the same CPUs by mistake, which is why there is a fourth.
  Three of the four controls with sites exceed 1 s, so these CPUs barely hold the proxies too.

Single runs of 0.7.0, whose failover is the same: `kill` 0.78 s with 0.3% reset, `pause` 1.18 s, `upgrade` 1.19 s, and another `upgrade`, in three sites, 2.8 s with 0.5% reset.
Six nodes at scale 0.002 were too many for the CPUs: the control took 2.0 s, `site-loss` 2.5 s with 1.3% reset, and `freshness` failed five times after the repair.

## The simulation

Seeds 36,001 to 36,020, with the server of a9fc95b0, in virtual time. There are 3 or 6 nodes with 20 queries each, so one reset misses a target.

| fault | maximum delay, median / worst, ms | worst `late_percent` | seeds with resets | worst share reset, % | seeds that miss the target |
| --- | --- | --- | --- | --- | --- |
| `none` | 261 / 285 | 0.0 | 0 | 0.0 | 0 |
| `kill` | 284 / 466 | 0.0 | 0 | 0.0 | 0 |
| `restart` | 294 / 378 | 0.0 | 0 | 0.0 | 0 |
| `pause` | 1158 / 1434 | 0.0 | 0 | 0.0 | 0 |
| `partition` | 2004 / 2120 | 0.86 | 13 | 28.33 | 18 |
| `one-way-partition` | 2037 / 2207 | 1.23 | 10 | 26.67 | 15 |
| `link-loss` | 2662 / 3286 | 2.65 | 17 | 38.33 | 20 |
| `slow-node` | 1948 / 2812 | 1.19 | 0 | 0.0 | 5 |
| `slow-disk` | 274 / 335 | 0.0 | 0 | 0.0 | 0 |
| `site-loss` | 1421 / 1645 | 0.0 | 1 | 5.0 | 1 |
| `upgrade` | 357 / 576 | 0.0 | 0 | 0.0 | 0 |

The five faults with misses are expected failures of `FailoverTargetTest`.
**The simulation understates a slow node tenfold.** It has no gateway admission, its fleet has at most 250 trucks, and its CPU costs do not grow with the engine's work.
A design that passes there must still pass on real processes.

## Clock jumps after the redesign of the clocks

Three runs of 0.7.0 at scale 0.01 had 21 jumps, by 30 s and 3 days either way and by an hour backward, and no violation. The first, with seed 360101, had 11 jumps, 196,187 acknowledged updates and 1,099 compared answers.
In the ten jumps of the other two, the end-to-end delay was at most 0.71 s, and no query was reset. Every update of this load has `observed_at_ms`, so the runs do not cover updates without a time.

## Open

- After most steps of a clock forward, also at the repair of a backward jump, clients leave that gateway because it "does not reach a partition", and up to 9 updates in flight end with an unknown outcome.
  The gateway probably takes the step for a suspension.
- In the first 30 s of a run on these CPUs, calls without the client library timed out after 10 s on some connections, and then failed with a GOAWAY. Up to 4,100 updates of a run had an unknown outcome. The cause is not known.
- No fault of `bench --fault` splits, merges, moves or drains, and `restart-all` has no target in the report. Its figure is `fresh_after_heal_ms`.
- The replay has not been timed at the full load.
