### Result

    {"workload": "realtime", "variants": [], "scale": 1.0, "seed": 4202, "protocol": "grpc", "duration_seconds": 25.0, "truck_count": 5000002, "query_count": 150010, "connection_count": 30002, "offered_updates_per_second": 1000234.92, "updates_per_second": 683003.0, "load_held": false, "late_percent": 100.0, "end_to_end_p50_ms": 12279.807, "end_to_end_p99_ms": 33406.975, "end_to_end_max_ms": 35045.661, "ack_p50_ms": 13197.311, "ack_p99_ms": 33849.343, "ack_max_ms": 36831.231, "freshness_p50_ms": 83.775, "freshness_p99_ms": 748.031, "freshness_max_ms": 9894.686, "move_p50_ms": 45.887, "move_p99_ms": 1458.175, "move_max_ms": 8105.983, "subscribe_p50_ms": 59.167, "subscribe_p99_ms": 1829.887, "subscribe_max_ms": 3135.487, "one_shot_p50_ms": 589.823, "one_shot_p99_ms": 1906.687, "one_shot_max_ms": 3721.215, "hold_p50_ms": null, "hold_p99_ms": null, "hold_max_ms": null, "initial_subscribe_p50_ms": 76.159, "initial_subscribe_p99_ms": 6217.727, "initial_subscribe_max_ms": 9076.735, "driver_lag_p50_ms": 12206.079, "driver_lag_p99_ms": 33816.575, "driver_lag_max_ms": 35684.351, "warmup_end_to_end_max_ms": 43761.95, "server_cores": 178.496, "server_rss_mb": 157253.05, "egress_mb_per_second": 724.47, "shipped_per_update": 5.664, "filtered_share": 0.565, "refetch_count": 44, "zone_count": 66, "max_zone_candidates": 318794, "fleet_load_seconds": 19.875, "initial_subscribe_seconds": 13.584, "start_delay_seconds": 0.004, "drain_seconds": 10.229, "driver_cores": 20.27, "updates_failed": 0, "queries_failed": 0, "disconnects": 651, "stale_answers": 323916, "queries_reset": 4, "holds_won": 0, "holds_lost": 0, "holds_failed": 0, "mean_answer_size": null, "cut_regressions": 0, "answers_skipped": 0, "answers_verified": 0, "answers_wrong": 0}

Processors: AMD EPYC.
A round trip takes 1.88 ms and a synchronized write 0.30 ms, so without computing 7 hops and one such write need 6.87 ms.

### The load, as the gateways saw it

| second | p50 ms | p99 ms | updates/s | redirects/s | refusals/s | shipped/s | filtered/s | elections/s | zones | partition cores | gateway cores | coordinator cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 201 | 459 | 246,945 | 2,488 | 0 | 1,351,752 | 1,695,050 | 0.00 | 132 | 19.2 | 38.7 | 72.2 |
| 10 | 186 | 411 | 249,790 | 222 | 0 | 1,379,040 | 1,741,097 | 0.00 | 133 | 17.1 | 30.9 | 67.9 |
| 20 | 343 | 683 | 491,109 | 5.10 | 0 | 2,733,369 | 3,461,736 | 0.00 | 133 | 24.4 | 31.0 | 94.6 |
| 30 | 239 | 671 | 505,443 | 4.60 | 0 | 2,818,232 | 3,579,882 | 0.00 | 132 | 24.9 | 31.1 | 94.9 |
| 40 | 278 | 808 | 479,155 | 4.00 | 0 | 2,741,096 | 3,497,834 | 0.00 | 132 | 24.2 | 28.5 | 90.9 |
| 50 | 532 | 963 | 498,448 | 4.40 | 0 | 2,791,491 | 3,580,139 | 0.00 | 132 | 25.0 | 30.7 | 95.0 |
| 60 | 643 | 1,287 | 625,897 | 5.50 | 0 | 3,640,857 | 4,680,088 | 0.00 | 132 | 29.6 | 34.1 | 113 |
| 70 | 622 | 1,433 | 608,252 | 6.00 | 0 | 3,415,190 | 4,411,340 | 0.00 | 133 | 29.3 | 34.4 | 107 |
| 80 | 595 | 1,357 | 601,069 | 4.90 | 0 | 3,384,359 | 4,335,511 | 0.30 | 134 | 29.5 | 31.3 | 106 |
| 90 | 496 | 946 | 623,813 | 8.10 | 0 | 3,534,188 | 4,535,883 | 0.10 | 132 | 29.1 | 31.1 | 108 |
| 100 | 532 | 963 | 694,189 | 5.30 | 0 | 3,917,922 | 5,063,370 | 0.00 | 132 | 31.6 | 32.0 | 117 |
| 110 | 549 | 1,133 | 664,082 | 15.1 | 0 | 3,735,014 | 4,838,789 | 0.10 | 132 | 30.5 | 31.7 | 114 |
| 120 | 494 | 938 | 687,206 | 8.60 | 0 | 3,922,236 | 5,110,657 | 0.00 | 132 | 31.7 | 30.2 | 115 |

