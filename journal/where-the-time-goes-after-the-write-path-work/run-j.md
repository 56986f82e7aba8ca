### Result

    {"workload": "realtime", "variants": [], "scale": 1.0, "seed": 5303, "protocol": "grpc", "duration_seconds": 30.0, "truck_count": 5000002, "query_count": 150010, "connection_count": 30002, "offered_updates_per_second": 999879.4, "updates_per_second": 1032937.633, "load_held": false, "late_percent": 100.0, "end_to_end_p50_ms": 882.687, "end_to_end_p99_ms": 9469.951, "end_to_end_max_ms": 19963.337, "ack_p50_ms": 656.895, "ack_p99_ms": 9273.343, "ack_max_ms": 12877.823, "freshness_p50_ms": 171.647, "freshness_p99_ms": 1656.831, "freshness_max_ms": 14414.962, "move_p50_ms": 67.391, "move_p99_ms": 2026.495, "move_max_ms": 15056.895, "subscribe_p50_ms": 83.839, "subscribe_p99_ms": 2555.903, "subscribe_max_ms": 6971.391, "one_shot_p50_ms": 797.183, "one_shot_p99_ms": 2371.583, "one_shot_max_ms": 6176.767, "hold_p50_ms": null, "hold_p99_ms": null, "hold_max_ms": null, "initial_subscribe_p50_ms": 71.359, "initial_subscribe_p99_ms": 1787.903, "initial_subscribe_max_ms": 4098.047, "driver_lag_p50_ms": 0.885, "driver_lag_p99_ms": 8048.639, "driver_lag_max_ms": 8634.367, "warmup_end_to_end_max_ms": 19068.469, "server_cores": 203.353, "server_rss_mb": 183012.266, "egress_mb_per_second": 1046.437, "shipped_per_update": 4.614, "filtered_share": 0.562, "refetch_count": 450, "zone_count": 67, "max_zone_candidates": 279902, "fleet_load_seconds": 12.505, "initial_subscribe_seconds": 15.414, "start_delay_seconds": 0.0, "drain_seconds": 3.868, "driver_cores": 22.269, "updates_failed": 0, "queries_failed": 0, "disconnects": 6470, "stale_answers": 586489, "queries_reset": 5361, "holds_won": 0, "holds_lost": 0, "holds_failed": 0, "mean_answer_size": null, "cut_regressions": 0, "answers_skipped": 0, "answers_verified": 0, "answers_wrong": 0}

Processors: AMD EPYC.
A round trip takes 1.80 ms and a synchronized write 0.30 ms, so without computing 7 hops and one such write need 6.58 ms.

### The load, as the gateways saw it

| second | p50 ms | p99 ms | updates/s | redirects/s | refusals/s | shipped/s | filtered/s | elections/s | zones | partition cores | gateway cores | coordinator cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 214 | 486 | 243,459 | 12,325 | 0.00 | 1,288,661 | 1,606,952 | 0.00 | 132 | 20.9 | 33.5 | 62.5 |
| 10 | 293 | 901 | 364,299 | 649 | 0.20 | 1,943,412 | 2,449,567 | 0.00 | 132 | 21.0 | 30.8 | 70.5 |
| 20 | 584 | 2,094 | 489,925 | 14.1 | 33.9 | 2,613,452 | 3,329,897 | 0.70 | 132 | 30.3 | 32.4 | 85.9 |
| 30 | 411 | 1,851 | 763,396 | 19.2 | 0.80 | 3,994,710 | 5,084,488 | 0.20 | 129 | 36.2 | 33.2 | 114 |
| 40 | 450 | 1,945 | 659,421 | 14.6 | 36.2 | 3,591,585 | 4,641,124 | 0.30 | 123 | 33.8 | 29.9 | 103 |
| 50 | 711 | 2,824 | 1,003,996 | 20.7 | 70.2 | 4,604,594 | 6,037,595 | 0.20 | 117 | 41.9 | 34.1 | 119 |
| 60 | 759 | 1,555 | 1,087,548 | 18.4 | 9.70 | 4,815,792 | 6,199,456 | 0.20 | 111 | 39.5 | 35.8 | 124 |
| 70 | 852 | 2,908 | 947,877 | 18.0 | 101 | 4,442,229 | 5,797,939 | 0.40 | 118 | 45.8 | 36.6 | 118 |
| 80 | 544 | 1,757 | 1,061,774 | 18.7 | 122 | 4,906,166 | 6,135,618 | 0.20 | 113 | 45.0 | 36.7 | 128 |

