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

A burst of five times the capacity is late once in the model, by 2.4 s. The old window avoided that by pacing every burst, also on an idle machine.
