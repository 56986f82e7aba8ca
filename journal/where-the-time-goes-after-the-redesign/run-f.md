### Result

    {"workload": "realtime", "variants": [], "scale": 1.0, "seed": 4202, "protocol": "grpc", "duration_seconds": 30.0, "truck_count": 5000002, "query_count": 150010, "connection_count": 30002, "offered_updates_per_second": 1000211.333, "updates_per_second": 727175.533, "load_held": false, "late_percent": 100.0, "end_to_end_p50_ms": 16908.287, "end_to_end_p99_ms": 29294.591, "end_to_end_max_ms": 39299.499, "ack_p50_ms": 16744.447, "ack_p99_ms": 29147.135, "ack_max_ms": 34471.935, "freshness_p50_ms": 341.503, "freshness_p99_ms": 3268.607, "freshness_max_ms": 26558.281, "move_p50_ms": 152.191, "move_p99_ms": 3551.231, "move_max_ms": 22937.599, "subscribe_p50_ms": 204.159, "subscribe_p99_ms": 2967.551, "subscribe_max_ms": 9412.607, "one_shot_p50_ms": 457.983, "one_shot_p99_ms": 5230.591, "one_shot_max_ms": 10231.807, "hold_p50_ms": null, "hold_p99_ms": null, "hold_max_ms": null, "initial_subscribe_p50_ms": 78.015, "initial_subscribe_p99_ms": 576.511, "initial_subscribe_max_ms": 1488.895, "driver_lag_p50_ms": 15433.727, "driver_lag_p99_ms": 27688.959, "driver_lag_max_ms": 28229.631, "warmup_end_to_end_max_ms": 46646.01, "server_cores": 147.487, "server_rss_mb": 142357.275, "egress_mb_per_second": 1765.332, "shipped_per_update": 3.248, "filtered_share": 0.483, "refetch_count": 27, "zone_count": 46, "max_zone_candidates": 461515, "fleet_load_seconds": 12.421, "initial_subscribe_seconds": 5.82, "start_delay_seconds": 0.019, "drain_seconds": 10.35, "driver_cores": 23.726, "updates_failed": 0, "queries_failed": 0, "disconnects": 0, "stale_answers": 319351, "queries_reset": 17041, "holds_won": 0, "holds_lost": 0, "holds_failed": 0, "mean_answer_size": null, "cut_regressions": 0, "answers_skipped": 0, "answers_verified": 0, "answers_wrong": 0}

Processors: AMD EPYC.
A round trip takes 3.36 ms and a synchronized write 0.28 ms, so without computing 7 hops and one such write need 12.05 ms.

### The load, as the gateways saw it

| second | p50 ms | p99 ms | updates/s | redirects/s | refusals/s | shipped/s | filtered/s | elections/s | zones | partition cores | gateway cores | coordinator cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 190 | 560 | 249,133 | 3,549 | 0.00 | 1,192,057 | 1,057,678 | 0.00 | 80 | 14.4 | 34.3 | 75.1 |
| 10 | 189 | 473 | 249,870 | 24.1 | 0.00 | 1,223,679 | 1,085,086 | 0.00 | 83 | 14.6 | 31.0 | 69.2 |
| 20 | 281 | 1,883 | 481,972 | 22.1 | 0.00 | 2,463,530 | 2,168,460 | 0.00 | 85 | 23.3 | 34.0 | 103 |
| 30 | 992 | 3,916 | 449,130 | 20.1 | 120 | 2,312,566 | 2,016,880 | 0.00 | 80 | 22.5 | 35.2 | 114 |
| 40 | 584 | 7,854 | 528,307 | 23.7 | 18.1 | 2,373,048 | 2,066,871 | 0.00 | 62 | 22.4 | 29.9 | 96.0 |
| 50 | 548 | 4,020 | 528,999 | 18.2 | 19.1 | 1,991,741 | 1,798,548 | 0.00 | 63 | 20.9 | 29.3 | 90.2 |
| 60 | 582 | 2,612 | 720,521 | 23.3 | 9.80 | 2,370,523 | 2,232,906 | 0.00 | 55 | 22.4 | 28.4 | 91.7 |
| 70 | 556 | 2,849 | 756,027 | 25.5 | 22.3 | 2,356,816 | 2,264,027 | 0.00 | 50 | 22.3 | 28.1 | 88.5 |
| 80 | 847 | 2,941 | 702,320 | 23.2 | 17.0 | 2,251,528 | 2,123,827 | 0.00 | 58 | 26.4 | 28.0 | 90.5 |
| 90 | 758 | 2,986 | 713,797 | 22.1 | 22.4 | 2,407,557 | 2,261,690 | 0.00 | 56 | 25.3 | 28.8 | 97.3 |
| 100 | 645 | 5,462 | 760,881 | 22.4 | 20.3 | 2,419,577 | 2,227,010 | 0.00 | 52 | 25.6 | 28.0 | 92.5 |