### Phases under load, in ms: single updates, and the means of nodes, partitions or zones

| phase | mean | p50 | p99 | count | median | 90% | last | which |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 61.6 | 0.73 | 1,696 | 18 | 61.0 | 81.3 | 103 | node-34 |
| write | 510 | 482 | 1,440 | 18 | 504 | 528 | 690 | node-13 |
| proposal_wait | 21.5 | 13.7 | 69.3 | 18 | 18.9 | 33.9 | 48.6 | node-4 |
| commit | 56.8 | 24.0 | 473 | 17 | 31.3 | 165 | 192 | node-26 |
| propagation | 176 | 134 | 982 | 18 | 176 | 183 | 187 | node-55 |
| seal_wait | 7.02 | 0.68 | 101 | 162 | 3.11 | 17.0 | 127 | 29 on node-51 |
| seal | 9.80 | 5.97 | 86.5 | 162 | 7.79 | 17.8 | 39.7 | 5 on node-29 |
| cut_wait | 72.8 | 54.3 | 452 | 132 | 64.4 | 108 | 556 | 0:-0.0700..0.0107,-0.0483..0.0154 on node-19 |
| evaluation | 99.6 | 62.7 | 987 | 132 | 86.3 | 180 | 1,280 | 0:-0.0700..0.0107,-0.0483..0.0154 on node-19 |
| flush_wait | 36.9 | 15.5 | 256 | 18 | 36.7 | 39.3 | 41.5 | node-13 |
| end to end at gateways | 784 | 731 | 2,502 | 18 | 773 | 809 | 969 | node-13 |

### The slowest engines, and the median one

| phase | rank | engine | node | mean ms | work |
| --- | --- | --- | --- | --- | --- |
| seal | 1 of 162 | 5 | node-29 | 39.7 | truck_count 97,119 |
| seal | 2 of 162 | 38 | node-26 | 35.0 | truck_count 112,021 |
| seal | 3 of 162 | 29 | node-29 | 33.9 | truck_count 123,689 |
| seal | 4 of 162 | 26 | node-26 | 31.3 | truck_count 130,227 |
| seal | 82 of 162 | 50 | node-4 | 7.79 | truck_count 110,194 |
| evaluation | 1 of 132 | 0:-0.0700..0.0107,-0.0483..0.0154 | node-19 | 1,280 | query_count 1,743, candidate_count 271,851 |
| evaluation | 2 of 132 | 0:-0.1719..-0.0709,0.0718..0.1220 | node-46 | 491 | query_count 1,838, candidate_count 258,375 |
| evaluation | 3 of 132 | 0:0.0107..0.0729,0.0584..0.1408 | node-21 | 379 | query_count 1,691, candidate_count 261,236 |
| evaluation | 4 of 132 | 0:0.1148..0.2531,0.0506..0.0636 | node-59 | 371 | query_count 2,989, candidate_count 231,958 |
| evaluation | 67 of 132 | 0:0.0397..0.1130,-0.1166..-0.1103 | node-15 | 86.3 | query_count 2,868, candidate_count 158,648 |

### Seconds until the preparation's steps had finished

