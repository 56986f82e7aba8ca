# Figures of 0.2.0 to 0.6.0

Until 0.7.0, these tables were on [the manual's page](../docs/performance.md), and some had no other record. A figure that names no version is of 0.2.0.
They measure freshness, which starts at the acknowledgement, and so they omit the time for which a write waited. The targets are those of that time.

## Method

    bin/skyline bench --workload anticorrelated --scale 1 --warmup 35 --duration 30 --json

- Each run has a new cluster with default settings and no TLS, on AMD EPYC virtual machines with AVX-512 and shared hosts. A core is a vCPU.
- Warm-up and window are 30 to 60 s each. Times are in ms. A row is one run, or gives the range of its runs. Cores and memory are sums over the nodes.
- *Held* is `load_held`, which does not include freshness. *Shipped* is candidate changes per update. No sampled answer was wrong.

## One machine

Three nodes and the driver share 32 vCPUs. **Bold** misses a target, and ≥ marks a run that ended with operations outstanding, whose latencies are lower bounds.

| workload | runs held | freshness p99 | freshness max | ack p99 | move p99 | subscribe p99 | cores | resident GB | shipped |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `independent` | 3 of 3 | 219–233 | 378–479 | 113–160 | 37–88 | 39–108 | **11.8–12.8** | **17** | 1.3–1.4 |
| `anticorrelated` | 4 of 4 | 241–**290** | 409–896 | 126–209 | 65–**188** | 70–240 | **16.5–19.0** | **21–22** | 2.7–2.9 |
| `metro` | 1 of 1 | **255** | 458 | 157 | 82 | 89 | **17.5** | **19** | 1.9 |
| `depot` | 1 of 2 | **381–1,307** | **1,190–3,210** | 235–5,181 | **266–296** | **311–1,492** | **16.5–18.3** | **19** | 2.5–2.8 |
| `resurface` | 2 of 2 | **398–458** | **1,195–1,363** | 165–190 | **373–451** | **442–462** | **15.7–17.1** | **22** | 2.7–2.8 |
| `hotspot` | 3 of 3 | 240–**422** | 472–**2,174** | 125–241 | 69–**466** | 75–**560** | **17.8–19.2** | **22–23** | 2.8–3.1 |
| `overlap` | 1 of 2 | **6,463–≥33,980** | **9,096–≥40,257** | 301–24,478 | **4,432–26,296** | **5,509–21,709** | **22.1–22.8** | **24–28** | 2.9–3.2 |
| `overlap --port-pickups 10000` | 0 of 1 | ≥39,027 | **≥40,153** | 25,444 | **39,617** | **36,569** | 24.4 | **22** | 0.1 |
| `--variant burst` | 0 of 1 | 555 | 1,665 | 8,929 | **536** | **622** | 19.3 | **23** | 2.8 |
| `--variant repricing` | 0 of 1 | **1,341** | **2,737** | ≥28,328 | **1,002** | **1,160** | 24.0 | **23** | 3.1 |
| `--variant dominant-churn` | | 1,339 | 2,796 | 366 | **1,300** | | 21.6 | **25** | |

- The `hotspot` row is of 0.3.0.
- The variants apply to `anticorrelated`. `burst` and `repricing` have a window of one whole period, 60 s, after 45 s of warm-up. Both exceed the machine, so [their writers are slowed](../docs/dev/admission.md#writers).
  `dominant-churn` is one window of 15 s after 20 s.
- Both `depot` runs had a contended host: the vCPUs waited 170 and 281 s in sum, against under 40 s in most runs. So did the two `hotspot` runs over 2 s, with 96 and 277 s.
- **Version 0.1.0 is faster on `hotspot`**, with a p99 of 226 ms in two runs of three. It also takes fewer cores there and on `anticorrelated` and `resurface`, and 3 to 7 GB less on those and `independent`.
  It takes more cores on `independent`, and does not hold `metro`.

Versions 0.3.0 and 0.4.0 ran alternately, once each per workload, for 25 s after 30 s of warm-up. All runs held the load.

| 0.3.0 / 0.4.0 | freshness p99 | freshness max | ack p99 | cores | resident GB |
| --- | --- | --- | --- | --- | --- |
| `independent` | 216 / 216 | 378 / 389 | 143 / 119 | 12.1 / 13.2 | 17 / 17 |
| `anticorrelated` | 238 / 241 | 476 / 419 | 131 / 163 | 16.3 / 17.3 | 21 / 21 |
| `metro` | 255 / 253 | 496 / 442 | 163 / 152 | 17.8 / 18.1 | 19 / 19 |

On `hotspot`, 0.5.0 and 0.6.0 ran alternately, three times each, for 45 s after 35 s of warm-up. Both miss the 2 s on a contended host.

| version | host wait, s | runs held | freshness p99 | freshness max | cores | resident GB |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 9–18 | 2 of 2 | 236–243 | 537–747 | 17.9–18.2 | 22 |
| 0.6.0 | 3–12 | 2 of 2 | 232–241 | 407–678 | 17.3–18.2 | 22 |
| 0.5.0 | 123 | 0 of 1 | 519 | **3,798** | 19.1 | 23 |
| 0.6.0 | 129 | 1 of 1 | 578 | **2,863** | 20.2 | 22 |

| target on this machine | freshness p99 / max | cores |
| --- | --- | --- |
| `independent`, `metro` | 250 / 1,000 | 10 |
| `anticorrelated` | 250 / 1,000 | 12 |
| `resurface` | 300 / 1,000 | 12 |
| `depot`, `hotspot` | 300 / 1,000 | 14 |
| `overlap` | 500 / 1,000 | 18 |
| `overlap --port-pickups 10000` | maximum 2,000 | |
| variants `repricing` and `burst` | 1,000 / 2,000 | |

The other targets are 16 GB for all nodes, and a p99 of 100 ms for a move and 250 ms for a first answer (500 ms at the port).

## Windows

    bench/engine/run --scale 1 --zones 32 --partition-tick-ms 50 --zone-tick-ms 100 --intervals 4,4 \
        --window-orders price_per_mile,distance,rating,hours_left,probability,score

These figures are of 0.7.0, for the zones and the moves of `anticorrelated` in the [engine benchmark](../docs/dev/engine-benchmark.md), on 4 vCPUs of a contended host.

| all 30,000 queries | runs | cores | upserts and removals per second |
| --- | --- | --- | --- |
| Windows of 20 | 2 | 5.6–6.3 | 51,000–54,000 |
| Whole answers (without `--window-orders`) | 3 | 4.9–5.4 | 5.5–6.0 million |
| Whole answers with details (`--details`) | 1 | 12.2 | 17.9 million |

A window's cost grows with `offset + limit`: windows of 1,000 take about four times the cores of windows of 20. A running cluster with 30,000 windows is not measured.

## Seven machines

Each node, and the driver, has a machine of 8 vCPUs and 32 GB. Tunnels join the machines; they
lose packets under load, and their CPU time is not counted. These figures are of an older build than those above.

| workload | held | freshness p99 / max | ack p99 | move p99 | subscribe p99 | cores | resident GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `independent` | yes | 223 / 533 | 181 | 70 | 66 | 15.5 | 19 |
| `metro` | yes | 272 / 704 | 215 | 159 | 252 | 21.1 | 23 |
| `anticorrelated` | yes | 456 / 3,893 | 651 | 494 | 455 | 23.8 | 25 |
| `depot` | yes | 280 / 997 | 184 | 150 | 191 | 23.7 | 25 |
| `hotspot` | yes | 1,513 / 8,286 | 400 | 1,705 | 2,404 | 25.5 | 26 |
| `resurface` | no | 1,854 / 13,574 | 2,650 | 2,296 | 2,689 | 21.9 | 29 |

These machines do not hold `overlap`, or the variants `repricing`, `burst` and `dominant-churn`; in the variants the driver lags too. Four such machines hold only `independent`.

## Faults

`bench --fault` with [the history checker](../docs/dev/fault-tests.md#running-the-fault-tests), at scale 0.02, with all nodes and the driver on 8 vCPUs.
Times are the median and the maximum, in seconds, of an older build than the next table. The targets after a kill are 1 s for writes and 2 s for answers.

| fault | count | writes resume | every query is fresh |
| --- | --- | --- | --- |
| `kill` | 6 | 0.3 / 0.6 | 0.7 / 1.3 |
| `restart` | 2 | 0.1 / 0.1 | 0.3 / 0.3 |
| `pause` | 4 | 0.8 / 1.0 | 1.8 / 2.6 |
| `partition`, `one-way-partition`, `link-loss` | 8 | 0.8 / 1.6 | 3.5 / 8.6 |
| `empty-disk`, `old-disk`, `corrupt-disk` | 12 | 0.2 / 0.5 | 0.6 / 1.1 |
| `clock-jump`, `slow-client` | 4 | 0.1 / 0.1 | 0.3 / 0.3 |
| `node-loss` | 4 | 0.4 / 0.6 | 1.6 / 1.9 |
| `control-loss` | 3 | 0.1 / 0.1 | 0.3 / 0.3 |
| `full-disk`, `overlap`, `overload`, from the repair | 6 | 0.2 / 0.4 | 0.4 / 1.1 |
| `majority-loss`, `old-disk-lagging`, from the restart | 6 | 7.8 / 12.3 | 12.9 / 19.0 |
| `region-loss`, from the restart | 2 | 8.7 / 9.1 | 14.3 / 14.6 |
| `restart-all`, from the restart | 2 | 14.2 / 14.6 | 23.5 / 23.5 |

**The targets are missed at scale 1.0.** These are the ranges over `anticorrelated` and `metro` on six machines of 8 vCPUs. The pauses and partitions last 5 s.

| fault | count | writes resume | every query is fresh | queries reset, % |
| --- | --- | --- | --- | --- |
| Kill | 4 | 1.3–2.1 | 4.4–9.4 | 0.1–10.5 |
| Power loss | 4 | 1.4–4.5 | 4.4–8.0 | 0.2–0.6 |
| Pause | 2 | 1.8–1.9 | 5.3–6.4 | 16.5–17.7 |
| Partition | 2 | 1.8–2.5 | 10.1–20.4 | 7.5–8.6 |

A clean restart delays answers by 1.6 to 2.4 s.
