# Engine mechanisms and parameters

**Problem.** Feedback, the reserve, events and the Vector API each add code, and a cluster run shows only their sum. The
tick lengths and the zone count were guesses. `bench/engine/run` measures each alone; docs/comparisons.md has the method,
the hardware and the tables. The figures here are medians of 3 seeds at scale 0.1, as independent / anticorrelated, for
the engine at `57c5583`. Later engine changes, among them a fix for a wrong answer that these samples did not hit, were not
measured again.

| decision | options and numbers | choice |
| --- | --- | --- |
| Sharing | Per-query forwarding: 9.8 / 61 cores and 101 / 901 changes per update (extrapolated from 16 queries). Zones: 0.88 / 1.07 cores and 2.3 / 7.5. | Zones |
| Events | Rebuild at each tick: 57 / 71 cores. Events: 0.88 / 1.07. At scale 1.0, anticorrelated zones take 714 against 9.9. | Events. `Zone.disableEvents` exists only for this measurement. |
| Feedback | Without: 3.05 / 11.2 changes per update and 1.13 / 1.61 cores. With: 2.29 / 7.48 and 0.88 / 1.07. | Feedback |
| Reserve depth | 1: 200 / 357 refetches in 5 s. 2: none in those runs, but 2 or 3 at scale 1.0, each of one tick. 3: none at scale 0.1, for 2 to 5% more shipping and 3 to 10% more candidates. | 2. Depth 3 is the cheap remedy if one-tick holds ever matter. |
| Zones | 6, 25 and 50 zones ship 1.4 / 2.7, 2.3 / 7.5 and 3.3 / 13.3 changes per update. | As few as one thread each can serve |
| Ticks | 25 and 50 ms: 0.88 / 1.07 cores. 100 and 100 ms: 0.63 / 1.08, which is within the noise, for up to 125 ms more delay. | 25 and 50 ms |
| Scans | One lane: 1.93 / 2.11 cores. 512 bits: 0.88 / 1.07. | Vector API |

## Targets

| target | result |
| --- | --- |
| Events 10 times cheaper than a recompute | Met: 57 to 95 times |
| A first answer 2 times faster than BSkyTree | Met with a prebuilt index, which takes over 2 CPU minutes and 3 to 5.5 GB |
| No zone over 10% of the fleet (anticorrelated, scale 1.0) | Met: 8.2%, with 25 zones |
| At most 3 changes shipped per update (the same run) | **Missed:** 3.6. Fewer zones would ship less, but each would hold more. |
| Feedback removes 35% of the shipping (the same run) | **Missed:** 25%. It does remove 57% of the candidates and 44% of the zones' CPU time. |

## Wrong guesses and failures

- Depth 1 was expected to trade some refetches for less shipping. On anticorrelated it ships 47 changes per update, four
  times as many as no feedback. Holds reach 300 ms, which is the limit of 6 rounds at which a zone retracts all filters and
  later offers them again. The reserve is what makes feedback work at all there.
- Longer ticks were expected to save CPU by conflation. A truck rarely changes twice in 100 ms: shipping moved by under 1%.
- A small scale was expected to keep the ratios. It does not keep shipping: 7.5 changes per update at scale 0.1, 3.6 at 1.0.
- The first seconds after a load ship 5 times the steady rate or more, while filters are offered. They must be warm-up.
- Scale 0.2 did not fit the time budget, and scale 1.0 has one run per variant. The machine's load average ranged from 16
  to over 100 on 32 vCPUs, so differences in cores under about 1.5 times, such as those of the ticks, are not established.
- The recompute is the engine's own bulk path, not a separate tuned design. It would have to be over 5 times faster to
  bring the ratio down to 10.
- A microbenchmark of copied scan loops would have drifted from the engine and missed its cache misses. The one-lane
  replacement runs the real loops and gives the same counts, but relies on escape analysis, so its factor of 2 is an upper bound.