| step | of | count | median | 90% | last | which |
| --- | --- | --- | --- | --- | --- | --- |
| loading | drivers | 14 | 11.8 | 12.9 | 13.0 | driver-2 |
| loading | nodes | 17 | 12.7 | 13.7 | 13.7 | node-1 |
| loading | partitions | 54 | 16.7 | 22.7 | 31.7 | 29 |
| opening | drivers | 14 | 10.2 | 12.6 | 15.7 | driver-12 |
| opening | gateways | 18 | 13.2 | 13.2 | 13.2 | node-13 |
| opening | zones | 66 | 13.2 | 15.2 | 17.2 | 0:0.2531..0.2762,-0.0139..0.0479 |

Opening one query: p50 71.359 ms, p99 1787.903 ms, max 4098.047 ms

### Phases while loading, in ms: single updates, and the means of nodes, partitions or zones

| phase | mean | p50 | p99 | count | median | 90% | last | which |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 6.63 | 0.86 | 9.26 | 18 | 5.45 | 15.2 | 24.1 | node-13 |
| write | 572 | 538 | 1,458 | 18 | 565 | 626 | 705 | node-33 |
| proposal_wait | 28.3 | 23.2 | 69.6 | 17 | 26.8 | 38.6 | 39.2 | node-1 |
| commit | 32.3 | 21.2 | 183 | 17 | 24.6 | 80.3 | 124 | node-1 |
| seal_wait | 302 | 26.7 | 2,508 | 89 | 204 | 1,150 | 2,013 | 10 on node-29 |
| seal | 213 | 27.6 | 1,775 | 89 | 152 | 447 | 1,680 | 52 on node-50 |
| cut_wait | 256 | 35.6 | 2,784 | 132 | 213 | 396 | 879 | 0:-0.2044..-0.1566,-0.0064..0.0718 on node-59 |
| evaluation | 43.7 | 0.87 | 1,526 | 132 | 25.1 | 92.1 | 524 | 0:-0.0700..0.0107,0.0154..0.0718 on node-42 |

### Percent of the machines' cores

| step | machines of | cores | computing | sending | disk | iowait | other processes | steal | idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| loading, until 90% | coordinator | 264 | 1.12 | 0.26 | 0.02 | 0.01 | 0.46 | 1.00 | 97.4 |
| loading, until 90% | driver | 112 | 13.1 | 1.91 | 0.00 | 0.05 | 1.25 | 7.97 | 76.1 |
| loading, until 90% | gateway | 144 | 13.7 | 6.84 | 0.02 | 0.01 | 3.80 | 9.67 | 66.6 |
| loading, until 90% | partition | 144 | 18.9 | 3.47 | 2.07 | 0.39 | 4.01 | 7.76 | 63.7 |
| opening, until 90% | coordinator | 264 | 18.1 | 3.35 | 0.01 | 0.01 | 4.00 | 12.4 | 61.9 |
| opening, until 90% | driver | 112 | 9.61 | 9.55 | 0.00 | 0.00 | 12.7 | 15.1 | 51.3 |
| opening, until 90% | gateway | 144 | 10.5 | 15.0 | 0.01 | 0.01 | 10.9 | 15.9 | 46.4 |
| opening, until 90% | partition | 144 | 4.73 | 1.89 | 0.08 | 0.01 | 3.58 | 9.95 | 80.8 |
| load | coordinator | 264 | 43.0 | 3.66 | 0.01 | 0.01 | 6.18 | 8.21 | 38.5 |
| load | driver | 112 | 8.80 | 11.1 | 0.00 | 0.00 | 16.7 | 11.7 | 50.2 |
| load | gateway | 144 | 5.69 | 19.6 | 0.01 | 0.01 | 15.3 | 9.30 | 48.7 |
| load | partition | 144 | 22.9 | 4.80 | 2.48 | 0.38 | 6.79 | 12.1 | 49.8 |

### Cores by thread

