# First builds without pickups

## Problem

`highway` applied about 10,000 updates/s in its first seconds at the full load, and was not held. A profile of that run (32 EPYC vCPUs, seed 7401) showed two causes, and one origin.

| phase | what the zones did |
| --- | --- |
| Opening the queries, 41 s | 9.5 cores for 25 s built the first certificates, about 27 µs each. Control shed nearly all second evaluators before the load began. |
| First 5 s | 2.4 cores built certificates again during events, against 0.4 later, and 0.35 compacted their store. |
| Steady state, one evaluator | 11 to 12 cores in [a flat profile](steady-cost-of-real-fleets.md). |

A zone loads before it has queries. Without pickups to count, every truck that was not crowded got a complete list. On a road or in a city that is long, and nearly always useless: the first event at such a list
replaced it with a partial one. The same followed each load of a second evaluator, of a split zone, or after a failure.

## The prediction

If a share f of the zone's trucks are no worse than a truck on the static criteria, its region holds about 1 / f trucks, and pickups lie where trucks are. The mean of `countReachedPickups` in the first 3 s of a load,
by the number of such rivals in a sample of 2,048 (`--variant full-density --scale 0.1`, each count capped at 200):

| rivals in the sample | 1 to 2 | 3 to 6 | 7 to 14 | 15 to 30 | 31 to 62 | 63 to 126 | 255 to 510 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `independent` | 73 | 42 | 17 | 7.0 | 3.3 | 1.3 | 0.3 |
| `anticorrelated` | 70 | 34 | 14 | 6.2 | 2.9 | 1.3 | |
| `metro` | 35 | 15 | 6.8 | 3.4 | 1.6 | 1.0 | 0.6 |
| `highway` | 41 | 18 | 8.9 | 5.2 | 3.8 | 3.6 | 3.3 |

So 1 / (16 f) is within a factor of about two, except for the weak trucks of a road, which are partial anyway. `PickupEstimator` stands in for the count while a zone has no pickups. A new or closed truck that is expected to reach
under two pickups searches only samples, for witnesses. A small zone expects at least 500 pickups, since a small fleet may have many queries.

## Options

`bench/engine/run --variant full-density --scale 0.1 --partitions 6 --zones 3 --partition-tick-ms 50 --zone-tick-ms 100`, seed 7401. A workload's runs were simultaneous, on four shared vCPUs, and equal runs differed by about 4%.
The first interval includes the compiler's warm-up, so it is given by its events.

| workload | rule | load and opening, CPU s | events per update in the first 3 s | evaluation + moves in the next 7 s, µs per update |
| --- | --- | --- | --- | --- |
| `metro` | before | 15.8 | 23.2 | 61 + 8 |
| | **the estimate** | 9.0 | 10.0 | 53 + 9 |
| | samples below 4 expected pickups | 8.1 | 9.9 | 54 + 11 |
| `anticorrelated` | before | 8.7 | 12.2 | 57 + 14 |
| | **the estimate** | 10.4 | 11.8 | 55 + 14 |
| | samples below 4 expected pickups | 9.1 | 11.8 | 57 + 17 |
| `anticorrelated`, other runs | before | 8.3 | 12.2 | 50 + 13 |
| | only a limit: samples if f is above 1% | 8.4 | 11.4 | 53 + 16 |
| | above 0.2% | 10.2 | 9.9 | 57 + 24 |
| | above 0 | 13.1 | 9.1 | 60 + 35 |
| `highway` | before | 19.8 | 28.9 | 87 + 17 |
| | only a limit, above 3% | 15.0 | 25.7 | 100 + 18 |
| | above 1% | 12.3 | 20.4 | 110 + 20 |

**A limit alone cannot serve both.** Roads need one near 0.2%, where the moves of `anticorrelated` cost twice as much, because its members need searches. With a limit of 0, and a sample of all candidates,
`world` had not finished in over twice its usual CPU time, and was stopped. The estimate lets a truck between those limits weigh its actual list, and samples only the trucks inside the zone.

