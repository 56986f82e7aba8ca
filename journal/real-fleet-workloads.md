# Workloads that model real fleets

## Problem

Version 0.6.0 held 5 of 11 independently written fleets at the full load, and all of the benchmark's own. Only descriptions and figures of
the other six were available. Speed work needs workloads that fail for the same causes, and one command that shows what a single change does to each.
The next target, 1,000,000 updates/s, had no workload either. [The manual](../docs/dev/workloads.md) describes the result.

All figures are single runs of the engine and server of 0.6.0, on a virtual machine with 32 Intel Xeon vCPUs. **The machine was shared**, at a load average of 30 to 80.
CPU times of equal runs differed by up to 25%.

## Decisions

- **The generator is a fleet and its sources of updates** (`Fleet`, `UpdateSource`). One class had both, and each new event would have added a branch to it.
  The seven earlier named workloads generate the same bytes, checked by a checksum over the fleet, 100 s of updates, the queries and 3,000 moves, with and without six variants.
  The seeds of `random` give other fleets now, so those in [sweep-outliers.md](sweep-outliers.md) replay only at 02ecdbc1.
- **A road truck's position is a function of its index and the time.** So the query generator, on another thread, can follow a truck without shared state.
  A truck that reports rarely also moves further between reports, as a real one does.
- **A replayed report has its real `observed_at_ms`.** The oracle ignores times. The generator knows which reports are late or repeated, and the driver withholds
  those from the oracle, which tests that the server ignores them. For that the provider's reports have only fixes, and its trucks are never removed.
- **`realtime` visits its trucks in a shuffled order,** because the order of their creation would give a server sequential memory access. An update takes 0.6 µs to generate at scale 1.0,
  so one thread can generate the steady rate, and a burst needs two shards.
- **`full-density` shrinks the land, not the distances.** Area, metro areas, yards and docks follow the scale, so the roads keep their spacing and their trucks per kilometre.
  Shrinking every length by the square root of the scale would keep the density of areas, but not that of lines.

## Calibration, and wrong guesses

**The first `highway` was too easy.** It had 200 cities, a tenth of its trucks on city streets, and anticorrelated criteria. On the cluster it took 312 µs of CPU time per update, where
`anticorrelated` takes about 270. Evaluation in µs per update, at scale 0.15 with 8 partitions and 5 zones:

| fleet | evaluation | shipped per update |
| --- | --- | --- |
| `independent` | 57 | 1.12 |
| 200 cities, 90% on roads, clouds up to 1 km, anticorrelated | 71 | 1.80 |
| the same with independent criteria | 80 | 1.48 |
| 40 cities, all on roads, anticorrelated | 96 | 1.83 |
| the same with independent criteria | 133 | 1.86 |
| that with straight roads | 138 | 1.94 |
| nearly straight, without beltways | 156 | 1.97 |
| nearly straight, with 40% at truck stops instead of 20% | 165 | 1.87 |
| nearly straight, with clouds up to 3 km | 204 | 2.01 |

Few dense corridors matter most, then independent criteria and long clouds. Bends hardly matter. The chosen fleet has 32 cities and clouds up to 2 km. At scale 0.25 with 40 partitions
and 25 zones, it ships 4.0 changes per update instead of 1.6, and its zones take 3.5 cores instead of 0.9. The described fleet shipped 4.8 instead of 1.5, and its zones
cost 8 times as much, at a scale that is not recorded. On the cluster the two are alike; see below. With the same settings, `world` ships 6.0 changes and takes 538 µs per update.

**The first `carrier-repricing` showed nothing:** with 24 yards of 4 distinct clouds, the slowest tick at scale 0.05 took 10 ms, against 8 ms without it. Equal trucks are one group, and a few groups
have short lists of rivals, which probably avoids the stored answers. With 12 yards, a fifth of the pickups and a repricing within 0.25 s, the slowest tick at scale 0.16 with `full-density` was:

| base | clouds per yard | ms |
| --- | --- | --- |
| `metro` | 4 | 67 |
| `independent` | 20 | 137 |
| `metro` | 250 | 156 |
| **`anticorrelated`** | **250** | **446** |

## Baseline of the engine

