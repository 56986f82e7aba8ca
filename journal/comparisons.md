# Engine mechanisms and parameters

**Problem.** Feedback, the reserve, events and the Vector API each add code, and a cluster run shows only their sum. The
tick lengths and the zone count were guesses. `bench/engine/run` measures each alone; [engine-runs.md](engine-runs.md) has the method,
the hardware and the tables. The figures here are medians of 3 seeds at scale 0.1, as independent / anticorrelated, for
the engine at `a98b349`.

| decision | options and numbers | choice |
| --- | --- | --- |
| Sharing | Per-query forwarding: 9.4 / 43 cores and 101 / 897 changes per update (extrapolated from 16 queries). Zones: 0.48 / 0.75 cores and 2.1 / 5.9. | Zones |
| Events | Rebuild at each tick: 24 / 48 cores. Events: 0.48 / 0.75. | Events. `Zone.disableEvents` exists only for this measurement. |
| Feedback | Without: 3.94 / 11.8 changes per update and 1.09 / 1.26 cores. With: 2.14 / 5.94 and 0.48 / 0.75. | Feedback |
| Reserve depth | 1: 413 / 985 refetches in 5 s, for 4 / 10% less shipping. 2: at most 3, each of one tick. 3: none, for 3 / 7% more shipping and 3 / 11% more candidates. | 2. Depth 3 is the cheap remedy if one-tick holds ever matter. |
| Zones | 6, 25 and 50 zones ship 1.4 / 2.3, 2.1 / 5.9 and 3.0 / 10.0 changes per update. | As few as one thread each can serve |
| Ticks | 25 and 50 ms: 0.48 / 0.75 cores. 100 and 100 ms: 0.49 / 0.52, which is within the noise, for up to 125 ms more delay. | 25 and 50 ms |
| Scans | One lane: 1.27 / 1.93 cores. 512 bits: 0.48 / 0.75. | Vector API |

## Targets, and the earlier engine

The two engines were not run alternately, so only their counts compare well.

| target | `57c5583` | `a98b349` |
| --- | --- | --- |
| Events 10 times cheaper than a recompute | 57 to 95 times | Met: 70 to 86 times |
| A first answer 2 times faster than BSkyTree | 80 / 270 times, with an index of 2.9 / 5.5 GB | Met with a prebuilt index of 5.8 / 8.1 GB: 56 / 217 times |
| Doubling the hot spot costs at most 2.5 times the CPU | not measured | Met in total: 1.4 and 1.5. **Missed** for the added CPU alone at the first doubling: 2.9, then 2.2. From 50,000 to 100,000 at scale 1.0, one run gave 1.3 in total and about 3.6 for the added CPU. |
| Feedback removes 35% of the shipping (anticorrelated, scale 1.0) | 25%, from 4.82 to 3.62 | Met: 47% and 49% |
| At most 3 changes shipped per update (the same runs) | 3.62 | **Missed:** 3.05 and 3.16 |
| No zone over 10% of the fleet (the same runs, 25 zones) | 8.2% | 8.7% on seed 104, **missed** with 10.4% on seed 105 |

Part of feedback's larger share is a worse baseline: without feedback, seed 104 now ships 5.73 changes per update instead of 4.82.
At scale 0.1 the earlier engine took 0.88 / 1.07 cores and shipped 2.29 / 7.48.

## Two wrong answers that were the benchmark's

- **Depth 1.** The benchmark compared every consistent zone with the current fleet. But the cut that ends a refetch advances
  only the partitions that blocked it, and at depth 1 most cuts lag. Skipping those samples passed, and proved nothing. An undo
  log now restores the oracle to the published cut. On the six failing runs, 672 answers were exact, 472 of them at a lagging
  cut. The check rejects an engine that omits the answer changes of the cut that ends a refetch. So that a stalled zone
  cannot pass, a zone without a refetch must have the current cut.
- **Single queries.** The collector kept the arrays passed to its sink, and the engine reuses one for queries with details.
  That is 1 query in 50: the first sample at scale 1.0, and not the one that the test sampled.

## Wrong guesses and failures

- In the earlier engine, depth 1 shipped 47 changes per update on anticorrelated, four times as many as no feedback. Holds
  reached the limit of 6 rounds, at which a zone retracts all filters. Now depth 1 ships least, and costs only freshness,
  except when all dominant trucks vanish: 19.2 changes per update, against 12.6 at depth 2 and 10.2 at depth 3.
- Longer ticks were expected to save CPU by conflation. A truck rarely changes twice in 100 ms: shipping moved by under 1%.
- A small scale was expected to keep the ratios. It does not keep shipping: 5.9 changes per update at scale 0.1, 3.1 at 1.0.
- The first 6 s after a load take about 3 times the zones' steady CPU, while filters are offered. They must be warm-up.
- A heap of 13 GB is too small for a hot spot of 100,000 at scale 1.0, and 9 GB for single queries on anticorrelated.
- The machine's load average ranged from 10 to 64 on 32 vCPUs, so differences in cores such as those of the ticks are not established.
- The recompute is the engine's own bulk path, not a separate tuned design. It would have to be 7 times faster to
  bring the ratio down to 10.
- A microbenchmark of copied scan loops would have drifted from the engine and missed its cache misses. The one-lane
  replacement runs the real loops and gives the same counts, but relies on escape analysis, so its factor of 2.6 is an upper bound.