### Phases under load, in ms: single updates, and the means of nodes, partitions or zones

| phase | mean | p50 | p99 | count | median | 90% | last | which |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 307 | 3.74 | 1,849 | 18 | 281 | 416 | 601 | node-32 |
| write | 197 | 175 | 649 | 18 | 191 | 225 | 229 | node-19 |
| proposal_wait | 17.1 | 13.0 | 66.5 | 15 | 16.2 | 20.4 | 24.2 | node-4 |
| commit | 21.6 | 15.6 | 97.7 | 15 | 19.0 | 27.5 | 39.7 | node-4 |
| propagation | 351 | 297 | 1,323 | 18 | 352 | 361 | 367 | node-18 |
| seal_wait | 22.3 | 23.2 | 66.9 | 180 | 19.7 | 31.2 | 34.9 | 8 on node-9 |
| seal | 4.14 | 2.44 | 37.5 | 180 | 3.63 | 6.45 | 11.9 | 49 on node-14 |
| cut_wait | 139 | 74.6 | 1,330 | 67 | 120 | 479 | 768 | 0:0.1997..0.4346,-0.0183..-0.0102 on node-44 |
| evaluation | 185 | 99.0 | 1,811 | 67 | 152 | 387 | 1,702 | 0:0.1997..0.4346,-0.0183..-0.0102 on node-44 |
| flush_wait | 85.2 | 33.4 | 920 | 18 | 81.0 | 103 | 109 | node-30 |
| end to end at gateways | 938 | 741 | 3,540 | 18 | 914 | 1,056 | 1,223 | node-32 |

### The slowest engines, and the median one

| phase | rank | engine | node | mean ms | work |
| --- | --- | --- | --- | --- | --- |
| seal | 1 of 180 | 49 | node-14 | 11.9 | truck_count 70,781 |
| seal | 2 of 180 | 55 | node-4 | 10.7 | truck_count 100,881 |
| seal | 3 of 180 | 50 | node-2 | 9.65 | truck_count 91,015 |
| seal | 4 of 180 | 15 | node-4 | 8.98 | truck_count 80,140 |
| seal | 91 of 180 | 37 | node-10 | 3.63 | truck_count 87,457 |
| evaluation | 1 of 67 | 0:0.1997..0.4346,-0.0183..-0.0102 | node-44 | 1,702 | query_count 4,842, candidate_count 326,213 |
| evaluation | 2 of 67 | 0:0.0785..0.1934,-0.0883..-0.0183 | node-53 | 1,063 | query_count 0, candidate_count 403,383 |
| evaluation | 3 of 67 | 0:-0.2899..-0.1938,0.0695..0.1031 | node-33 | 1,030 | query_count 4,666, candidate_count 269,634 |
| evaluation | 4 of 67 | 0:0.1934..0.1983,-0.0259..-0.0183 | node-50 | 947 | query_count 0, candidate_count 245,938 |
| evaluation | 34 of 67 | 0:-0.1938..-0.1010,0.0313..0.0932 | node-43 | 152 | query_count 4,150, candidate_count 315,741 |

### Seconds until the preparation's steps had finished

| step | of | count | median | 90% | last | which |
| --- | --- | --- | --- | --- | --- | --- |
| loading | drivers | 14 | 12.1 | 12.7 | 12.9 | driver-7 |
| loading | nodes | 15 | 13.4 | 13.4 | 13.4 | node-14 |
| loading | partitions | 60 | 15.4 | 51.4 | 55.4 | 50 |
| opening | drivers | 14 | 7.85 | 17.8 | 18.0 | driver-10 |
| opening | gateways | 18 | 17.8 | 17.8 | 17.8 | node-32 |
| opening | zones | 40 | 18.8 | 18.8 | 18.8 | 0:0.3359..0.4346,0.1576..0.2887 |

