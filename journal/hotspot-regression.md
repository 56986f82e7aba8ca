# A regression on `hotspot`

## Problem

At scale 1.0, `hotspot` had a maximum freshness of 5.3 to 8.6 s in [four runs](runs-of-the-redesign.md#final-runs-on-one-machine), where version 0.1.0 mostly had 0.4 s.
Several changes had been measured only at smaller scales.

## Search

One run each on 32 vCPUs, with seed 40740. The figures are of the interval from 15 to 20 s after the load began.

| build | freshness p99 / max, ms | server cores |
| --- | --- | --- |
| `5887ede`, twice | 1,627 / 2,766 and, with a profiler, 4,034 / 5,017 | 19.7, 20.2 |
| `c3d5be4`, before those changes | 309 / 653 | 17.4 |
| `5887ede` with the earlier limits of delegation | 4,184 / 7,048 | 21.1 |
| **`5887ede` with C2 at nice 0, and without sharing the batches of every zone with a tick over 200 ms** | 244 / 551 | 16.4 |
| Also without the kernels' compiler flags and `NmethodSweepActivity=0` | 269 / 498 | 15.6 |

The first guess was the engine's new kernel or delegation rule. In process the port delegates nothing, and its zone takes 0.79 cores against 0.95 at `c3d5be4`.

## Decision

The build in bold. Its two changes were not separated, but three of the four slow runs preceded the lower priority of C2. The likely mechanism is that shared batches cost more
CPU time, so on a saturated machine they make further ticks slow. Sharing had no measured gain [on slow nodes](burst-window.md). The lower priority had shortened
[a restart of all nodes](cold-gateways.md) at scale 0.02 by about 3 s.

The last row was fresh 5 s sooner, and may save a core. Those flags stay because they shorten [a takeover](takeover.md); their cost needs alternating runs.

## Alternating runs

**They do not confirm the fix.** Both builds broke the 2 s promise, and the earlier one waited longer for its host, so the pairs prove no gain.
With seed 50901, neither run ended within a timeout of 190 s.

| build | seed | host wait, s | held | freshness p99 / max, ms | server cores | queries reset |
| --- | --- | --- | --- | --- | --- | --- |
| `5887ede` | 50902 | 289 | no | 4,065 / 15,071 | 20.2 | 1,223 |
| `c4dc804` | 50902 | 69 | yes | 600 / 13,451 | 21.4 | 240 |
| `5887ede` | 50903 | 174 | no | 4,809 / 13,122 | 20.4 | 391 |
| `c4dc804` | 50903 | 70 | yes | 1,715 / 6,779 | 21.5 | 397 |

The resets suggest that the port's zone was divided within each window.

## Open

The division of the port's zone resets 150 to 180 queries in these runs, also at `c3d5be4`. The shorter runs ended before it.

The main cause was [found later](bugs/hotspot-lags.md).
