# One window for write admission

## Problem

Three controllers ran in series: limits per partition, a burst window, and limits per writer. None asked whether the machine had free CPU time, or whether
slower writers would shorten a tick. [At the target load](where-the-time-goes.md) they admitted 572,000 updates/s where no admission took 836,000, because one coordinator in 20 was slow.

## Design

| question | choice | rejected |
| --- | --- | --- |
| When is there an overload? | The faster evaluator has a backlog, and its node has no free CPU time | Any backlog. A zone that is bound by one thread, or by a fixed cost, gains nothing from slower writers. |
| A slow machine, or an overloaded one? | Overloaded if its own process uses 75% of the cores, or if most nodes lack CPU time too | "Two nodes are late": with steal time, two of twenty often are. |
| How is free CPU time measured? | `/proc/stat` for the CPUs in the affinity mask, and the lateness of a 20 ms timer | The JDK's `getCpuLoad` ignores the mask. A timer of 100 ms aliases with pauses of that period. |
| Do fewer updates help? | Not if a tick with under 40% of the input of a recent one takes 70% of its time (`FixedCost`) | Giving up after 20 s |
| What is limited? | One count per gateway, over the overloaded partitions. A request waits or is refused as a whole. | A count per partition: its rate estimate was mostly noise, and a partial refusal still slowed the whole writer. |
| Who waits? | Writers above their usual rate at 0.9 s of delay, the others at 1.2 s. Like LEDBAT, that needs no messages between gateways. | Only a fair queue per gateway: it slows a steady writer at another gateway in proportion. |
| Late and repeated updates | A request counts by its writer's recent share of changes | Refunding them at the response. The replaying writer still queued behind the others, and got 28% of its rate in the model. |

## What failed in the model

`WriteAdmissionTest` has an engine whose tick takes all queued input. The older model drains a queue evenly, and showed none of the first two.

- **The rate was overestimated up to twice,** and the lag reached 2.1 to 2.7 s. The last updates of a tick left the window one poll after the others, with half their delay. A fall of the delay now counts by the share of the window that shows it, and the lag is 1.1 to 1.6 s.
- **Releasing the queue at twice the rate** inflated the estimate further. It is 1.25 times.
- **Samples without a reported backlog lowered the rate** until the limit expired, and its whole queue then started at once: 8 s of lag. Without a backlog the rate now only doubles, every 400 ms.
- **Classing writers by their admitted rate** made a steady writer that caught up look like the cause. Classing them by the offered rate starved a new writer, hence the share of 1/16.

A burst of five times the capacity is late once in the model, by 2.4 s. A sudden fall to 40% of the needed capacity takes 2.18 s in the model with ticks, and under 2 s in the older one. The old window avoided the first by pacing every burst, also on an idle machine.

## Runs

`anticorrelated` at scale 0.12 with one node, which shared 4 vCPUs with its driver: 7,200 updates/s, 17 s of warm-up and 18 s measured. **Each cell is one run on a shared machine.**
The rows marked * ran side by side, on separate CPUs, at a load average of 200. The others ran one after the other, at 40 to 90. No verified answer was wrong.
Cells are the maximum end-to-end delay / the maximum freshness, in seconds. "None" is `-Dskyline.ignoreLag=true`, and "old" is f4cf2960. All precede the next section's change.

| case | window | none | old |
| --- | --- | --- | --- |
| `long-burst` | 0.44 / 0.36 | 0.47 / 0.37 | 28 / 4.0, at the highest of those load averages |
| `replay` * | 2.0 / 0.83 | 0.72 / 0.44 | |
| `surge` * | 0.59 / 0.35 | 1.1 / 0.92 | |
| `surge`, in which another program took the window's CPUs | 9.7 / 2.6 | 0.98 / 0.92 | 0.53 / 0.47 |
| `repricing` | 9.1 / 1.6 | 5.5 / 5.5 | 8.6 / 1.3 |
| `repricing` * | 12.1 / 2.7 | 10.4 / 7.4 | |
| `burst`, 5 times the rate * | 5.4 / 3.8 | 2.7 / 2.6 | 3.5 / 1.5 |
| `heavy-writer` at 100,000/s *, for the steady writer | 8.8 / 4.7 | 27 / 27 | |
| `slow-nodes`, 60% * | 9.0 / 2.0 | 4.9 / 4.4 | 3.7 / 2.7 |
| `--fault slow-node`, three nodes at scale 0.01 *, end to end only | 3.0 | 6.7 | 20 to 23 in 0.6.0 |

- In the `replay` run the freshness stayed under 0.9 s, yet acknowledgements took up to 1.1 s at p99. Whether the window or the shared CPUs caused that is not known.
- The last row also has second evaluators and clients that leave a slow gateway. Both runs had violations of `late_server_flag` and `listing`, from their warm-up on, while the recorder stalled for 3 to 4.5 s.
- **On a saturated machine the window buys freshness with end-to-end delay.** Long ticks are more efficient than short ones, so no admission drains a burst sooner, unless the overload lasts.

At scale 1.0 with `long-burst`, while other programs took about 10 of 32 cores, it admitted 103,000 updates/s on 18 cores, with a freshness p99 of 1.1 s and an end-to-end delay of 10 s. There is no run without admission beside it.

## A stall is no measure of the capacity

With `slow-nodes`, the node used 0.99 cores instead of 1.25 while its writers waited. Each stall cut the estimated rate, which then grew by only 25% per round.
The model showed the same with one stall every 2 s. The figures are the share of the remaining capacity that was used.