Opening one query: p50 78.015 ms, p99 576.511 ms, max 1488.895 ms

### Phases while loading, in ms: single updates, and the means of nodes, partitions or zones

| phase | mean | p50 | p99 | count | median | 90% | last | which |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 8.27 | 0.65 | 2.94 | 18 | 5.19 | 18.6 | 30.5 | node-19 |
| write | 353 | 331 | 893 | 18 | 351 | 371 | 376 | node-25 |
| proposal_wait | 22.8 | 17.1 | 68.8 | 15 | 22.0 | 26.4 | 30.4 | node-7 |
| commit | 25.8 | 20.7 | 116 | 15 | 24.0 | 31.9 | 52.1 | node-7 |
| seal_wait | 42.5 | 8.29 | 1,018 | 180 | 31.9 | 82.9 | 173 | 47 on node-2 |
| seal | 24.0 | 7.39 | 458 | 180 | 17.1 | 45.7 | 111 | 47 on node-6 |
| cut_wait | 182 | 18.7 | 3,126 | 80 | 162 | 292 | 518 | 0:0.2018..0.4346,-0.0259..-0.0183 on node-46 |
| evaluation | 31.4 | 1.55 | 512 | 80 | 22.3 | 69.4 | 135 | 0:-0.0347..0.1674,0.0636..0.1139 on node-52 |

### Percent of the machines' cores

| step | machines of | cores | computing | sending | disk | iowait | other processes | steal | idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| loading, until 90% | coordinator | 192 | 1.24 | 0.22 | 0.02 | 0.01 | 0.36 | 0.44 | 98.0 |
| loading, until 90% | driver | 112 | 9.59 | 1.25 | 0.00 | 0.00 | 0.87 | 1.00 | 87.8 |
| loading, until 90% | gateway | 144 | 14.8 | 4.95 | 0.01 | 0.01 | 3.15 | 2.11 | 75.9 |
| loading, until 90% | partition | 120 | 24.1 | 3.92 | 2.10 | 0.47 | 4.75 | 6.49 | 58.3 |
| opening, until 90% | coordinator | 192 | 18.5 | 2.78 | 0.01 | 0.00 | 10.9 | 3.78 | 64.1 |
| opening, until 90% | driver | 112 | 8.76 | 6.93 | 0.00 | 0.00 | 9.09 | 2.20 | 72.6 |
| opening, until 90% | gateway | 144 | 10.3 | 11.2 | 0.01 | 0.00 | 18.1 | 1.35 | 58.2 |
| opening, until 90% | partition | 120 | 4.20 | 1.35 | 0.16 | 0.07 | 9.05 | 2.21 | 84.0 |
| load | coordinator | 192 | 46.1 | 2.57 | 0.01 | 0.01 | 4.74 | 4.21 | 42.3 |
| load | driver | 112 | 11.1 | 10.2 | 0.00 | 0.00 | 18.9 | 6.47 | 51.6 |
| load | gateway | 144 | 4.97 | 14.7 | 0.01 | 0.01 | 16.7 | 6.19 | 55.9 |
| load | partition | 120 | 16.7 | 3.10 | 1.64 | 0.39 | 5.24 | 2.60 | 70.7 |

### Cores by thread

