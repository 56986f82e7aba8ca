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

## Open

The division of the port's zone resets 150 to 180 queries in these runs, also at `c3d5be4`. The shorter runs ended before it.