## What it costs elsewhere

One simultaneous pair each, by the same method, as before → after. Each run verified its answers. The variants are of `anticorrelated`. `realtime` ran at scale 0.03 for 2 and 3 s, and `world` at 0.3 for 3 and 6 s.

| workload | load and opening, CPU s | events per update at first | evaluation + moves afterwards, µs per update |
| --- | --- | --- | --- |
| `depot` | 11.5 → 7.4 | 14.0 → 7.3 | 52 + 8 → 48 + 9 |
| `world` | 34.9 → 37.0 | 12.9 → 10.5 | 80 + 20 → 70 + **31** |
| `hotspot` | 8.9 → 9.5 | 12.2 → 11.6 | 48 + 13 → 53 + 14 |
| `hotspot --port-pickups 2000` | 9.2 → 10.0 | 12.2 → 11.6 | 60 + 24 → 64 + 26 |
| `overlap` | 20.7 → 21.5 | 13.1 → 12.1 | 310 + 111 → 303 + 111 |
| `resurface` | 7.2 → 7.8 | 11.5 → 11.1 | 46 + 10 → 46 + 10 |
| `realtime` | 8.8 → 9.6 | 12.3 → 11.8 | 41 + 4 → 40 + 5 |
| `surge` | 8.5 → 9.5 | 14.5 → 13.7 | 132 + 22 → 139 + 24 |
| `carrier-repricing` | 9.2 → 10.2 | 9.9 → 9.7 | 40 + 15 → 43 + 17 |
| `dominant-pickups` | 7.1 → 7.9 | 11.4 → 11.1 | 58 + 14 → 57 + 14 |
| `far-fixes` | 8.9 → 9.5 | 12.3 → 11.9 | 55 + 14 → 57 + 15 |
| `yard` | 8.8 → 9.5 | 11.9 → 11.5 | 59 + 15 → 58 + 14 |

**Fleets of mostly strong trucks gain nothing, and load 4 to 20% slower.** Their later cost may have risen by a few percent. In `world` the moves got dearer by as much as the evaluation gained.
The sample's resolution is not the cause: with complete lists for all trucks with under 1 or 3 sampled rivals, moves took 32 µs, against 33, and 20 before the estimate. The likely cause, which is untested, is a zone with a cheap and a dear country.
There a truck has many rivals in the zone and few nearby. A sample per part of the zone would show that.

An estimate takes up to 4.2 µs in a microbenchmark, and 0.45 µs with a loop that the compiler vectorizes ([patch](first-builds/count-without-branches.patch)). In two simultaneous triples `anticorrelated` loaded in 8.0 and 8.4 s before the estimate,
9.4 and 9.0 s with it, and 8.6 and 9.1 s with that loop. That shows no gain, and the patch was not run at the full load, so it is not applied.

## At the full load

Three nodes and the driver on 32 vCPUs with default settings, under a profiler, with a warm-up of 15 s and a window of 20 s. One run each, with seed 7401. No verified answer was wrong.

| `highway` | opening, s | updates/s in the first 5 s | maximum of the warm-up, s | held | p50 / p99 / maximum, ms |
| --- | --- | --- | --- | --- | --- |
| before | 41 | 13,100 | 17.5 | no | 486 / 3,275 / 8,267 |
| with the estimate | 25 | 32,600 | 9.9 | yes | 184 / 462 / 797 |

**It holds with one evaluator per zone.** The second ones are still shed, because two take about 22 cores. The first seconds are still late.

That run preceded later changes of the compiler's threads, of shedding and of admission, and the window's first 5 s still delivered updates of the warm-up up to 2.3 s late. `world`, `overlap` and its port pickups were not run at the full load with the estimate.
On an idle machine, `17ddaea9` held `depot` with a p99 of 270 ms and `independent` with 200 ms, once each and with all second evaluators. That build has other changes too.