| role | threads | cores | in the kernel | waiting for a core | busiest thread |
| --- | --- | --- | --- | --- | --- |
| partition | engine-partitio | 20.6 | 1.05 | 6.07 | 0.21 |
| partition | raft | 8.77 | 0.55 | 0.69 | 0.63 |
| partition | peer-server | 5.40 | 2.37 | 9.70 | 0.05 |
| partition | feed-writer | 1.62 | 0.35 | 0.28 | 0.13 |
| partition | GC Thread | 1.17 | 0.21 | 0.31 | 0.02 |
| partition | raft-snapshot | 1.14 | 0.46 | 0.21 | 0.08 |
| partition | raft-log | 0.75 | 0.67 | 0.24 | 0.05 |
| partition | C2 CompilerThre | 0.71 | 0.08 | 0.37 | 0.03 |
| partition | peer-coalescer | 0.68 | 0.39 | 0.55 | 0.05 |
| partition | proposal-batche | 0.63 | 0.09 | 0.27 | 0.06 |
| partition | peer-consensus | 0.41 | 0.23 | 0.26 | 0.03 |
| partition | all | 43.4 | - | - | - |
| gateway | gateway | 23.4 | 5.71 | 5.10 | 0.42 |
| gateway | peer-requests | 3.89 | 2.23 | 7.09 | 0.09 |
| gateway | update-router | 2.61 | 0.24 | 0.88 | 0.16 |
| gateway | GC Thread | 2.19 | 0.37 | 0.75 | 0.02 |
| gateway | ForkJoinPool | 1.37 | 0.29 | 1.53 | 0.03 |
| gateway | C2 CompilerThre | 1.14 | 0.08 | 0.52 | 0.04 |
| gateway | peer-updates | 0.66 | 0.35 | 0.81 | 0.05 |
| gateway | all | 36.4 | - | - | - |
| coordinator | engine-zone | 106 | 4.54 | 23.8 | 0.61 |
| coordinator | peer-server | 5.65 | 3.00 | 9.93 | 0.02 |
| coordinator | peer-bulk | 3.45 | 1.44 | 3.91 | 0.05 |
| coordinator | GC Thread | 2.01 | 0.31 | 0.53 | 0.02 |
| coordinator | engine-loading | 1.58 | 0.09 | 0.88 | 0.05 |
| coordinator | C2 CompilerThre | 1.40 | 0.10 | 0.74 | 0.03 |
| coordinator | all | 123 | - | - | - |
| driver | skyline-client | 12.4 | 3.74 | 4.84 | 0.27 |
| driver | ForkJoinPool | 4.69 | 0.79 | 3.56 | 0.05 |
| driver | bench-updates | 1.95 | 0.19 | 0.68 | 0.16 |
| driver | skyline-update | 1.38 | 0.19 | 0.67 | 0.12 |
| driver | GC Thread | 0.98 | 0.11 | 0.45 | 0.02 |
| driver | C2 CompilerThre | 0.32 | 0.01 | 0.07 | 0.03 |
| driver | bench-moves | 0.32 | 0.17 | 0.36 | 0.04 |
| driver | all | 22.3 | - | - | - |

### Processes