| role | threads | cores | in the kernel | waiting for a core | busiest thread |
| --- | --- | --- | --- | --- | --- |
| partition | engine-partitio | 12.0 | 0.40 | 2.01 | 0.12 |
| partition | raft | 5.37 | 0.28 | 0.22 | 0.42 |
| partition | peer-server | 2.76 | 1.07 | 2.89 | 0.03 |
| partition | GC Thread | 0.87 | 0.04 | 0.15 | 0.01 |
| partition | raft-snapshot | 0.71 | 0.28 | 0.06 | 0.06 |
| partition | feed-writer | 0.69 | 0.20 | 0.05 | 0.05 |
| partition | C2 CompilerThre | 0.63 | 0.05 | 0.08 | 0.03 |
| partition | raft-log | 0.50 | 0.45 | 0.16 | 0.04 |
| partition | proposal-batche | 0.42 | 0.04 | 0.10 | 0.03 |
| partition | peer-consensus | 0.33 | 0.19 | 0.17 | 0.03 |
| partition | peer-coalescer | 0.32 | 0.15 | 0.24 | 0.03 |
| partition | all | 25.8 | - | - | - |
| gateway | gateway | 17.7 | 4.88 | 2.03 | 0.36 |
| gateway | peer-requests | 2.86 | 1.68 | 2.85 | 0.07 |
| gateway | GC Thread | 2.75 | 0.43 | 0.79 | 0.03 |
| gateway | update-router | 1.45 | 0.11 | 0.25 | 0.12 |
| gateway | ForkJoinPool | 1.05 | 0.14 | 0.43 | 0.02 |
| gateway | C2 CompilerThre | 0.87 | 0.06 | 0.16 | 0.05 |
| gateway | G1 Conc | 0.59 | 0.02 | 0.04 | 0.02 |
| gateway | peer-updates | 0.36 | 0.19 | 0.25 | 0.03 |
| gateway | all | 28.3 | - | - | - |
| coordinator | engine-zone | 80.4 | 2.39 | 11.4 | 0.61 |
| coordinator | peer-server | 3.34 | 1.85 | 8.73 | 0.02 |
| coordinator | GC Thread | 3.11 | 0.58 | 0.54 | 0.02 |
| coordinator | engine-loading | 1.99 | 0.13 | 0.82 | 0.08 |
| coordinator | peer-bulk | 1.21 | 0.49 | 2.49 | 0.03 |
| coordinator | C2 CompilerThre | 1.04 | 0.07 | 0.33 | 0.04 |
| coordinator | G1 Conc | 0.72 | 0.02 | 0.08 | 0.03 |
| coordinator | all | 93.5 | - | - | - |
| driver | skyline-client | 11.4 | 3.67 | 3.06 | 0.24 |
| driver | GC Thread | 6.57 | 2.56 | 2.42 | 0.07 |
| driver | ForkJoinPool | 2.74 | 0.31 | 1.43 | 0.03 |
| driver | bench-updates | 1.15 | 0.04 | 0.21 | 0.09 |
| driver | skyline-update | 0.97 | 0.05 | 0.24 | 0.08 |
| driver | C2 CompilerThre | 0.43 | 0.01 | 0.05 | 0.05 |
| driver | bench-moves | 0.30 | 0.14 | 0.22 | 0.04 |
| driver | all | 23.8 | - | - | - |

### Processes