| version | stalls of 400 ms | of 800 ms |
| --- | --- | --- |
| as above | 84% | 53% |
| the queue starts at up to 1.75 times the rate while the delay is short | 86% | 62% |
| at up to 2.5 times; two other tests failed | 90% | 69% |
| 1.75 times, and the rate returns to its decaying peak when the backlog ends | 94% | 82% |
| **the same with 1.5 times,** because a steady writer waited for 1 s with 1.75 | **92%** | **83%** |

One stalled tick with little input also looked like a fixed cost, which turned admission off until the lag was 6 s. `FixedCost` now needs two in a row.
The limit was chosen in the model alone, and the table of runs was not repeated.
One later run of `slow-nodes` had a maximum of 22 s and a freshness of 5.1 s. Another program had priority on its CPUs, and the node got 0.74 cores, so it shows nothing about this change.

## At the target load

`realtime` on 57 machines, at 5671ddd5 and so before the last section's change, acknowledged 727,000 of 1,000,000 updates/s, against 572,000 with the old admission and engines. Writers still waited for 307 ms on average, while the coordinators were 42% idle.
The slowest zones had lost their second evaluators. The presumed cause is that a zone which catches up on all threads made its node count as saturated: 75% of its cores for 300 ms sufficed.
A single node now counts only if it also has no idle time, and after 1.5 s of backlog. **That change has only unit tests.**

## Restoring the weakened promises

The window had lost three promises of 0.6.0, and on 62 machines one slow evaluator held back all writers.

| fault | cause | change |
| --- | --- | --- |
| One evaluator held back all writers | A request waited as a whole, and a partition stayed limited until no partition was overloaded. | A request is split in two, and each engine's overload ends on its own. A partial refusal no longer shrinks the Java client's window. |
| A burst of five times the capacity was 2.4 s late | Nothing limited the first 0.7 s. | `BurstLimit` bounds that time by 3 s of the earlier rate. The model's lag is 1.9 s, and a tenfold burst on an idle engine waits once, for 0.4 s. |
| A zone beside idle CPUs lagged without a bound | Only saturated nodes counted. | A backlog counts if it grows from tick to tick. At half the needed capacity, the lag is 1.6 to 1.7 s with an even drain, and 2.2 s once with whole ticks. |
| The zone of a filter slowed writers | | It no longer counts. |
| Writers waited for 2 s at the start of a full load, while freshness stayed under 1 s | The rate was estimated from the load's first milliseconds, and then frozen while requests waited. | Without a backlog the estimate may rise, and its peak includes the rate before the limit. In the model, the wait after a first stall of 400, 700 and 1,000 ms fell from 607, 1,012 and 1,428 ms to 400, 832 and 1,163 ms. |

What failed in the model:

- **A grace period of 1.5 s for nodes with free CPU time.** At half the needed capacity the lag reached 3.1 s, and ticks with a fixed cost of 1 s were limited. Growth separates the two: a stall or a fixed cost raises the age once.
- **Limiting a saturated cluster only from 400 or 500 ms.** The fivefold burst was 2.1 and 4.2 s late, and the waits after a stall hardly fell.
- **A target of 1.4 s for steady writers.** Three cases exceeded 2 s. It is 1.25 s, and both targets are 15% lower in the first 2 s.

**The share of a steady writer at another gateway is fragile.** Its longest wait beside a heavy writer was 1,000, 261, 180 and 843 ms with surge targets of 920, 900, 880 and 850 ms, and the test allows 700.
So 900 ms passes by chance as much as by design. A target on the delay gives a gateway that has lost its share little force to regain it.

**A query with a filter has lost its promise of freshness under overload.** A tester, a model, ran 10 closed-loop writers on a dense port. Unfiltered queries lagged by up to 3.4 s once, and queries for the equipment of all those trucks by 4 to 7 s for 15 s.
0.6.0 slowed writers for the zones of an equipment, so those count again. Only filters by tags and carriers are exempt, since no other query may suffer from them.

### Runs

`anticorrelated` with `long-burst` at scale 1.0, on 32 vCPUs with default settings, at b51a1efb. That precedes the last row of the first table, and the later changes to shedding and the engines. One run each, in this order, and no wrong answer.

| | window | no admission and no shedding |
| --- | --- | --- |
| updates/s in the window, of about 100,000 offered | 89,400 | 81,900 |
| end to end p99 / max, s | 7.8 / 10.2 | 9.6 / 20.9 |
| highest freshness in the burst, s | 2.0 | 6.9 |
| queries reset | 2 | 1,009 |
| end to end max in the warm-up, s | **14.7** | 4.4 |

**The target of 2 s is missed by far:** the burst offers 150,000 updates/s, and the machine took about 100,000 with or without the window. **The warm-up was worse with the window,** which held the nodes at 21 cores where they took 23.5 without it.
That run's zones had also loaded a quarter more slowly, so part of the difference may be noise.

The later runs are at scale 0.125 and 20ccfa65, with one node that shared 4 vCPUs with its driver, at a load average of 50 to 85. One run each, in seconds:

| case | end to end p99 / max | max in the warm-up | without admission |
| --- | --- | --- | --- |
| `long-burst` | 0.39 / 0.67 | **2.4** | 0.28 / 0.50, and 0.6 in the warm-up |
| `repricing` | 6.4 / 10.6, with a freshness of at most 1.4. It drained 5 to 10 s after its end. | 1.4 | Not run |
| `burst`, while a full-load run starved its CPUs | 5.9 / 7.2. It had not drained 10 s after its end, which shows nothing about an idle machine. | 5.0 | Not run |

The warm-up of `long-burst` with the window had a stall of 1.4 s that the other run lacked, and writers then waited for up to 1.3 s at p99.