| process | role | fixed loop ms | cores | waiting for a core | steal | GC pauses % | machine's MB/s sent | log MB/s | sync ms | RSS GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| node-0 | partition | 21.1 | 2.10 | 0.44 | 0.42 | 1.15 | 68.2 | 12.6 | 1.22 | 2.39 |
| node-1 | partition | 19.3 | 2.40 | 0.87 | 0.85 | 1.08 | 61.2 | 11.7 | 1.76 | 2.20 |
| node-2 | partition | 19.3 | 1.98 | 0.35 | 0.16 | 1.07 | 57.0 | 12.1 | 0.93 | 2.30 |
| node-3 | partition | 19.2 | 2.11 | 0.28 | 0.07 | 0.73 | 63.4 | 14.5 | 0.93 | 2.49 |
| node-4 | partition | 22.9 | 1.88 | 1.36 | 2.81 | 1.62 | 16.3 | 15.7 | 4.29 | 4.41 |
| node-5 | partition | 18.6 | 2.22 | 0.42 | 0.10 | 1.17 | 78.2 | 13.2 | 1.01 | 2.45 |
| node-6 | partition | 12.9 | 2.84 | 2.46 | 1.78 | 2.59 | 85.4 | 13.1 | 2.95 | 2.78 |
| node-7 | partition | 12.4 | 3.17 | 2.62 | 1.78 | 2.58 | 98.6 | 17.5 | 2.96 | 2.81 |
| node-8 | gateway | 14.2 | 2.34 | 1.12 | 0.21 | 3.06 | 84.6 | 0.00 | - | 2.91 |
| node-9 | gateway | 20.3 | 1.98 | 0.77 | 0.32 | 2.44 | 80.0 | 0.00 | - | 1.93 |
| node-10 | gateway | 13.1 | 1.76 | 0.44 | 0.13 | 2.05 | 73.3 | 0.00 | - | 1.84 |
| node-11 | gateway | 19.3 | 2.07 | 0.80 | 0.26 | 2.00 | 74.4 | 0.00 | - | 1.83 |
| node-12 | gateway | 19.6 | 1.83 | 0.62 | 0.31 | 2.27 | 75.3 | 0.00 | - | 1.89 |
| node-13 | gateway | 20.5 | 2.46 | 3.01 | 3.25 | 2.91 | 67.6 | 0.00 | - | 2.05 |
| node-14 | coordinator | 18.3 | 4.63 | 1.57 | 0.33 | 1.68 | 40.8 | 0.00 | - | 2.95 |
| node-15 | coordinator | 17.3 | 5.28 | 1.61 | 0.12 | 1.50 | 42.7 | 0.00 | - | 3.07 |
| node-16 | coordinator | 20.4 | 5.22 | 1.73 | 0.21 | 1.52 | 48.8 | 0.00 | - | 3.28 |
| node-17 | coordinator | 19.1 | 4.52 | 1.19 | 0.04 | 1.15 | 49.8 | 0.00 | - | 3.00 |
| node-18 | coordinator | 9.69 | 3.77 | 1.05 | 0.40 | 1.07 | 44.4 | 0.00 | - | 2.34 |
| node-19 | coordinator | 20.6 | 3.32 | 1.44 | 0.90 | 1.42 | 29.4 | 0.00 | - | 3.29 |
| node-20 | coordinator | 19.5 | 4.82 | 1.64 | 0.39 | 1.36 | 61.7 | 0.00 | - | 2.93 |
| node-21 | coordinator | 14.4 | 3.57 | 1.51 | 1.11 | 1.31 | 26.9 | 0.00 | - | 2.86 |
| node-22 | coordinator | 27.4 | 4.11 | 1.14 | 0.17 | 1.15 | 27.2 | 0.00 | - | 2.88 |
| node-23 | coordinator | 17.8 | 4.54 | 1.51 | 0.03 | 1.38 | 50.6 | 0.00 | - | 3.23 |
| node-24 | coordinator | 19.0 | 4.60 | 2.16 | 1.01 | 1.31 | 41.2 | 0.00 | - | 2.86 |
| node-25 | partition | 11.0 | 2.18 | 0.37 | 0.19 | 0.99 | 73.7 | 15.6 | 1.00 | 2.41 |
| node-26 | partition | 20.2 | 2.92 | 2.94 | 2.08 | 1.73 | 86.0 | 14.0 | 3.04 | 2.64 |
| node-27 | partition | 12.4 | 2.44 | 0.54 | 0.26 | 1.16 | 76.3 | 14.6 | 1.17 | 2.48 |
| node-28 | partition | 14.5 | 2.27 | 0.35 | 0.07 | 1.20 | 78.7 | 15.6 | 0.99 | 2.55 |
| node-29 | partition | 18.5 | 2.84 | 2.37 | 1.77 | 3.26 | 65.7 | 15.4 | 2.61 | 3.10 |
| node-30 | gateway | 23.7 | 2.08 | 0.80 | 0.45 | 3.35 | 75.0 | 0.00 | - | 2.80 |
| node-31 | gateway | 22.1 | 2.03 | 0.80 | 0.49 | 3.71 | 76.4 | 0.00 | - | 3.04 |
| node-32 | gateway | 20.0 | 1.87 | 0.63 | 0.27 | 2.74 | 79.2 | 0.00 | - | 2.70 |
| node-33 | gateway | 18.6 | 2.05 | 0.68 | 0.10 | 2.43 | 76.2 | 0.00 | - | 1.86 |
| node-34 | gateway | 19.4 | 2.11 | 0.95 | 0.56 | 2.31 | 72.7 | 0.00 | - | 2.13 |
| node-35 | gateway | 18.7 | 1.88 | 0.93 | 1.02 | 2.37 | 77.7 | 0.00 | - | 2.13 |
| node-36 | coordinator | 15.7 | 3.63 | 0.83 | 0.08 | 2.08 | 26.1 | 0.00 | - | 2.40 |
| node-37 | coordinator | 13.7 | 2.84 | 0.98 | 0.80 | 4.28 | 21.7 | 0.00 | - | 3.51 |
| node-38 | coordinator | 21.6 | 3.68 | 0.75 | 0.05 | 0.81 | 39.9 | 0.00 | - | 2.40 |
| node-39 | coordinator | 20.1 | 4.03 | 1.12 | 0.29 | 1.08 | 39.2 | 0.00 | - | 2.37 |
| node-40 | coordinator | 14.2 | 4.72 | 2.02 | 0.85 | 2.25 | 38.6 | 0.00 | - | 3.00 |
| node-41 | coordinator | 19.3 | 4.73 | 1.41 | 0.12 | 1.22 | 54.6 | 0.00 | - | 2.94 |
| node-42 | coordinator | 19.8 | 3.05 | 2.06 | 2.48 | 1.37 | 19.5 | 0.00 | - | 2.37 |
| node-43 | coordinator | 11.2 | 4.34 | 1.31 | 0.41 | 1.91 | 43.8 | 0.00 | - | 2.89 |
| node-44 | coordinator | 17.2 | 4.12 | 1.39 | 0.62 | 1.96 | 48.1 | 0.00 | - | 2.75 |
| node-45 | coordinator | 13.8 | 4.14 | 1.38 | 0.47 | 1.75 | 46.5 | 0.00 | - | 2.52 |
| node-46 | coordinator | 20.2 | 3.97 | 1.44 | 0.38 | 1.53 | 36.6 | 0.00 | - | 3.39 |
| node-47 | partition | 19.2 | 1.99 | 0.40 | 0.28 | 1.26 | 53.1 | 13.4 | 1.13 | 2.42 |
| node-48 | partition | 17.5 | 3.12 | 1.12 | 0.23 | 2.19 | 79.1 | 15.9 | 1.60 | 2.72 |
| node-49 | partition | 20.0 | 2.41 | 1.38 | 2.12 | 1.38 | 57.0 | 14.3 | 2.77 | 2.42 |
| node-50 | partition | 20.7 | 2.32 | 0.53 | 0.17 | 1.44 | 67.7 | 15.5 | 1.02 | 2.70 |
| node-51 | partition | 19.6 | 2.25 | 1.35 | 2.27 | 5.28 | 18.3 | 17.1 | 4.30 | 3.22 |
| node-52 | gateway | 15.9 | 2.04 | 0.86 | 0.59 | 3.67 | 74.9 | 0.00 | - | 3.06 |
| node-53 | gateway | 23.0 | 2.36 | 1.80 | 1.79 | 3.83 | 72.1 | 0.00 | - | 2.85 |
| node-54 | gateway | 11.9 | 2.08 | 0.78 | 0.18 | 3.31 | 75.1 | 0.00 | - | 2.74 |
| node-55 | gateway | 18.7 | 2.16 | 1.79 | 2.01 | 3.09 | 75.8 | 0.00 | - | 2.93 |
| node-56 | gateway | 19.4 | 1.32 | 0.30 | 0.85 | 0.89 | 29.2 | 0.00 | - | 1.55 |
| node-57 | gateway | 11.3 | 1.95 | 0.72 | 0.59 | 3.06 | 76.3 | 0.00 | - | 2.70 |
| node-58 | coordinator | 19.1 | 3.52 | 1.13 | 0.60 | 0.94 | 28.4 | 0.00 | - | 2.24 |
| node-59 | coordinator | 19.6 | 1.93 | 1.02 | 2.22 | 0.87 | 17.4 | 0.00 | - | 2.25 |
| node-60 | coordinator | 13.2 | 3.37 | 1.15 | 0.75 | 2.12 | 26.1 | 0.00 | - | 2.24 |
| node-61 | coordinator | 20.7 | 3.09 | 0.74 | 0.37 | 0.79 | 38.3 | 0.00 | - | 2.04 |
| node-62 | coordinator | 12.3 | 2.64 | 1.22 | 1.70 | 1.19 | 21.2 | 0.00 | - | 2.10 |
| node-63 | coordinator | 19.7 | 3.05 | 1.30 | 1.46 | 1.78 | 23.1 | 0.00 | - | 2.33 |
| node-64 | coordinator | 20.2 | 3.06 | 0.79 | 0.70 | 0.95 | 29.5 | 0.00 | - | 2.13 |
| node-65 | coordinator | 20.6 | 1.84 | 0.41 | 0.16 | 0.70 | 17.1 | 0.00 | - | 4.24 |
| node-66 | coordinator | 20.8 | 3.96 | 0.97 | 0.15 | 0.89 | 36.3 | 0.00 | - | 2.64 |
| node-67 | coordinator | 18.8 | 3.34 | 0.72 | 0.26 | 0.61 | 39.7 | 0.00 | - | 4.02 |
| node-68 | coordinator | 15.4 | 1.87 | 0.85 | 2.05 | 2.42 | 16.9 | 0.00 | - | 2.13 |
| driver-0 | driver | 20.0 | 1.45 | 0.55 | 0.52 | 0 | 81.0 | 0.00 | - | 0.00 |
| driver-1 | driver | 18.6 | 1.61 | 0.86 | 1.09 | 0 | 80.4 | 0.00 | - | 0.00 |
| driver-2 | driver | 21.7 | 1.63 | 0.64 | 0.42 | 0 | 79.7 | 0.00 | - | 0.00 |
| driver-3 | driver | 19.3 | 1.39 | 0.52 | 0.45 | 0 | 80.0 | 0.00 | - | 0.00 |
| driver-4 | driver | 19.3 | 1.87 | 0.99 | 0.82 | 0 | 80.4 | 0.00 | - | 0.00 |
| driver-5 | driver | 12.9 | 1.53 | 0.56 | 0.47 | 0 | 80.7 | 0.00 | - | 0.00 |
| driver-6 | driver | 13.3 | 1.39 | 0.41 | 0.31 | 0 | 80.2 | 0.00 | - | 0.00 |
| driver-7 | driver | 20.4 | 1.72 | 1.68 | 3.66 | 0 | 80.6 | 0.00 | - | 0.00 |
| driver-8 | driver | 19.2 | 1.71 | 0.76 | 0.54 | 0 | 80.8 | 0.00 | - | 0.00 |
| driver-9 | driver | 13.2 | 1.76 | 0.87 | 0.70 | 0 | 80.3 | 0.00 | - | 0.00 |
| driver-10 | driver | 20.0 | 1.63 | 1.03 | 1.66 | 0 | 80.1 | 0.00 | - | 0.00 |
| driver-11 | driver | 17.9 | 1.22 | 0.27 | 0.02 | 0 | 81.0 | 0.00 | - | 0.00 |
| driver-12 | driver | 21.7 | 1.75 | 0.85 | 0.76 | 0 | 80.5 | 0.00 | - | 0.00 |
| driver-13 | driver | 17.2 | 1.60 | 1.02 | 1.64 | 0 | 79.8 | 0.00 | - | 0.00 |
