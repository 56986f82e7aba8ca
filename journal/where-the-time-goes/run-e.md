# The generated report of run E

See [the summary](../where-the-time-goes.md). This run had no verified answers.

### Result

    {"workload": "realtime", "variants": [], "scale": 1.0, "seed": 4201, "protocol": "grpc", "duration_seconds": 30.0, "truck_count": 5000002, "query_count": 150010, "connection_count": 30002, "offered_updates_per_second": 1000102.733, "updates_per_second": 572252.4, "load_held": false, "late_percent": 100.0, "end_to_end_p50_ms": 16039.935, "end_to_end_p99_ms": 36667.391, "end_to_end_max_ms": 39829.555, "ack_p50_ms": 16613.375, "ack_p99_ms": 37388.287, "ack_max_ms": 42565.631, "freshness_p50_ms": 0.0, "freshness_p99_ms": 676.863, "freshness_max_ms": 2932.089, "move_p50_ms": 34.335, "move_p99_ms": 916.991, "move_max_ms": 2217.983, "subscribe_p50_ms": 37.215, "subscribe_p99_ms": 1021.951, "subscribe_max_ms": 1587.199, "one_shot_p50_ms": 519.935, "one_shot_p99_ms": 1304.575, "one_shot_max_ms": 1694.719, "initial_subscribe_p50_ms": 72.703, "initial_subscribe_p99_ms": 6127.615, "initial_subscribe_max_ms": 11845.631, "driver_lag_p50_ms": 15458.303, "driver_lag_p99_ms": 35520.511, "driver_lag_max_ms": 37453.823, "warmup_end_to_end_max_ms": 57370.116, "server_cores": 125.709, "server_rss_mb": 128389.808, "egress_mb_per_second": 1530.755, "shipped_per_update": 3.197, "filtered_share": 0.653, "refetch_count": 3, "zone_count": 77, "max_zone_candidates": 452640, "fleet_load_seconds": 20.309, "initial_subscribe_seconds": 21.255, "start_delay_seconds": 0.0, "drain_seconds": 10.146, "driver_cores": 25.669, "updates_failed": 476, "queries_failed": 0, "disconnects": 12735, "stale_answers": 3169, "queries_reset": 0, "mean_answer_size": null, "cut_regressions": 0, "answers_skipped": 0, "answers_verified": 0, "answers_wrong": 0}

Processors: AMD EPYC.
A round trip takes 2.70 ms and a synchronized write 0.30 ms, so without computing 7 hops and one such write need 9.76 ms.

### The load, as the gateways saw it

| second | p50 ms | p99 ms | updates/s | redirects/s | refusals/s | shipped/s | filtered/s | elections/s | zones | gateway cores | partition cores | coordinator cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 418 | 1,411 | 242,364 | 7,454 | 2.10 | 794,285 | 1,471,996 | 0.00 | 68 | 34.4 | 24.9 | 47.3 |
| 10 | 261 | 591 | 249,527 | 7,330 | 0.00 | 808,942 | 1,493,444 | 0.00 | 68 | 30.4 | 21.6 | 41.4 |
| 20 | 367 | 2,805 | 373,103 | 10,692 | 25.4 | 1,196,396 | 2,224,654 | 0.00 | 68 | 28.6 | 25.8 | 49.7 |
| 30 | 341 | 1,835 | 503,028 | 14,380 | 6.00 | 1,625,556 | 3,023,834 | 0.00 | 68 | 28.8 | 31.4 | 59.1 |
| 40 | 402 | 2,392 | 744,282 | 20,306 | 35.8 | 2,389,581 | 4,465,205 | 0.00 | 68 | 32.8 | 40.1 | 77.8 |
| 50 | 441 | 2,489 | 748,679 | 19,980 | 143 | 2,412,110 | 4,517,360 | 0.00 | 68 | 34.3 | 40.8 | 77.3 |
| 60 | 458 | 2,369 | 772,196 | 20,337 | 136 | 2,481,230 | 4,656,958 | 0.00 | 68 | 33.9 | 40.9 | 78.5 |
| 70 | 452 | 2,223 | 595,282 | 14,056 | 223 | 1,889,866 | 3,566,899 | 0.00 | 74 | 32.2 | 34.1 | 75.0 |
| 80 | 441 | 2,282 | 524,953 | 11,842 | 452 | 1,670,524 | 3,161,750 | 0.00 | 68 | 29.4 | 31.7 | 60.8 |
| 90 | 502 | 3,069 | 589,455 | 13,592 | 215 | 1,903,744 | 3,570,059 | 0.00 | 68 | 27.9 | 34.5 | 64.4 |
| 100 | 489 | 1,908 | 596,876 | 13,791 | 120 | 1,936,838 | 3,654,164 | 0.00 | 68 | 27.2 | 35.5 | 65.4 |