### Phases under load, in ms: single updates, and the means of nodes, partitions or zones

| phase | mean | p50 | p99 | count | median | 90% | last | which |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 1.07 | 0.89 | 5.80 | 18 | 0.99 | 1.81 | 1.85 | node-16 |
| write | 438 | 424 | 937 | 18 | 428 | 526 | 545 | node-16 |
| proposal_wait | 27.3 | 23.2 | 68.1 | 9 | 27.0 | 32.4 | 32.4 | node-6 |
| commit | 85.9 | 69.4 | 297 | 9 | 75.8 | 146 | 146 | node-3 |
| propagation | 73.4 | 63.3 | 292 | 18 | 73.1 | 81.7 | 84.1 | node-15 |
| seal_wait | 2.12 | 0.68 | 34.6 | 162 | 1.93 | 3.37 | 8.82 | 47 on node-3 |
| seal | 7.10 | 5.48 | 32.7 | 162 | 6.30 | 11.2 | 22.6 | 47 on node-3 |
| cut_wait | 55.5 | 47.7 | 176 | 132 | 54.5 | 56.5 | 89.3 | 0:0.1420..0.2755,0.0235..0.0670 on node-43 |
| evaluation | 49.7 | 47.8 | 198 | 132 | 44.9 | 73.0 | 138 | 0:0.1420..0.2755,0.0235..0.0670 on node-43 |
| flush_wait | 21.9 | 7.93 | 127 | 18 | 21.1 | 33.0 | 44.3 | node-15 |
| end to end at gateways | 534 | 532 | 985 | 18 | 522 | 657 | 659 | node-16 |

### The slowest engines, and the median one

| phase | rank | engine | node | mean ms | work |
| --- | --- | --- | --- | --- | --- |
| seal | 1 of 162 | 47 | node-3 | 22.6 | truck_count 111,681 |
| seal | 2 of 162 | 47 | node-6 | 17.1 | truck_count 111,681 |
| seal | 3 of 162 | 49 | node-3 | 17.0 | truck_count 125,966 |
| seal | 4 of 162 | 43 | node-3 | 16.4 | truck_count 108,434 |
| seal | 82 of 162 | 6 | node-1 | 6.30 | truck_count 139,106 |
| evaluation | 1 of 132 | 0:0.1420..0.2755,0.0235..0.0670 | node-43 | 138 | query_count 1,785, candidate_count 283,278 |
| evaluation | 2 of 132 | 0:-0.1950..-0.1083,0.1038..0.1568 | node-43 | 123 | query_count 1,838, candidate_count 218,691 |
| evaluation | 3 of 132 | 0:0.2025..0.4354,-0.0498..-0.0235 | node-51 | 97.5 | query_count 2,760, candidate_count 280,721 |
| evaluation | 4 of 132 | 0:-0.1950..-0.1794,0.0494..0.1038 | node-48 | 92.2 | query_count 3,175, candidate_count 195,013 |
| evaluation | 67 of 132 | 0:-0.4515..-0.2092,-0.2842..-0.0788 | node-38 | 44.9 | query_count 2,561, candidate_count 230,121 |

### Seconds until the preparation's steps had finished

| step | of | count | median | 90% | last | which |
| --- | --- | --- | --- | --- | --- | --- |
| loading | drivers | 14 | 20.0 | 20.6 | 20.7 | driver-1 |
| loading | nodes | 9 | 20.8 | 20.8 | 20.8 | node-8 |
| loading | partitions | 54 | 21.8 | 26.8 | 30.8 | 15 |
| opening | drivers | 14 | 13.1 | 13.6 | 13.6 | driver-9 |
| opening | gateways | 18 | 13.3 | 13.3 | 13.3 | node-14 |
| opening | zones | 65 | 14.3 | 15.3 | 17.3 | 0:0.2755..0.4354,0.0235..0.1479 |