| process | role | fixed loop ms | cores | waiting for a core | steal | GC pauses % | machine's MB/s sent | log MB/s | sync ms | RSS GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| node-0 | partition | 23.9 | 1.54 | 0.30 | 0.08 | 0.94 | 36.5 | 12.1 | 0.95 | 2.33 |
| node-1 | partition | 21.1 | 1.50 | 0.28 | 0.01 | 0.92 | 39.7 | 12.1 | 0.87 | 2.37 |
| node-2 | partition | 14.3 | 1.82 | 0.41 | 0.05 | 1.23 | 43.4 | 12.0 | 1.02 | 2.34 |
| node-3 | partition | 23.6 | 1.84 | 0.75 | 0.42 | 1.38 | 37.1 | 12.2 | 1.35 | 2.34 |
| node-4 | partition | 23.7 | 2.10 | 1.30 | 1.22 | 2.17 | 35.7 | 12.2 | 2.24 | 2.33 |
| node-5 | partition | 26.2 | 1.82 | 0.38 | 0.05 | 1.05 | 44.0 | 12.0 | 1.09 | 2.39 |
| node-6 | partition | 24.3 | 1.66 | 0.38 | 0.14 | 1.06 | 36.7 | 12.5 | 1.12 | 2.35 |
| node-7 | partition | 29.8 | 1.59 | 0.34 | 0.04 | 1.03 | 51.2 | 12.3 | 0.95 | 2.38 |
| node-8 | partition | 14.6 | 1.94 | 0.49 | 0.27 | 1.29 | 45.0 | 12.5 | 1.36 | 2.33 |
| node-9 | partition | 24.5 | 1.58 | 0.26 | 0.03 | 0.96 | 38.1 | 12.0 | 1.03 | 2.33 |
| node-10 | partition | 16.9 | 1.53 | 0.28 | 0.09 | 1.00 | 36.9 | 12.2 | 1.04 | 2.34 |
| node-11 | partition | 23.4 | 1.62 | 0.29 | 0.02 | 1.02 | 50.0 | 12.2 | 0.99 | 2.32 |
| node-12 | partition | 25.7 | 1.73 | 0.36 | 0.01 | 1.16 | 46.7 | 12.6 | 1.09 | 2.41 |
| node-13 | partition | 25.6 | 1.60 | 0.25 | 0.01 | 1.01 | 50.0 | 12.6 | 1.07 | 2.42 |
| node-14 | partition | 24.8 | 1.90 | 0.55 | 0.68 | 1.43 | 42.4 | 12.5 | 1.90 | 2.43 |
| node-15 | gateway | 26.6 | 1.55 | 0.31 | 0.32 | 3.09 | 111 | 0.00 | - | 2.10 |
| node-16 | gateway | 14.9 | 1.67 | 0.31 | 0.28 | 2.86 | 102 | 0.00 | - | 2.22 |
| node-17 | gateway | 27.2 | 1.67 | 0.56 | 0.76 | 2.84 | 107 | 0.00 | - | 2.52 |
| node-18 | gateway | 14.9 | 1.89 | 0.93 | 1.54 | 4.47 | 108 | 0.00 | - | 2.54 |
| node-19 | gateway | 16.0 | 2.28 | 0.87 | 0.86 | 4.36 | 107 | 0.00 | - | 2.43 |
| node-20 | gateway | 24.0 | 1.41 | 0.20 | 0.06 | 3.06 | 106 | 0.00 | - | 2.26 |
| node-21 | gateway | 23.0 | 1.42 | 0.17 | 0.07 | 3.28 | 103 | 0.00 | - | 2.25 |
| node-22 | gateway | 22.9 | 1.72 | 0.81 | 1.50 | 3.83 | 121 | 0.00 | - | 2.22 |
| node-23 | gateway | 13.7 | 1.45 | 0.41 | 0.65 | 2.51 | 113 | 0.00 | - | 2.34 |
| node-24 | gateway | 21.9 | 1.52 | 0.33 | 0.14 | 3.85 | 104 | 0.00 | - | 2.37 |
| node-25 | gateway | 24.8 | 1.33 | 0.19 | 0.04 | 4.11 | 113 | 0.00 | - | 2.36 |
| node-26 | gateway | 14.6 | 1.64 | 0.60 | 1.22 | 3.64 | 107 | 0.00 | - | 2.41 |
| node-27 | gateway | 27.2 | 1.47 | 0.21 | 0.18 | 3.40 | 111 | 0.00 | - | 2.43 |
| node-28 | gateway | 24.6 | 1.47 | 0.28 | 0.54 | 3.14 | 102 | 0.00 | - | 2.15 |
| node-29 | gateway | 23.6 | 1.47 | 0.28 | 0.09 | 3.37 | 118 | 0.00 | - | 2.19 |
| node-30 | gateway | 23.1 | 1.37 | 0.28 | 0.18 | 3.63 | 109 | 0.00 | - | 2.38 |
| node-31 | gateway | 24.7 | 1.43 | 0.22 | 0.07 | 2.40 | 107 | 0.00 | - | 2.40 |
| node-32 | gateway | 13.9 | 1.52 | 0.33 | 0.41 | 3.61 | 109 | 0.00 | - | 2.54 |
| node-33 | coordinator | 14.8 | 2.44 | 1.25 | 1.46 | 5.87 | 27.9 | 0.00 | - | 1.81 |
| node-34 | coordinator | 14.4 | 4.14 | 1.08 | 0.12 | 2.55 | 77.2 | 0.00 | - | 2.82 |
| node-35 | coordinator | 23.2 | 3.57 | 1.02 | 0.01 | 2.85 | 77.1 | 0.00 | - | 2.10 |
| node-36 | coordinator | 15.0 | 3.01 | 0.63 | 0.01 | 1.83 | 41.0 | 0.00 | - | 1.73 |
| node-37 | coordinator | 18.3 | 3.60 | 1.39 | 0.73 | 4.06 | 65.3 | 0.00 | - | 2.49 |
| node-38 | coordinator | 23.5 | 4.01 | 0.89 | 0.05 | 3.63 | 79.1 | 0.00 | - | 2.37 |
| node-39 | coordinator | 24.1 | 4.11 | 0.97 | 0.06 | 2.60 | 77.2 | 0.00 | - | 2.83 |
| node-40 | coordinator | 14.2 | 4.56 | 1.93 | 0.84 | 2.77 | 86.5 | 0.00 | - | 2.80 |
| node-41 | coordinator | 24.2 | 4.07 | 1.02 | 0.03 | 2.63 | 87.6 | 0.00 | - | 2.19 |
| node-42 | coordinator | 24.2 | 3.94 | 0.82 | 0.08 | 2.52 | 89.4 | 0.00 | - | 2.64 |
| node-43 | coordinator | 31.7 | 3.63 | 0.84 | 0.15 | 3.08 | 69.5 | 0.00 | - | 1.92 |
| node-44 | coordinator | 27.0 | 0.89 | 0.40 | 1.44 | 1.54 | 5.54 | 0.00 | - | 1.61 |
| node-45 | coordinator | 21.4 | 3.79 | 0.99 | 0.02 | 3.36 | 81.2 | 0.00 | - | 2.07 |
| node-46 | coordinator | 20.4 | 4.40 | 1.15 | 0.07 | 3.71 | 70.7 | 0.00 | - | 2.37 |
| node-47 | coordinator | 24.2 | 4.42 | 1.24 | 0.07 | 4.35 | 84.9 | 0.00 | - | 3.36 |
| node-48 | coordinator | 24.6 | 4.50 | 1.26 | 0.11 | 2.36 | 105 | 0.00 | - | 2.35 |
| node-49 | coordinator | 14.1 | 4.46 | 1.09 | 0.16 | 2.09 | 91.1 | 0.00 | - | 2.56 |
| node-50 | coordinator | 23.7 | 2.89 | 1.57 | 2.38 | 2.93 | 12.5 | 0.00 | - | 2.32 |
| node-51 | coordinator | 14.7 | 3.02 | 0.54 | 0.04 | 1.18 | 58.3 | 0.00 | - | 1.87 |
| node-52 | coordinator | 15.2 | 4.86 | 1.18 | 0.01 | 3.07 | 97.9 | 0.00 | - | 2.73 |
| node-53 | coordinator | 26.4 | 4.52 | 1.42 | 0.15 | 4.20 | 77.7 | 0.00 | - | 3.46 |
| node-54 | coordinator | 24.3 | 4.43 | 0.98 | 0.07 | 2.58 | 98.9 | 0.00 | - | 2.42 |
| node-55 | coordinator | 26.9 | 5.23 | 1.33 | 0.01 | 3.20 | 132 | 0.00 | - | 2.70 |
| node-56 | coordinator | 21.4 | 4.96 | 1.58 | 0.03 | 2.86 | 106 | 0.00 | - | 2.78 |
| driver-0 | driver | 24.3 | 1.71 | 0.51 | 0.25 | 0 | 131 | 0.00 | - | 0.00 |
| driver-1 | driver | 24.6 | 1.89 | 0.71 | 0.63 | 0 | 132 | 0.00 | - | 0.00 |
| driver-2 | driver | 27.6 | 1.68 | 0.52 | 0.25 | 0 | 131 | 0.00 | - | 0.00 |
| driver-3 | driver | 21.6 | 1.76 | 0.57 | 0.26 | 0 | 132 | 0.00 | - | 0.00 |
| driver-4 | driver | 22.2 | 1.66 | 0.59 | 0.76 | 0 | 130 | 0.00 | - | 0.00 |
| driver-5 | driver | 23.6 | 1.67 | 0.48 | 0.25 | 0 | 132 | 0.00 | - | 0.00 |
| driver-6 | driver | 25.4 | 1.65 | 0.54 | 0.42 | 0 | 130 | 0.00 | - | 0.00 |
| driver-7 | driver | 27.9 | 1.60 | 0.40 | 0.07 | 0 | 131 | 0.00 | - | 0.00 |
| driver-8 | driver | 18.5 | 1.73 | 0.47 | 0.14 | 0 | 134 | 0.00 | - | 0.00 |
| driver-9 | driver | 14.6 | 1.73 | 0.55 | 0.53 | 0 | 132 | 0.00 | - | 0.00 |
| driver-10 | driver | 15.4 | 1.55 | 0.40 | 0.03 | 0 | 130 | 0.00 | - | 0.00 |
| driver-11 | driver | 25.0 | 1.72 | 0.47 | 0.07 | 0 | 130 | 0.00 | - | 0.00 |
| driver-12 | driver | 18.5 | 1.85 | 1.37 | 3.46 | 0 | 135 | 0.00 | - | 0.00 |
| driver-13 | driver | 17.0 | 1.56 | 0.42 | 0.13 | 0 | 130 | 0.00 | - | 0.00 |