### Phases under load, in ms: single updates, and the means of nodes, partitions or zones

| phase | mean | p50 | p99 | count | median | 90% | last | which |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 198 | 114 | 1,749 | 18 | 198 | 242 | 275 | node-2 |
| write | 326 | 314 | 681 | 18 | 323 | 345 | 346 | node-7 |
| proposal_wait | 26.0 | 26.0 | 49.2 | 13 | 26.2 | 27.8 | 27.9 | node-29 |
| commit | 30.7 | 20.1 | 194 | 13 | 19.6 | 65.5 | 92.5 | node-29 |
| propagation | 40.1 | 0.85 | 666 | 18 | 39.7 | 42.9 | 45.1 | node-15 |
| seal_wait | 21.5 | 17.4 | 84.5 | 143 | 19.4 | 30.2 | 45.8 | 38 on node-29 |
| seal | 14.1 | 9.16 | 95.3 | 143 | 10.6 | 31.0 | 53.1 | 38 on node-29 |
| cut_wait | 58.2 | 52.1 | 324 | 68 | 49.5 | 64.8 | 192 | 0:-0.0764..-0.0159,-0.1473..-0.0891 on node-46 |
| evaluation | 60.5 | 40.2 | 476 | 68 | 40.9 | 103 | 301 | 0:-0.0764..-0.0159,-0.1473..-0.0891 on node-46 |
| flush_wait | 21.0 | 0.89 | 119 | 18 | 21.1 | 22.4 | 22.5 | node-15 |
| end to end at gateways | 585 | 477 | 2,211 | 18 | 590 | 657 | 1,087 | node-7 |

### The slowest engines, and the median one

| phase | rank | engine | node | mean ms | work |
| --- | --- | --- | --- | --- | --- |
| seal | 1 of 143 | 38 | node-29 | 53.1 | truck_count 41,157 |
| seal | 2 of 143 | 43 | node-29 | 47.6 | truck_count 43,703 |
| seal | 3 of 143 | 34 | node-29 | 45.9 | truck_count 42,608 |
| seal | 4 of 143 | 8 | node-29 | 44.6 | truck_count 40,343 |
| seal | 72 of 143 | 10 | node-22 | 10.6 | truck_count 42,777 |
| evaluation | 1 of 68 | 0:-0.0764..-0.0159,-0.1473..-0.0891 | node-46 | 301 | query_count 2,634, candidate_count 261,673 |
| evaluation | 2 of 68 | 0:0.1821..0.2240,0.0323..0.1069 | node-46 | 301 | query_count 2,585, candidate_count 284,260 |
| evaluation | 3 of 68 | 0:0.3052..0.3094,0.1233..0.2700 | node-46 | 299 | query_count 2,586, candidate_count 235,923 |
| evaluation | 4 of 68 | 0:0.2240..0.2967,0.0323..0.1069 | node-46 | 229 | query_count 1,689, candidate_count 315,843 |
| evaluation | 35 of 68 | 0:0.2967..0.3042,0.0323..0.1160 | node-35 | 40.9 | query_count 1,546, candidate_count 165,773 |

### Seconds until the preparation's steps had finished

| step | of | count | median | 90% | last | which |
| --- | --- | --- | --- | --- | --- | --- |
| loading | drivers | 14 | 20.1 | 20.7 | 20.8 | driver-10 |
| loading | nodes | 13 | 20.3 | 21.3 | 21.3 | node-27 |
| loading | partitions | 143 | 54.3 | 73.3 | 77.3 | 120 |
| opening | drivers | 14 | 19.6 | 20.3 | 21.8 | driver-11 |
| opening | gateways | 18 | 19.1 | 19.1 | 19.1 | node-14 |
| opening | zones | 68 | 20.1 | 20.1 | 20.1 | 0:-0.0159..0.0475,-0.0693..0.0323 |