`bench/engine/run --mode table`, seed 101, in 4 minutes on 4 cores. Each row verified 17 answers.

| row | µs per update | partition | assembly | evaluation | moves | slowest tick, ms: partition | assembly | evaluation | moves | shipped | entries |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `independent` | 57.3 | 14.3 | 2.0 | 36.2 | 4.8 | 3.4 | 0.3 | 9.8 | 1.2 | 1.08 | 3.6 |
| `anticorrelated` | 74.7 | 12.5 | 2.7 | 46.5 | 13.0 | 0.9 | 0.4 | 7.2 | 4.7 | 1.34 | 40.9 |
| `resurface` | 89.6 | 14.0 | 3.3 | 58.3 | 14.0 | 12.7 | 8.4 | 150.9 | 4.3 | 1.36 | 130.0 |
| `hotspot` | 78.4 | 12.5 | 2.8 | 49.4 | 13.7 | 1.0 | 0.4 | 9.3 | 4.1 | 1.33 | 42.1 |
| `overlap` | 606.4 | 20.2 | 4.1 | 447.1 | 134.9 | 4.4 | 0.5 | 137.9 | 170.8 | 1.55 | 53.9 |
| `metro` | 85.7 | 16.2 | 1.7 | 61.8 | 6.0 | 1.5 | 0.4 | 11.4 | 1.3 | 1.18 | 3.6 |
| `depot` | 92.9 | 22.0 | 2.2 | 62.2 | 6.5 | 30.7 | 0.4 | 15.4 | 1.5 | 1.44 | 3.0 |
| `highway` | 362.5 | 30.8 | 3.6 | 305.9 | 22.3 | 3.0 | 0.5 | 50.9 | 7.1 | 1.93 | 5.9 |
| `world` | 384.9 | 40.7 | 5.4 | 276.5 | 62.4 | 5.0 | 0.4 | 60.9 | 19.9 | 2.72 | 45.7 |
| `realtime` | 68.6 | 11.0 | 2.0 | 51.4 | 4.2 | 1.6 | 0.7 | 21.2 | 3.5 | 1.45 | 21.1 |
| `surge` | 193.4 | 14.5 | 2.8 | 153.6 | 22.4 | 1.1 | 0.4 | 44.1 | 9.1 | 1.33 | 70.6 |
| `replay` | 78.8 | 13.3 | 2.6 | 49.7 | 13.3 | 1.0 | 0.5 | 11.0 | 3.7 | 1.34 | 37.1 |
| `carrier-repricing` | 71.6 | 12.7 | 2.6 | 44.1 | 12.2 | 12.4 | 7.6 | 57.7 | 3.8 | 1.35 | 41.1 |
| `dominant-pickups` | 93.5 | 15.0 | 3.2 | 61.2 | 14.2 | 17.9 | 8.8 | 205.7 | 3.9 | 1.36 | 147.3 |
| `long-burst` | 66.6 | 11.9 | 2.1 | 45.4 | 7.2 | 1.5 | 0.7 | 15.2 | 4.2 | 1.34 | 37.2 |

`port-pickups` exhausts the default heap of 4,000 MB, as 0.4 MB per query predicts. With `--draw-heap-mb 12000 --intervals 1,2` it took 4,652 µs per update: 3,633 in evaluation and 996 in moves, with slowest ticks of 1,392 and 522 ms.

`replay` costs the engine nothing more per update; what it tests is admission. The slowest ticks of `carrier-repricing` and `dominant-pickups` grow with the pickups at one site, which are 6 and 20 times as many at scale 1.0.

## Baseline of the server

Three nodes of 0.6.0 at scale 1.0, with 15 s of warm-up and 45 s measured; the variants apply to `anticorrelated`. **Other work took 11 to 13 of the 32 cores** in the runs where that was recorded, which were all but the first two.
Under such contention plain `anticorrelated` was also 100% late in a separate run. So the delays below do not isolate the workloads' own effect, and must be measured again on an idle machine.
The last column has the evidence that does not depend on them. No verified answer was wrong.