Opening one query: p50 76.159 ms, p99 6217.727 ms, max 9076.735 ms

### Phases while loading, in ms: single updates, and the means of nodes, partitions or zones

| phase | mean | p50 | p99 | count | median | 90% | last | which |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 11.7 | 0.85 | 4.78 | 18 | 8.22 | 20.7 | 52.2 | node-22 |
| write | 513 | 486 | 983 | 18 | 515 | 530 | 565 | node-20 |
| proposal_wait | 28.9 | 23.1 | 69.8 | 9 | 26.0 | 33.9 | 33.9 | node-0 |
| commit | 48.8 | 37.4 | 195 | 9 | 46.9 | 72.1 | 72.1 | node-3 |
| seal_wait | 1,710 | 1,688 | 4,790 | 18 | 1,797 | 3,192 | 3,236 | 9 on node-8 |
| seal | 572 | 425 | 2,830 | 14 | 389 | 1,579 | 2,306 | 47 on node-6 |
| cut_wait | 24.9 | 24.9 | 49.9 | 132 | 24.0 | 28.6 | 31.2 | 0:-0.0401..-0.0344,0.1568..0.1678 on node-30 |
| evaluation | 0.28 | 0.52 | 2.00 | 132 | 0.23 | 0.39 | 1.51 | 0:-0.4515..-0.2092,-0.0788..-0.0381 on node-39 |

### Percent of the machines' cores

| step | machines of | cores | computing | sending | disk | iowait | other processes | steal | idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| loading, until 90% | coordinator | 264 | 1.15 | 0.29 | 0.02 | 0.01 | 0.57 | 0.84 | 97.4 |
| loading, until 90% | driver | 112 | 8.27 | 1.42 | 0.00 | 0.02 | 1.04 | 1.66 | 88.1 |
| loading, until 90% | gateway | 144 | 10.0 | 5.34 | 0.01 | 0.01 | 3.06 | 3.64 | 79.0 |
| loading, until 90% | partition | 72 | 21.4 | 4.19 | 2.65 | 0.52 | 5.11 | 3.33 | 63.1 |
| opening, until 90% | coordinator | 264 | 34.2 | 4.20 | 0.02 | 0.01 | 4.84 | 6.23 | 50.3 |
| opening, until 90% | driver | 112 | 9.44 | 6.85 | 0.00 | 0.00 | 9.20 | 6.22 | 67.7 |
| opening, until 90% | gateway | 144 | 10.3 | 12.3 | 0.01 | 0.00 | 9.64 | 8.37 | 59.4 |
| opening, until 90% | partition | 72 | 29.2 | 4.15 | 0.12 | 0.01 | 5.32 | 2.32 | 59.3 |
| load | coordinator | 264 | 40.3 | 3.40 | 0.01 | 0.00 | 5.64 | 6.13 | 44.3 |
| load | driver | 112 | 7.05 | 11.1 | 0.00 | 0.00 | 15.9 | 12.2 | 52.1 |
| load | gateway | 144 | 3.43 | 18.4 | 0.01 | 0.00 | 14.4 | 14.7 | 47.5 |
| load | partition | 72 | 33.3 | 6.54 | 3.39 | 0.42 | 9.17 | 3.75 | 42.0 |

### Cores by thread

