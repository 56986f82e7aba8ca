# Runs of the engine benchmark

The tables behind [the engine's parameters](comparisons.md) and the ratios in [the manual](../docs/dev/comparisons.md).

## Method

`bench/engine/run` drives the engines of all partitions and zones in one process, with a virtual clock. It has no network,
replication or handoff, and it encodes answer changes without details. `--help` lists its options.

    bench/engine/run --workload anticorrelated --scale 0.1 --seed 101 --intervals 6,5 --reserve-depth 0

- **Hardware:** 1 to 6 vCPUs of a 32-vCPU AMD EPYC virtual machine with AVX-512, and JDK 25. Other load moved the CPU time
  of equal work by up to 1.8 times, so a smaller difference in cores means little. Counts repeat exactly for a seed.
- **Engine:** commit `f1c1550` for [feedback](#filter-depth), and `a98b349`, whose filters hid one truck each, for the rest.
- **Cores** are CPU seconds per virtual second, for partitions, zones and pickup moves, without garbage collection and
  compilation. **Shipped** counts the changes in candidate streams, and not the filters that zones send back.
- **Default run:** scale 0.1 (200,000 trucks, 6,000 updates/s, 3,000 queries), 40 partitions, 25 zones with equal truck
  counts, and 5 s measured after 6 s of warm-up. Variants run in turn on each of the seeds 101, 102 and 103, and the default
  runs twice. A cell is the median, with the range in parentheses.
- **Verification:** a sampled standing answer is compared with the oracle at its zone's published cut, every 2 s
  (`--verify-interval-ms`) and at the end of each interval. None differed.

## Each mechanism by itself

| workload | variant | cores | shipped per update | candidates per zone | refetches in 5 s |
| --- | --- | --- | --- | --- | --- |
| independent | **default** (reserve depth 2) | 0.48 (0.42–0.53) | 2.14 | 12,077 | 0 |
| independent | no events | 24.0 (23.1–28.3) | | | |
| independent | per-query forwarding (extrapolated) | 9.4 (7.6–9.7) | 101 | 5,104 per query | |
| anticorrelated | **default** (reserve depth 2) | 0.75 (0.65–0.92) | 5.94 | 28,002 | 0 (0–3) |
| anticorrelated | no events | 48.0 (43.7–54.6) | | | |
| anticorrelated | per-query forwarding (extrapolated) | 43 (36–50) | 897 | 46,451 per query | |

- **No events** (`--recompute-ticks 1`) builds every certificate of a zone again at each 50 ms tick, with the same index,
  tile tree and filters. One tick is measured, after one of warm-up. The zones' own work is 70 to 85 times that of events.
- **Per-query forwarding** (`--mode naive`) has each partition maintain a local skyline for each query incrementally. It
  is measured for 16 queries and multiplied up to 3,000. It omits the coordinator and pickup moves, so its cores are a
  lower bound, and they grow with the product of queries and updates.

Larger partitions prune more, so shipping is lower at scale 1.0. There, on `anticorrelated`, events are 85 times cheaper in the zones. Seed 104
is measured over 10–15 s on an overloaded machine (load average 25 to 69), and seed 105 over 8–11 s.

| variant | seed | cores: partitions, zones, moves | shipped per update | candidates per zone: mean, largest |
| --- | --- | --- | --- | --- |
| default | 104 | 1.5, 6.0, 1.3 | 3.05 | 148,579, 174,138 |
| default | 105 | 1.7, 6.6, 1.5 | 3.16 | 151,878, 208,134 |
| no events | 104 | 1.5, 518, 1.1 | | |
| no events | 105 | 2.0, 562, 1.6 | | |

## Filter depth

`--reserve-depth` is the number of filters that must cover a hidden truck, 3 by default, and 0 turns feedback off. Each row is one run with seed 101 and ticks of 50 and 100 ms.
`resurface` is measured over 4–24 s, in which single dominant trucks vanish and return.

| workload | depth | cores | shipped per update | candidates per zone | filters per zone | refetches |
| --- | --- | --- | --- | --- | --- | --- |
| independent | 0 | 0.59 | 2.87 | 20,107 | 0 | 0 |
| independent | 2 | 0.58 | 1.90 | 13,901 | 547 | 0 |
| independent | **3** | 0.56 | 1.93 | 14,077 | 766 | 0 |
| anticorrelated | 0 | 0.95 | 10.5 | 73,724 | 0 | 0 |
| anticorrelated | 2 | 0.90 | 5.52 | 39,031 | 7,566 | 6 |
| anticorrelated | **3** | 0.97 | 5.83 | 41,171 | 10,157 | 0 |
| resurface | 2 | 0.90 | 5.50 | 38,208 | 5,784 | 31 |
| resurface | **3** | 0.89 | 5.78 | 40,215 | 8,143 | 0 |

When all five dominant trucks vanish, every zone refetches, for at most 200 ms of virtual time at a depth of 2 and 100 ms at 3.

## Zone count, tick length and vector scans

This benchmark's default is 25 zones, ticks of 25 ms in partitions and 50 ms in zones, and 512-bit vectors. A cluster uses 50 and 100 ms.

| variant | independent: cores | shipped | candidates per zone | anticorrelated: cores | shipped | candidates per zone |
| --- | --- | --- | --- | --- | --- | --- |
| **default** | 0.48 (0.42–0.53) | 2.14 | 12,077 | 0.75 (0.65–0.92) | 5.94 | 28,002 |
| 6 zones | 0.53 (0.52–0.55) | 1.36 | 39,583 | 0.52 (0.51–0.56) | 2.34 | 61,089 |
| 50 zones | 0.60 (0.55–0.64) | 2.96 | 7,088 | 0.93 (0.92–1.13) | 9.96 | 20,365 |
| ticks of 50 and 50 ms | 0.60 (0.45–0.68) | 2.14 | 12,077 | 0.63 (0.59–0.69) | 5.94 | 28,002 |
| ticks of 100 and 100 ms | 0.49 (0.42–0.53) | 2.14 | 12,077 | 0.52 (0.52–0.54) | 5.94 | 27,996 |
| scalar | 1.27 (1.25–2.20) | 2.14 | 12,077 | 1.93 (1.85–2.06) | 5.94 | 28,002 |

- More zones ship more, and each holds fewer candidates. Much of a zone's work is serial, so the benefit is parallelism.
- `bench/engine/run --scalar` replaces the Vector API with vectors of one lane, and takes 2.6 times the CPU. It is not a
  scalar design of its own, which could end a scan early.

## Zone size

    bench/engine/run --mode size --scale 10 --partitions 400 --zones 320 --samples 13 --seed 311

This counts what 13 of the zones hold after the load, with 40 partitions and 32 zones per unit of scale. Scale 10 ran with `SKYLINE_BENCH_JAVA_OPTS=-Xmx40g`.

| scale | anticorrelated: candidates, mean / max | filters | independent: candidates, mean / max | filters |
| --- | --- | --- | --- | --- |
| 1 | 154,000 / 200,000 | 19,000 | 78,000 / 87,000 | 1,000 |
| 3 | 206,000 / 373,000 | 24,300 | 84,000 / 120,000 | 1,200 |
| 10 | 255,000 / 850,000 | 30,900 | 101,000 / 224,000 | 1,300 |

The largest `anticorrelated` zone at scale 10 has a tile that reaches far out to sea.

## Hot spot

`--workload hotspot --scale 0.25 --intervals 6,2,3`, measured over 6–11 s. `--hotspot-size` is 4 times the trucks at the port.
The other 500,000 trucks, the queries and the 15,000 updates/s stay the same. Ratios are to the row above, for the same seed.

| trucks at the port | cores | ratio | cores above the first row | ratio |
| --- | --- | --- | --- | --- |
| 0 | 1.73 (1.63–1.97) | | | |
| 25,000 | 2.14 (2.08–2.28) | | 0.41 (0.30–0.45) | |
| 50,000 | 2.88 (2.86–3.07) | 1.4 (1.3–1.4) | 1.25 (0.88–1.34) | 2.9 (2.7–3.3) |
| 100,000 | 4.50 (4.25–4.65) | 1.5 (1.5–1.6) | 2.62 (2.53–2.92) | 2.2 (2.1–2.9) |

At scale 1.0 (seed 105, one run each), `anticorrelated` takes 9.9 cores, and 11.0 and 14.0 with 50,000 and 100,000 trucks at
the port. For freshness, see [performance](runs-of-the-redesign.md#seven-machines).

## One query against BSkyTree

One first answer over 2,000,000 single-fix trucks, on one core. With one fix, the answer is the classical skyline of
distance, price, rating and hours.

    bench/engine/run --mode single --workload independent --scale 1 --seed 101 --samples 3 --output-directory points

**This engine uses an index that is built beforehand, and BSkyTree uses none.** The index is the certificates of 40
partitions and 25 zones, loaded without feedback. It depends on no pickup, and serves every pickup in the continental US.
For a single query on data that was never indexed, BSkyTree is far faster.

|  | independent | anticorrelated |
| --- | --- | --- |
| answer size | 388 (287–419) | 7,599 (7,416–8,154) |
| BSkyTree, ms | 16.9 (11.5–32.4) | 381 (328–638) |
| this engine with its index, ms | 0.30 (0.16–0.61) | 1.76 (1.24–2.51) |
| ratio of medians | 56 | 217 |
| index: CPU seconds to build | 239 (230–276) | 135 (108–138) |
| index: heap, GB | 5.8 | 8.1 |
| queries until the index has paid for itself | 14,400 | 350 |

- Each column is 9 pickups, 3 on each seed. Both programs returned the same set for all 18, and so did the oracle.
- This engine is timed once for each pickup, after 1,000 other queries. The slowest of 200 pickups per seed took 0.61 ms
  on `independent` and 2.8 ms on `anticorrelated`.
- BSkyTree is that of [SkyBench](https://github.com/sean-chester/SkyBench) at `fbec7e7`, with g++ 12.2 at `-O3` for the native
  CPU. Its time is the best of 3 calls of `Execute`, without reading the points, computing distances or copying its input.
- The command writes the points as four costs in [0, 1] (`*.points.csv`), and the row numbers of the answer
  (`*.members.txt`).

## Runs of version 0.7.0

The figures above were still the published ones five releases later, so I repeated the runs at `72773577`, on 4 vCPUs of the same kind of machine beside other load. The default filter depth is now 3.
Seeds, scale and intervals are those of the [method](#method). Every verified answer was exact, and no run had a refetch.

| workload | variant | cores | shipped per update | candidates per zone |
| --- | --- | --- | --- | --- |
| independent | **default** | 0.45 (0.39–0.50) | 1.95 (1.95–2.01) | 14,673 |
| independent | no events | 18.3 (17.7–24.0) | | |
| independent | no feedback | 0.46 (0.46–0.54) | 2.91 (2.89–3.03) | 21,079 |
| independent | one lane | 1.28 (1.27–1.32) | | |
| independent | per-query forwarding (extrapolated) | 8.2 (7.1–8.5) | 101 (100–107) | 5,104 per query |
| anticorrelated | **default** | 0.76 (0.75–0.79) | 5.99 (5.91–5.99) | 42,655 |
| anticorrelated | no events | 38.5 (37.7–41.8) | | |
| anticorrelated | no feedback | 0.86 (0.79–0.94) | 10.6 (10.5–10.7) | 75,754 |
| anticorrelated | one lane | 2.07 (2.04–2.15) | | |
| anticorrelated | per-query forwarding (extrapolated) | 49.8 (45.4–50.6) | 897 (891–912) | 46,451 per query |

- **These two workloads cost the same as in the first table:** 0.45 and 0.76 cores, against 0.48 and 0.75. At this scale, the later work on the engine gained nothing here that this machine can show.
- `--scalar` ended with `NoSuchMethodError`, because the engine had begun to call an overload of `blend` that the one-lane vectors lacked. That had happened once before.
  `ScalarVectorsTest` now compares them with the engine's class files. The one-lane rows ran with that fix.
- At `078991d7`, after the last changes of the engine, the default runs of seed 101 had the same counts, and took 0.38 and 0.69 cores instead of 0.39 and 0.79.

Zones hold more candidates than [before](#zone-size), as mean / maximum of 13 zones with seed 311. I did not repeat scale 10, which needs a heap of 40 GB.

| scale | `independent` | `anticorrelated` |
| --- | --- | --- |
| 1 | 82,632 / 100,022 | 160,178 / 210,051 |
| 3 | 103,177 / 196,478 | 226,060 / 441,380 |

One query against BSkyTree, with 9 pickups of seed 101. SkyBench is at the same commit, and its time is thread CPU time. Both programs returned the same set for all 18.

|  | independent | anticorrelated |
| --- | --- | --- |
| answer size | 396 (336–439) | 7,416 (7,306–7,998) |
| BSkyTree, ms | 19.7 (15.7–23.8) | 487 (365–537) |
| this engine with its index, ms | 0.21 (0.16–0.28) | 1.59 (1.17–2.55) |
| its slowest timed pickup, ms | 3.3 | 3.4 |
| index: CPU seconds to build | 51 | 82 |
| index: heap, GB | 3.0 | 5.8 |