| workload | share of the rate | end-to-end p99, maximum | `late_percent` | server cores | verified | described | the same cause? |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the first `highway` | 75% | 24 s, 43 s | 100 | 14.1 | 5 | | No: 312 µs and 2.7 shipped changes per update. |
| `highway` | 23% | 54 s, 55 s | 100 | 12.4 | 3 | 58% of the rate on 27 cores | Yes: 890 µs of CPU time per update against the described 780, and 4.0 shipped changes. |
| `world` | 4% | over 44 s | no result | 21 | no result | queries not open after 3 minutes | Nearly: subscribing took 122 s instead of 20, and zones refused queries for memory. The run was ended before its report. |
| `surge` | 50% | 37 s, 49 s | 100 | 14.7 | 4 | up to 39 s late | Probably: admission held the writers at 10,000 updates/s for 20 s, and 4,489 updates failed. |
| `carrier-repricing` | 92% | 8.9 s, 26 s | 100 | 13.4 | 5 | up to 63 s late | Probably, but milder: freshness reached 3 to 6 s in the intervals with a repricing. |
| `dominant-pickups` | 100% | 3.8 s, 11 s | 46 | 12.9 | 10 | up to 43 s late | Probably, but milder: the p99 was under 1 s in the quietest intervals, and freshness reached 7 s when all five trucks changed. |

The delay of the last two builds up only while admission stays on between events. The described fleets' intervals are unknown, so ours may be longer; this was not tested.
`dominant-pickups,dominant-churn` has an event every 2 s.

Two more runs had only 4 cores:

- `overlap --port-pickups 10000 --scale 0.005`, on three nodes: 6,208 queries failed, and the logged failures name the zone's memory limit. So about 3,800 opened, against the described 4,100. The delay was 25 s.
- `replay,full-density` at scale 0.05, on one node, **held**: a p99 of 272 ms and a maximum of 366 ms, with 172 answers verified. It has not run at scale 1.0. The replay was described only as a part of the
  road fleet, where the engine was already saturated. Alone it is a burst of 2.3 times for 3 s, part of which changes nothing. `highway --variant replay` is the described combination.

## The first sweep

`bench/engine/run --mode sweep`, seeds 7001 to 7500, in about 12 minutes on 4 cores. None of the 4,970 verified answers was wrong.

| minimum | 10% | 25% | median | 75% | 90% | 99% | over 4 times the median | timeouts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 20 | 44 | 69 | 114 | 208 | 396 | 1,655 | 39 of 497 | 3 |

The figures are `netMicrosPerUpdate`. The target is no draw over 4 times the median.

| trait | draws | median | over 4 times the overall median |
| --- | --- | --- | --- |
| updates focus on the strongest trucks | 71 | 298 | 18 |
| clouds up to 1 km or wider | 113 | 163 | 22 |
| roads | 193 | 160 | 20 |
| pickups beside dominant trucks | 45 | 143 | 5 |
| a port | 152 | 136 | 9 |
| several countries | 95 | 129 | 13 |
| a surge | 97 | 118 | 5 |
| carriers | 101 | 85 | 2 |

| seed | times the median | traits |
| --- | --- | --- |
| 7240 | timeout | roads, a surge, focus on strong trucks, up to 27 fixes, thresholds from 7e-4 |
| 7385 | timeout | roads, a surge, focus on strong trucks, wide clouds, thresholds from 4e-6 |
| 7489 | timeout | countries, wide clouds of up to 26 fixes, thresholds from 9e-6 |
| 7371 | 20 | roads, dominant trucks with pickups, focus on strong trucks: 230 events per update |
| 7233 | 20 | wide clouds of up to 25 fixes, thresholds from 3e-5 |
| 7085 | 19 | roads, clouds up to 6 km, thresholds from 9e-5 |
| 7306 | 17 | roads, clouds up to 4.6 km, focus on strong trucks: 147 events per update |
| 7331 | 15 | countries, a surge, clouds of up to 28 fixes and 5.4 km |
| 7417 | 11 | roads, dominant trucks with pickups, up to 32 fixes, thresholds from 7e-6 |
| 7030 | 10 | wide clouds, focus on strong trucks: 178 events per update |

Evaluation takes about 90% of the time of each of these that finished. The older causes, wide clouds and updates of strong trucks, still make most outliers, and roads add to them.
A draw measures 4 s, so it never reaches a provider's outage. With 2 to 10 metro areas it also has few roads.