| role | threads | cores | in the kernel | waiting for a core | busiest thread |
| --- | --- | --- | --- | --- | --- |
| partition | engine-partitio | 16.0 | 0.74 | 4.92 | 0.28 |
| partition | raft | 6.19 | 0.33 | 0.48 | 0.82 |
| partition | peer-server | 3.70 | 1.47 | 5.78 | 0.07 |
| partition | feed-writer | 1.13 | 0.24 | 0.17 | 0.15 |
| partition | raft-snapshot | 0.82 | 0.32 | 0.14 | 0.11 |
| partition | GC Thread | 0.71 | 0.02 | 0.17 | 0.01 |
| partition | peer-coalescer | 0.58 | 0.26 | 0.48 | 0.08 |
| partition | raft-log | 0.44 | 0.40 | 0.17 | 0.06 |
| partition | proposal-batche | 0.43 | 0.04 | 0.21 | 0.06 |
| partition | peer-consensus | 0.20 | 0.12 | 0.13 | 0.02 |
| partition | ForkJoinPool | 0.19 | 0.03 | 0.16 | 0.01 |
| partition | all | 31.2 | - | - | - |
| gateway | gateway | 21.8 | 5.56 | 5.19 | 0.45 |
| gateway | peer-requests | 4.20 | 2.50 | 8.78 | 0.09 |
| gateway | update-router | 1.91 | 0.18 | 0.65 | 0.15 |
| gateway | GC Thread | 1.11 | 0.12 | 0.44 | 0.01 |
| gateway | ForkJoinPool | 1.03 | 0.19 | 0.95 | 0.01 |
| gateway | peer-updates | 0.41 | 0.20 | 0.64 | 0.03 |
| gateway | C2 CompilerThre | 0.37 | 0.03 | 0.23 | 0.02 |
| gateway | all | 31.5 | - | - | - |
| coordinator | engine-zone | 103 | 4.23 | 17.7 | 0.48 |
| coordinator | peer-server | 5.81 | 3.14 | 9.75 | 0.02 |
| coordinator | peer-bulk | 2.79 | 1.07 | 2.43 | 0.08 |
| coordinator | GC Thread | 1.21 | 0.05 | 0.28 | 0.01 |
| coordinator | C2 CompilerThre | 0.71 | 0.06 | 0.38 | 0.02 |
| coordinator | all | 115 | - | - | - |
| driver | skyline-client | 12.4 | 3.76 | 3.94 | 0.27 |
| driver | ForkJoinPool | 3.52 | 0.62 | 2.04 | 0.05 |
| driver | GC Thread | 1.25 | 0.13 | 0.47 | 0.02 |
| driver | bench-updates | 1.23 | 0.04 | 0.26 | 0.14 |
| driver | skyline-update | 1.19 | 0.07 | 0.26 | 0.13 |
| driver | bench-moves | 0.41 | 0.21 | 0.28 | 0.04 |
| driver | all | 20.3 | - | - | - |

### Processes