Opening one query: p50 72.703 ms, p99 6127.615 ms, max 11845.631 ms

### Phases while loading, in ms: single updates, and the means of nodes, partitions or zones

| phase | mean | p50 | p99 | count | median | 90% | last | which |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 11.9 | 0.74 | 10.6 | 18 | 8.11 | 25.1 | 31.3 | node-15 |
| write | 516 | 497 | 1,274 | 18 | 510 | 545 | 612 | node-14 |
| proposal_wait | 25.8 | 25.3 | 60.1 | 13 | 25.5 | 27.7 | 28.8 | node-18 |
| commit | 31.2 | 18.9 | 192 | 13 | 24.4 | 65.7 | 69.8 | node-25 |
| seal_wait | 20.9 | 17.4 | 52.9 | 148 | 20.0 | 24.9 | 28.4 | 120 on node-26 |
| seal | 0.11 | 0.51 | 1.20 | 148 | 0.09 | 0.17 | 0.76 | 115 on node-25 |
| cut_wait | 22.9 | 22.2 | 49.3 | 68 | 22.7 | 27.9 | 29.6 | 0:0.3088..0.5200,0.0323..0.1233 on node-41 |
| evaluation | 0.81 | 0.68 | 5.99 | 68 | 0.66 | 1.14 | 5.53 | 0:-0.0755..-0.0159,0.1260..0.1303 on node-49 |

### Percent of the machines' cores

| step | machines of | cores | computing | sending | disk | iowait | other processes | steal | idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| loading, until 90% | coordinator | 160 | 1.05 | 0.26 | 0.02 | 0.01 | 0.65 | 1.14 | 97.3 |
| loading, until 90% | driver | 112 | 6.35 | 0.99 | 0.00 | 0.00 | 1.13 | 2.39 | 89.8 |
| loading, until 90% | gateway | 144 | 10.7 | 4.37 | 0.02 | 0.01 | 3.60 | 11.8 | 70.2 |
| loading, until 90% | partition | 104 | 20.1 | 3.64 | 1.35 | 0.64 | 5.37 | 15.1 | 55.1 |
| opening, until 90% | coordinator | 160 | 30.0 | 4.03 | 0.01 | 0.00 | 4.88 | 9.54 | 51.7 |
| opening, until 90% | driver | 112 | 7.62 | 6.68 | 0.00 | 0.00 | 10.3 | 13.7 | 60.6 |
| opening, until 90% | gateway | 144 | 8.60 | 10.1 | 0.02 | 0.00 | 9.47 | 14.2 | 57.1 |
| opening, until 90% | partition | 104 | 13.8 | 2.59 | 0.15 | 0.04 | 4.09 | 5.77 | 74.7 |
| load | coordinator | 160 | 36.1 | 3.64 | 0.01 | 0.00 | 6.56 | 7.00 | 46.1 |
| load | driver | 112 | 11.0 | 11.9 | 0.00 | 0.00 | 17.9 | 13.3 | 43.4 |
| load | gateway | 144 | 4.62 | 14.9 | 0.01 | 0.00 | 14.8 | 10.00 | 53.9 |
| load | partition | 104 | 25.1 | 5.16 | 2.30 | 0.61 | 6.83 | 11.8 | 47.9 |

### Cores by thread

| role | threads | cores | in the kernel | waiting for a core | busiest thread |
| --- | --- | --- | --- | --- | --- |
| gateway | gateway | 17.7 | 4.62 | 2.87 | 0.36 |
| gateway | peer-requests | 2.74 | 1.58 | 3.86 | 0.06 |
| gateway | update-router | 2.58 | 0.30 | 0.63 | 0.21 |
| gateway | ForkJoinPool | 1.59 | 0.19 | 0.72 | 0.02 |
| gateway | peer-updates | 1.00 | 0.53 | 0.71 | 0.09 |
| gateway | GC Thread | 0.99 | 0.03 | 0.40 | 0.01 |
| gateway | C2 CompilerThre | 0.88 | 0.05 | 0.17 | 0.04 |
| gateway | all | 28.2 | - | - | - |
| partition | engine-partitio | 18.7 | 0.96 | 9.32 | 0.22 |
| partition | raft | 5.33 | 0.54 | 0.91 | 0.50 |
| partition | peer-server | 4.33 | 1.97 | 14.7 | 0.03 |
| partition | raft-snapshot | 0.98 | 0.42 | 0.26 | 0.09 |
| partition | raft-log | 0.74 | 0.67 | 0.45 | 0.06 |
| partition | GC Thread | 0.67 | 0.03 | 0.22 | 0.01 |
| partition | feed-writer | 0.62 | 0.32 | 0.20 | 0.06 |
| partition | peer-coalescer | 0.55 | 0.30 | 0.99 | 0.06 |
| partition | proposal-batche | 0.38 | 0.02 | 0.20 | 0.04 |
| partition | peer-consensus | 0.34 | 0.20 | 0.45 | 0.03 |
| partition | C2 CompilerThre | 0.28 | 0.04 | 0.17 | 0.02 |
| partition | all | 33.9 | - | - | - |
| coordinator | engine-zone | 54.7 | 2.76 | 11.1 | 0.53 |
| coordinator | peer-server | 3.63 | 1.94 | 7.74 | 0.02 |
| coordinator | peer-bulk | 1.97 | 0.86 | 3.00 | 0.04 |
| coordinator | C2 CompilerThre | 1.08 | 0.06 | 0.23 | 0.07 |
| coordinator | GC Thread | 0.83 | 0.05 | 0.23 | 0.01 |
| coordinator | all | 63.5 | - | - | - |
| driver | skyline-client | 13.4 | 3.92 | 4.60 | 0.33 |
| driver | GC Thread | 6.51 | 2.32 | 3.04 | 0.08 |
| driver | ForkJoinPool | 2.40 | 0.28 | 1.57 | 0.04 |
| driver | skyline-update | 1.49 | 0.22 | 0.69 | 0.14 |
| driver | bench-updates | 0.90 | 0.05 | 0.33 | 0.10 |
| driver | C2 CompilerThre | 0.42 | 0.01 | 0.07 | 0.04 |
| driver | bench-moves | 0.36 | 0.18 | 0.37 | 0.04 |
| driver | all | 25.7 | - | - | - |

### Processes