| process | role | fixed loop ms | cores | waiting for a core | steal | GC pauses % | machine's MB/s sent | log MB/s | sync ms | RSS GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| node-0 | partition | 19.5 | 4.02 | 2.36 | 0.68 | 1.89 | 110 | 19.7 | 3.38 | 3.76 |
| node-1 | partition | 10.8 | 2.89 | 0.65 | 0.20 | 1.07 | 93.2 | 19.4 | 1.33 | 3.73 |
| node-2 | partition | 13.6 | 3.33 | 1.17 | 0.20 | 1.41 | 101 | 20.6 | 1.64 | 3.80 |
| node-3 | partition | 10.8 | 4.19 | 2.63 | 0.30 | 2.07 | 102 | 19.1 | 3.05 | 3.70 |
| node-4 | partition | 21.8 | 2.99 | 0.87 | 0.06 | 1.19 | 111 | 18.7 | 1.22 | 3.69 |
| node-5 | partition | 19.4 | 3.12 | 0.99 | 0.19 | 1.21 | 99.2 | 20.0 | 1.48 | 3.81 |
| node-6 | partition | 15.6 | 3.91 | 2.59 | 0.72 | 1.58 | 87.2 | 18.9 | 3.45 | 3.72 |
| node-7 | partition | 20.0 | 3.45 | 1.03 | 0.01 | 1.51 | 97.9 | 19.9 | 1.51 | 3.85 |
| node-8 | partition | 22.6 | 3.26 | 1.21 | 0.33 | 1.33 | 84.3 | 19.5 | 1.74 | 3.70 |
| node-9 | gateway | 19.6 | 1.50 | 0.60 | 0.90 | 0.90 | 52.8 | 0.00 | - | 1.63 |
| node-10 | gateway | 20.9 | 2.08 | 0.85 | 0.55 | 1.20 | 54.6 | 0.00 | - | 1.61 |
| node-11 | gateway | 10.6 | 1.72 | 0.61 | 0.55 | 0.82 | 51.7 | 0.00 | - | 1.56 |
| node-12 | gateway | 18.6 | 1.45 | 0.32 | 0.11 | 0.75 | 54.5 | 0.00 | - | 1.62 |
| node-13 | gateway | 11.7 | 2.39 | 1.46 | 0.91 | 2.91 | 48.8 | 0.00 | - | 2.01 |
| node-14 | gateway | 20.2 | 1.65 | 0.52 | 0.25 | 0.88 | 52.0 | 0.00 | - | 1.62 |
| node-15 | gateway | 21.3 | 1.76 | 2.43 | 4.17 | 1.16 | 44.3 | 0.00 | - | 2.11 |
| node-16 | gateway | 24.6 | 1.80 | 2.45 | 4.00 | 1.72 | 51.4 | 0.00 | - | 1.79 |
| node-17 | gateway | 20.7 | 1.45 | 0.52 | 0.77 | 1.05 | 56.5 | 0.00 | - | 2.29 |
| node-18 | gateway | 20.5 | 1.55 | 0.56 | 0.62 | 1.56 | 51.6 | 0.00 | - | 1.76 |
| node-19 | gateway | 13.8 | 1.91 | 0.73 | 0.37 | 1.53 | 53.3 | 0.00 | - | 2.57 |
| node-20 | gateway | 15.5 | 1.87 | 0.91 | 0.91 | 1.30 | 54.9 | 0.00 | - | 1.57 |
| node-21 | gateway | 13.4 | 2.10 | 1.62 | 1.72 | 2.17 | 52.1 | 0.00 | - | 1.57 |
| node-22 | gateway | 21.9 | 1.99 | 1.06 | 1.14 | 1.18 | 54.6 | 0.00 | - | 2.25 |
| node-23 | gateway | 22.8 | 1.58 | 0.41 | 0.14 | 2.33 | 49.8 | 0.00 | - | 2.04 |
| node-24 | gateway | 11.1 | 1.80 | 1.63 | 2.45 | 1.56 | 51.7 | 0.00 | - | 1.75 |
| node-25 | gateway | 18.8 | 1.29 | 0.21 | 0.02 | 2.22 | 55.2 | 0.00 | - | 1.74 |
| node-26 | gateway | 21.4 | 1.61 | 1.06 | 1.52 | 1.34 | 50.1 | 0.00 | - | 1.82 |
| node-27 | coordinator | 21.9 | 3.60 | 0.75 | 0.09 | 0.64 | 25.4 | 0.00 | - | 2.72 |
| node-28 | coordinator | 18.2 | 3.43 | 0.58 | 0.01 | 0.71 | 33.8 | 0.00 | - | 3.26 |
| node-29 | coordinator | 12.3 | 4.15 | 1.06 | 0.16 | 0.86 | 31.0 | 0.00 | - | 3.11 |
| node-30 | coordinator | 10.2 | 3.97 | 1.53 | 0.69 | 1.16 | 27.0 | 0.00 | - | 2.87 |
| node-31 | coordinator | 19.9 | 3.25 | 0.89 | 0.54 | 0.65 | 19.2 | 0.00 | - | 2.62 |
| node-32 | coordinator | 10.7 | 3.42 | 0.99 | 0.70 | 0.75 | 21.5 | 0.00 | - | 3.01 |
| node-33 | coordinator | 26.4 | 4.24 | 1.49 | 0.50 | 0.97 | 22.8 | 0.00 | - | 2.50 |
| node-34 | coordinator | 21.4 | 3.40 | 0.71 | 0.03 | 0.71 | 27.5 | 0.00 | - | 2.95 |
| node-35 | coordinator | 18.4 | 3.50 | 0.86 | 0.27 | 0.71 | 25.0 | 0.00 | - | 2.81 |
| node-36 | coordinator | 12.2 | 3.88 | 0.78 | 0.05 | 0.73 | 31.0 | 0.00 | - | 3.13 |
| node-37 | coordinator | 21.3 | 3.95 | 1.01 | 0.24 | 0.76 | 22.3 | 0.00 | - | 2.59 |
| node-38 | coordinator | 14.4 | 3.30 | 0.79 | 0.44 | 0.64 | 33.0 | 0.00 | - | 2.56 |
| node-39 | coordinator | 22.2 | 3.14 | 0.84 | 0.72 | 0.61 | 27.5 | 0.00 | - | 2.36 |
| node-40 | coordinator | 24.8 | 3.45 | 0.54 | 0.12 | 0.62 | 27.2 | 0.00 | - | 2.36 |
| node-41 | coordinator | 18.9 | 3.51 | 0.76 | 0.26 | 0.65 | 48.5 | 0.00 | - | 3.12 |
| node-42 | coordinator | 11.5 | 3.37 | 0.78 | 0.21 | 0.61 | 38.5 | 0.00 | - | 3.49 |
| node-43 | coordinator | 12.0 | 3.34 | 2.92 | 3.04 | 1.44 | 23.6 | 0.00 | - | 2.53 |
| node-44 | coordinator | 18.2 | 3.05 | 0.45 | 0.19 | 0.55 | 22.4 | 0.00 | - | 2.59 |
| node-45 | coordinator | 22.2 | 3.73 | 0.83 | 0.17 | 0.68 | 41.7 | 0.00 | - | 2.73 |
| node-46 | coordinator | 21.8 | 2.95 | 0.47 | 0.11 | 0.61 | 25.8 | 0.00 | - | 2.06 |
| node-47 | coordinator | 23.3 | 4.19 | 1.08 | 0.24 | 0.99 | 30.7 | 0.00 | - | 3.62 |
| node-48 | coordinator | 19.6 | 3.92 | 2.21 | 1.75 | 1.09 | 29.0 | 0.00 | - | 2.78 |
| node-49 | coordinator | 20.9 | 3.74 | 0.85 | 0.24 | 0.71 | 35.1 | 0.00 | - | 2.67 |
| node-50 | coordinator | 21.2 | 3.89 | 0.94 | 0.14 | 0.76 | 34.1 | 0.00 | - | 2.47 |
| node-51 | coordinator | 11.8 | 3.46 | 1.77 | 1.90 | 0.97 | 19.9 | 0.00 | - | 2.65 |
| node-52 | coordinator | 10.1 | 3.13 | 0.43 | 0.02 | 0.60 | 39.8 | 0.00 | - | 2.73 |
| node-53 | coordinator | 10.6 | 3.22 | 0.59 | 0.04 | 0.60 | 51.5 | 0.00 | - | 2.86 |
| node-54 | coordinator | 14.4 | 2.94 | 0.66 | 0.33 | 0.60 | 28.0 | 0.00 | - | 2.32 |
| node-55 | coordinator | 11.0 | 3.00 | 0.44 | 0.21 | 0.67 | 43.2 | 0.00 | - | 1.79 |
| node-56 | coordinator | 19.1 | 3.30 | 0.52 | 0.03 | 0.52 | 39.1 | 0.00 | - | 3.31 |
| node-57 | coordinator | 31.3 | 2.94 | 0.43 | 0.15 | 0.54 | 33.7 | 0.00 | - | 2.01 |
| node-58 | coordinator | 23.3 | 3.60 | 1.78 | 1.87 | 1.05 | 27.0 | 0.00 | - | 2.34 |
| node-59 | coordinator | 10.2 | 3.45 | 1.01 | 0.72 | 0.80 | 50.6 | 0.00 | - | 2.22 |
| driver-0 | driver | 23.4 | 1.32 | 0.66 | 0.35 | 0 | 56.4 | 0.00 | - | 0.00 |
| driver-1 | driver | 20.4 | 1.61 | 0.50 | 0.55 | 0 | 56.8 | 0.00 | - | 0.00 |
| driver-2 | driver | 19.2 | 1.22 | 0.45 | 1.37 | 0 | 56.8 | 0.00 | - | 0.00 |
| driver-3 | driver | 25.9 | 1.37 | 0.45 | 0.99 | 0 | 56.8 | 0.00 | - | 0.00 |
| driver-4 | driver | 20.3 | 1.64 | 0.51 | 0.63 | 0 | 57.0 | 0.00 | - | 0.00 |
| driver-5 | driver | 13.6 | 1.45 | 0.89 | 2.71 | 0 | 57.4 | 0.00 | - | 0.00 |
| driver-6 | driver | 18.3 | 1.42 | 0.56 | 1.23 | 0 | 56.1 | 0.00 | - | 0.00 |
| driver-7 | driver | 21.6 | 1.37 | 0.60 | 1.69 | 0 | 56.3 | 0.00 | - | 0.00 |
| driver-8 | driver | 22.2 | 1.20 | 0.37 | 0.95 | 0 | 57.0 | 0.00 | - | 0.00 |
| driver-9 | driver | 23.5 | 1.71 | 0.70 | 1.17 | 0 | 56.9 | 0.00 | - | 0.00 |
| driver-10 | driver | 22.0 | 1.36 | 0.42 | 0.76 | 0 | 56.1 | 0.00 | - | 0.00 |
| driver-11 | driver | 16.9 | 1.43 | 0.50 | 0.84 | 0 | 57.0 | 0.00 | - | 0.00 |
| driver-12 | driver | 25.4 | 1.95 | 0.61 | 0.26 | 0 | 57.9 | 0.00 | - | 0.00 |
| driver-13 | driver | 10.6 | 1.24 | 0.25 | 0.19 | 0 | 56.6 | 0.00 | - | 0.00 |