| process | role | fixed loop ms | cores | waiting for a core | steal | GC pauses % | machine's MB/s sent | log MB/s | sync ms | RSS GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| node-0 | gateway | 21.6 | 1.73 | 0.66 | 0.92 | 1.43 | 103 | 0.00 | - | 1.32 |
| node-1 | gateway | 12.4 | 1.46 | 0.26 | 0.19 | 0.94 | 102 | 0.00 | - | 1.27 |
| node-2 | gateway | 15.2 | 1.77 | 0.60 | 0.71 | 1.38 | 103 | 0.00 | - | 1.29 |
| node-3 | gateway | 18.7 | 1.66 | 0.99 | 1.47 | 1.82 | 108 | 0.00 | - | 1.34 |
| node-4 | gateway | 22.0 | 2.09 | 0.65 | 0.34 | 1.44 | 97.2 | 0.00 | - | 1.30 |
| node-5 | gateway | 11.0 | 1.54 | 0.76 | 1.26 | 1.43 | 99.5 | 0.00 | - | 1.35 |
| node-6 | gateway | 19.4 | 1.47 | 0.31 | 0.19 | 0.99 | 98.2 | 0.00 | - | 1.25 |
| node-7 | gateway | 17.0 | 0.86 | 0.29 | 2.79 | 1.16 | 7.85 | 0.00 | - | 1.32 |
| node-8 | gateway | 19.4 | 2.01 | 0.90 | 0.54 | 1.55 | 102 | 0.00 | - | 1.34 |
| node-9 | gateway | 21.1 | 1.60 | 0.50 | 0.50 | 1.16 | 100 | 0.00 | - | 1.29 |
| node-10 | gateway | 10.8 | 1.31 | 0.51 | 1.45 | 1.00 | 57.0 | 0.00 | - | 1.40 |
| node-11 | gateway | 13.3 | 1.66 | 0.66 | 0.80 | 1.32 | 105 | 0.00 | - | 1.31 |
| node-12 | gateway | 18.6 | 1.52 | 0.46 | 0.50 | 1.09 | 108 | 0.00 | - | 1.33 |
| node-13 | gateway | 13.5 | 1.47 | 0.40 | 0.45 | 0.96 | 104 | 0.00 | - | 1.26 |
| node-14 | gateway | 14.3 | 1.60 | 1.05 | 1.60 | 1.66 | 99.4 | 0.00 | - | 1.57 |
| node-15 | gateway | 15.4 | 1.32 | 0.25 | 0.05 | 1.01 | 101 | 0.00 | - | 1.24 |
| node-16 | gateway | 21.7 | 1.51 | 0.29 | 0.26 | 1.04 | 97.7 | 0.00 | - | 1.26 |
| node-17 | gateway | 21.1 | 1.59 | 0.47 | 0.39 | 1.25 | 105 | 0.00 | - | 1.37 |
| node-18 | partition | 16.5 | 2.78 | 2.73 | 1.14 | 1.57 | 43.7 | 18.3 | 2.26 | 2.23 |
| node-19 | partition | 18.4 | 2.63 | 2.42 | 1.31 | 1.34 | 35.8 | 18.5 | 2.22 | 2.26 |
| node-20 | partition | 28.0 | 3.16 | 2.81 | 1.06 | 1.47 | 44.2 | 18.6 | 2.22 | 2.28 |
| node-21 | partition | 12.9 | 2.45 | 1.50 | 0.52 | 0.96 | 41.9 | 17.6 | 1.39 | 2.19 |
| node-22 | partition | 12.0 | 2.50 | 1.46 | 0.32 | 1.07 | 39.7 | 17.8 | 1.21 | 2.20 |
| node-23 | partition | 21.8 | 2.78 | 1.69 | 0.30 | 1.12 | 38.0 | 17.9 | 1.49 | 2.12 |
| node-24 | partition | 10.9 | 2.42 | 1.35 | 0.35 | 0.91 | 43.3 | 18.0 | 1.37 | 2.43 |
| node-25 | partition | 30.5 | 2.38 | 1.30 | 0.29 | 0.97 | 41.2 | 17.7 | 1.22 | 2.30 |
| node-26 | partition | 19.8 | 2.90 | 4.60 | 2.57 | 2.21 | 40.5 | 18.4 | 3.87 | 2.29 |
| node-27 | partition | 11.6 | 2.34 | 1.17 | 0.11 | 0.95 | 46.1 | 18.5 | 1.09 | 2.31 |
| node-28 | partition | 11.0 | 2.11 | 1.07 | 0.16 | 0.84 | 34.9 | 18.0 | 1.16 | 2.15 |
| node-29 | partition | 11.1 | 2.95 | 6.38 | 3.58 | 3.02 | 38.4 | 17.8 | 6.85 | 2.25 |
| node-30 | partition | 11.1 | 2.49 | 1.49 | 0.51 | 0.99 | 40.9 | 18.1 | 1.48 | 2.09 |
| node-31 | coordinator | 12.0 | 2.48 | 0.57 | 0.45 | 0.79 | 78.7 | 0.00 | - | 3.85 |
| node-32 | coordinator | 22.3 | 2.60 | 0.33 | 0.04 | 0.51 | 84.3 | 0.00 | - | 3.33 |
| node-33 | coordinator | 17.7 | 3.82 | 1.46 | 0.21 | 1.38 | 84.1 | 0.00 | - | 4.48 |
| node-34 | coordinator | 14.6 | 3.81 | 1.13 | 0.07 | 1.03 | 113 | 0.00 | - | 3.96 |
| node-35 | coordinator | 20.1 | 3.38 | 0.98 | 0.17 | 0.65 | 89.2 | 0.00 | - | 3.23 |
| node-36 | coordinator | 16.8 | 3.34 | 0.92 | 0.27 | 0.72 | 95.6 | 0.00 | - | 3.42 |
| node-37 | coordinator | 18.9 | 2.39 | 0.32 | 0.07 | 0.64 | 76.7 | 0.00 | - | 4.00 |
| node-38 | coordinator | 19.4 | 2.78 | 0.46 | 0.28 | 0.51 | 84.9 | 0.00 | - | 2.77 |
| node-39 | coordinator | 19.9 | 3.18 | 0.99 | 0.21 | 0.83 | 92.7 | 0.00 | - | 3.42 |
| node-40 | coordinator | 17.5 | 3.28 | 1.04 | 0.22 | 1.09 | 99.8 | 0.00 | - | 3.93 |
| node-41 | coordinator | 19.7 | 2.90 | 1.33 | 1.22 | 0.82 | 78.5 | 0.00 | - | 3.14 |
| node-42 | coordinator | 15.2 | 4.58 | 2.51 | 0.81 | 1.47 | 112 | 0.00 | - | 4.12 |
| node-43 | coordinator | 12.9 | 3.48 | 2.24 | 1.38 | 1.07 | 88.3 | 0.00 | - | 3.88 |
| node-44 | coordinator | 19.5 | 2.39 | 0.38 | 0.31 | 0.61 | 81.9 | 0.00 | - | 3.80 |
| node-45 | coordinator | 20.2 | 2.50 | 0.51 | 0.30 | 0.72 | 82.5 | 0.00 | - | 3.72 |
| node-46 | coordinator | 15.7 | 4.21 | 4.03 | 2.45 | 3.38 | 124 | 0.00 | - | 3.33 |
| node-47 | coordinator | 19.3 | 2.27 | 0.47 | 0.51 | 0.62 | 77.7 | 0.00 | - | 3.13 |
| node-48 | coordinator | 20.4 | 4.44 | 1.96 | 0.39 | 0.97 | 111 | 0.00 | - | 3.27 |
| node-49 | coordinator | 13.9 | 2.76 | 0.61 | 0.30 | 0.71 | 70.9 | 0.00 | - | 3.84 |
| node-50 | coordinator | 19.8 | 2.94 | 1.54 | 1.52 | 1.08 | 74.9 | 0.00 | - | 3.63 |
| driver-0 | driver | 19.6 | 1.86 | 0.71 | 0.45 | 0 | 117 | 0.00 | - | 0.00 |
| driver-1 | driver | 18.2 | 1.66 | 0.95 | 1.95 | 0 | 114 | 0.00 | - | 0.00 |
| driver-2 | driver | 15.2 | 1.87 | 0.65 | 0.40 | 0 | 118 | 0.00 | - | 0.00 |
| driver-3 | driver | 11.0 | 1.76 | 0.89 | 1.80 | 0 | 115 | 0.00 | - | 0.00 |
| driver-4 | driver | 20.2 | 1.94 | 0.62 | 0.24 | 0 | 114 | 0.00 | - | 0.00 |
| driver-5 | driver | 18.9 | 1.77 | 0.69 | 0.74 | 0 | 116 | 0.00 | - | 0.00 |
| driver-6 | driver | 12.4 | 1.67 | 0.70 | 1.30 | 0 | 114 | 0.00 | - | 0.00 |
| driver-7 | driver | 12.6 | 1.84 | 0.54 | 0.26 | 0 | 113 | 0.00 | - | 0.00 |
| driver-8 | driver | 11.1 | 2.11 | 0.78 | 0.38 | 0 | 116 | 0.00 | - | 0.00 |
| driver-9 | driver | 18.0 | 1.82 | 0.74 | 0.88 | 0 | 114 | 0.00 | - | 0.00 |
| driver-10 | driver | 16.6 | 2.08 | 1.45 | 2.60 | 0 | 115 | 0.00 | - | 0.00 |
| driver-11 | driver | 11.8 | 1.61 | 0.80 | 1.71 | 0 | 113 | 0.00 | - | 0.00 |
| driver-12 | driver | 24.4 | 2.16 | 1.05 | 0.88 | 0 | 115 | 0.00 | - | 0.00 |
| driver-13 | driver | 18.5 | 1.53 | 0.60 | 1.30 | 0 | 115 | 0.00 | - | 0.00 |
