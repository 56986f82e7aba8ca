### Result

    {"workload": "realtime", "variants": [], "scale": 1.0, "seed": 7505, "protocol": "grpc", "duration_seconds": 30.0, "truck_count": 5000002, "query_count": 150010, "connection_count": 30002, "offered_updates_per_second": 1000038.633, "updates_per_second": 905783.4, "load_held": false, "late_percent": 100.0, "end_to_end_p50_ms": 4673.535, "end_to_end_p99_ms": 15589.375, "end_to_end_max_ms": 34645.45, "ack_p50_ms": 4202.495, "ack_p99_ms": 15368.191, "ack_max_ms": 29753.343, "freshness_p50_ms": 278.271, "freshness_p99_ms": 3170.303, "freshness_max_ms": 17697.933, "move_p50_ms": 106.623, "move_p99_ms": 2981.887, "move_max_ms": 10838.015, "subscribe_p50_ms": 157.183, "subscribe_p99_ms": 3485.695, "subscribe_max_ms": 6082.559, "one_shot_p50_ms": 1072.127, "one_shot_p99_ms": 4722.687, "one_shot_max_ms": 8249.343, "hold_p50_ms": null, "hold_p99_ms": null, "hold_max_ms": null, "initial_subscribe_p50_ms": 158.463, "initial_subscribe_p99_ms": 1398.783, "initial_subscribe_max_ms": 2711.551, "driver_lag_p50_ms": 2334.719, "driver_lag_p99_ms": 14450.687, "driver_lag_max_ms": 15261.695, "warmup_end_to_end_max_ms": 35695.693, "server_cores": 190.707, "server_rss_mb": 195035.116, "egress_mb_per_second": 930.903, "shipped_per_update": 3.596, "filtered_share": 0.555, "refetch_count": 223, "zone_count": 75, "max_zone_candidates": 302888, "fleet_load_seconds": 18.521, "initial_subscribe_seconds": 22.106, "start_delay_seconds": 0.017, "drain_seconds": 10.273, "driver_cores": 28.16, "updates_failed": 0, "queries_failed": 0, "disconnects": 34686, "stale_answers": 1701760, "queries_reset": 8080, "holds_won": 0, "holds_lost": 0, "holds_failed": 0, "mean_answer_size": null, "cut_regressions": 0, "answers_skipped": 0, "answers_verified": 0, "answers_wrong": 0}

Processors: AMD EPYC.
A round trip takes 5.56 ms and a synchronized write 0.35 ms, so without computing 7 hops and one such write need 19.81 ms.

### The load, as the gateways saw it

| second | p50 ms | p99 ms | updates/s | redirects/s | refusals/s | shipped/s | filtered/s | elections/s | zones | partition cores | gateway cores | coordinator cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 441 | 2,265 | 242,955 | 14,631 | 18.1 | 1,270,563 | 1,609,066 | 0.40 | 132 | 30.3 | 44.7 | 77.9 |
| 10 | 449 | 1,187 | 350,483 | 4,267 | 1.80 | 1,924,577 | 2,460,341 | 0.10 | 134 | 31.8 | 38.3 | 89.7 |
| 20 | 851 | 2,337 | 492,417 | 3,404 | 85.5 | 2,682,452 | 3,440,917 | 0.60 | 136 | 46.1 | 38.0 | 107 |
| 30 | 463 | 2,153 | 512,106 | 318 | 0.20 | 2,525,132 | 3,208,651 | 0.10 | 123 | 33.1 | 37.0 | 104 |
| 40 | 630 | 1,471 | 500,934 | 29.1 | 3.60 | 2,581,494 | 3,278,256 | 0.00 | 132 | 40.7 | 36.3 | 102 |
| 50 | 371 | 1,260 | 518,351 | 23.1 | 0.00 | 2,693,557 | 3,419,724 | 0.00 | 132 | 33.4 | 34.0 | 103 |
| 60 | 486 | 996 | 734,603 | 37.9 | 0.10 | 3,926,783 | 5,030,771 | 0.10 | 130 | 39.0 | 34.4 | 134 |
| 70 | 762 | 1,660 | 726,817 | 39.2 | 47.3 | 4,302,718 | 5,456,463 | 0.20 | 136 | 49.1 | 37.1 | 137 |
| 80 | 1,197 | 3,862 | 884,966 | 27.8 | 619 | 4,130,740 | 5,188,173 | 0.40 | 102 | 43.8 | 41.3 | 133 |
| 90 | 991 | 4,173 | 947,719 | 29.5 | 618 | 3,849,095 | 4,851,675 | 0.10 | 98 | 51.8 | 42.9 | 119 |
| 100 | 1,130 | 4,559 | 844,812 | 28.2 | 1,264 | 3,081,440 | 3,875,859 | 0.00 | 79 | 43.8 | 38.2 | 99.0 |
| 110 | 1,084 | 4,502 | 931,909 | 33.7 | 698 | 2,922,410 | 3,562,637 | 0.10 | 78 | 47.1 | 36.2 | 96.0 |

### Phases under load, in ms: single updates, and the means of nodes, partitions or zones

| phase | mean | p50 | p99 | count | median | 90% | last | which |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 155 | 2.91 | 2,072 | 18 | 152 | 201 | 275 | node-35 |
| write | 713 | 618 | 2,222 | 18 | 708 | 811 | 855 | node-31 |
| proposal_wait | 28.6 | 23.4 | 73.2 | 15 | 28.8 | 33.8 | 44.1 | node-0 |
| commit | 97.7 | 55.0 | 624 | 15 | 95.3 | 187 | 272 | node-0 |
| propagation | 331 | 225 | 2,171 | 18 | 328 | 351 | 363 | node-32 |
| seal_wait | 12.0 | 0.82 | 163 | 147 | 5.14 | 23.6 | 416 | 47 on node-50 |
| seal | 14.0 | 7.23 | 126 | 147 | 11.8 | 27.8 | 118 | 41 on node-50 |
| cut_wait | 110 | 65.3 | 955 | 119 | 85.4 | 207 | 603 | 0:0.1300..0.2073,-0.1007..-0.0932 on node-42 |
| evaluation | 152 | 64.3 | 1,633 | 119 | 106 | 306 | 1,303 | 0:-0.0054..0.0452,-0.0691..0.0075 on node-59 |
| flush_wait | 45.1 | 13.8 | 223 | 18 | 43.4 | 67.0 | 68.8 | node-31 |
| end to end at gateways | 1,242 | 1,067 | 4,418 | 18 | 1,244 | 1,400 | 1,472 | node-31 |

### The slowest engines, and the median one

| phase | rank | engine | node | mean ms | work |
| --- | --- | --- | --- | --- | --- |
| seal | 1 of 147 | 41 | node-50 | 118 | truck_count 89,610 |
| seal | 2 of 147 | 51 | node-5 | 60.2 | truck_count 97,938 |
| seal | 3 of 147 | 30 | node-0 | 58.5 | truck_count 96,483 |
| seal | 4 of 147 | 23 | node-50 | 57.4 | truck_count 101,901 |
| seal | 74 of 147 | 19 | node-1 | 11.8 | truck_count 99,154 |
| evaluation | 1 of 119 | 0:-0.0054..0.0452,-0.0691..0.0075 | node-59 | 1,303 | query_count 2,273, candidate_count 200,148 |
| evaluation | 2 of 119 | 0:-0.1188..-0.1158,-0.0015..0.0341 | node-42 | 1,172 | query_count 2,743, candidate_count 155,931 |
| evaluation | 3 of 119 | 0:-0.0713..-0.0054,-0.0691..0.0075 | node-59 | 1,049 | query_count 2,243, candidate_count 238,758 |
| evaluation | 4 of 119 | 0:-0.1158..-0.0713,-0.0015..0.0341 | node-63 | 840 | query_count 1,160, candidate_count 190,000 |
| evaluation | 60 of 119 | 0:-0.1190..-0.0713,-0.0801..-0.0015 | node-58 | 106 | query_count 2,532, candidate_count 212,654 |

### Seconds until the preparation's steps had finished

| step | of | count | median | 90% | last | which |
| --- | --- | --- | --- | --- | --- | --- |
| loading | drivers | 14 | 16.9 | 18.9 | 19.1 | driver-3 |
| loading | nodes | 16 | 18.6 | 19.6 | 19.6 | node-6 |
| loading | partitions | 54 | 21.6 | 33.6 | 35.6 | 24 |
| opening | drivers | 14 | 12.4 | 16.7 | 22.6 | driver-2 |
| opening | gateways | 18 | 18.0 | 18.0 | 19.0 | node-12 |
| opening | zones | 66 | 19.0 | 21.0 | 26.0 | 0:0.0492..0.0995,0.0857..0.2886 |

Opening one query: p50 158.463 ms, p99 1398.783 ms, max 2711.551 ms

### Phases while loading, in ms: single updates, and the means of nodes, partitions or zones

| phase | mean | p50 | p99 | count | median | 90% | last | which |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 15.7 | 1.04 | 13.2 | 18 | 10.1 | 33.4 | 33.5 | node-31 |
| write | 636 | 614 | 1,433 | 18 | 636 | 695 | 711 | node-31 |
| proposal_wait | 31.4 | 27.7 | 85.1 | 17 | 28.4 | 53.1 | 53.1 | node-50 |
| commit | 51.2 | 30.7 | 357 | 17 | 49.6 | 324 | 342 | node-50 |
| seal_wait | 564 | 279 | 2,943 | 135 | 479 | 1,118 | 4,286 | 10 on node-50 |
| seal | 483 | 195 | 2,561 | 134 | 394 | 1,082 | 1,995 | 10 on node-50 |
| cut_wait | 260 | 35.2 | 2,812 | 132 | 241 | 409 | 723 | 0:-0.3101..-0.2494,0.0341..0.1189 on node-61 |
| evaluation | 36.2 | 0.78 | 762 | 132 | 23.0 | 61.3 | 458 | 0:0.0452..0.0954,-0.0691..0.0075 on node-37 |

### Percent of the machines' cores

| step | machines of | cores | computing | sending | disk | iowait | other processes | steal | idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| loading, until 90% | coordinator | 264 | 1.04 | 0.25 | 0.02 | 0.01 | 0.63 | 1.54 | 96.8 |
| loading, until 90% | driver | 112 | 12.8 | 1.74 | 0.00 | 0.05 | 1.37 | 9.12 | 75.3 |
| loading, until 90% | gateway | 144 | 11.5 | 5.63 | 0.02 | 0.01 | 3.79 | 11.5 | 68.5 |
| loading, until 90% | partition | 144 | 18.0 | 3.56 | 1.71 | 0.43 | 3.51 | 18.5 | 54.4 |
| opening, until 90% | coordinator | 264 | 18.3 | 3.27 | 0.02 | 0.01 | 9.20 | 18.1 | 51.2 |
| opening, until 90% | driver | 112 | 8.80 | 8.93 | 0.00 | 0.01 | 11.2 | 26.6 | 43.3 |
| opening, until 90% | gateway | 144 | 9.14 | 14.3 | 0.01 | 0.02 | 15.3 | 22.1 | 38.9 |
| opening, until 90% | partition | 144 | 7.77 | 2.49 | 0.10 | 0.02 | 11.3 | 17.8 | 61.2 |
| load | coordinator | 264 | 36.4 | 3.19 | 0.01 | 0.01 | 5.57 | 10.0 | 44.6 |
| load | driver | 112 | 13.5 | 11.6 | 0.00 | 0.00 | 16.8 | 9.72 | 47.2 |
| load | gateway | 144 | 7.32 | 19.8 | 0.01 | 0.01 | 14.2 | 16.6 | 41.0 |
| load | partition | 144 | 25.5 | 5.17 | 2.37 | 0.43 | 6.54 | 17.8 | 41.6 |

### Cores by thread

| role | threads | cores | in the kernel | waiting for a core | busiest thread |
| --- | --- | --- | --- | --- | --- |
| partition | engine-partitio | 24.1 | 1.07 | 8.68 | 0.23 |
| partition | raft | 9.04 | 0.54 | 0.97 | 0.65 |
| partition | peer-server | 5.91 | 2.62 | 15.1 | 0.04 |
| partition | feed-writer | 1.41 | 0.36 | 0.38 | 0.10 |
| partition | raft-snapshot | 1.23 | 0.45 | 0.27 | 0.09 |
| partition | GC Thread | 1.13 | 0.12 | 0.38 | 0.01 |
| partition | proposal-batche | 0.73 | 0.10 | 0.44 | 0.06 |
| partition | peer-coalescer | 0.73 | 0.39 | 0.83 | 0.06 |
| partition | raft-log | 0.67 | 0.60 | 0.35 | 0.04 |
| partition | C2 CompilerThre | 0.64 | 0.06 | 0.33 | 0.02 |
| partition | peer-consensus | 0.36 | 0.22 | 0.36 | 0.03 |
| partition | all | 47.5 | - | - | - |
| gateway | gateway | 24.0 | 5.77 | 5.73 | 0.43 |
| gateway | GC Thread | 3.63 | 0.46 | 1.18 | 0.04 |
| gateway | peer-requests | 3.63 | 2.09 | 8.30 | 0.07 |
| gateway | update-router | 2.55 | 0.24 | 1.13 | 0.19 |
| gateway | ForkJoinPool | 1.91 | 0.41 | 2.92 | 0.03 |
| gateway | C2 CompilerThre | 1.14 | 0.08 | 0.75 | 0.05 |
| gateway | G1 Conc | 0.63 | 0.03 | 0.12 | 0.03 |
| gateway | peer-updates | 0.56 | 0.30 | 1.05 | 0.04 |
| gateway | all | 39.1 | - | - | - |
| coordinator | engine-zone | 89.4 | 3.27 | 18.0 | 0.59 |
| coordinator | peer-server | 4.40 | 2.36 | 11.3 | 0.02 |
| coordinator | peer-bulk | 3.56 | 1.52 | 6.16 | 0.06 |
| coordinator | GC Thread | 1.96 | 0.36 | 0.48 | 0.02 |
| coordinator | engine-loading | 1.45 | 0.04 | 0.62 | 0.05 |
| coordinator | C2 CompilerThre | 1.11 | 0.08 | 0.50 | 0.04 |
| coordinator | all | 105 | - | - | - |
| driver | skyline-client | 13.0 | 3.93 | 5.66 | 0.28 |
| driver | ForkJoinPool | 7.16 | 0.92 | 5.13 | 0.09 |
| driver | skyline-update | 3.01 | 0.53 | 1.56 | 0.25 |
| driver | GC Thread | 2.04 | 0.34 | 0.81 | 0.03 |
| driver | bench-updates | 1.88 | 0.10 | 0.70 | 0.16 |
| driver | C2 CompilerThre | 0.45 | 0.02 | 0.15 | 0.04 |
| driver | bench-moves | 0.32 | 0.15 | 0.42 | 0.03 |
| driver | all | 28.2 | - | - | - |

### Processes

| process | role | fixed loop ms | cores | waiting for a core | steal | GC pauses % | machine's MB/s sent | log MB/s | sync ms | RSS GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| node-0 | partition | 24.6 | 3.07 | 3.92 | 2.97 | 3.86 | 35.6 | 12.4 | 6.44 | 2.80 |
| node-1 | partition | 14.6 | 2.92 | 1.72 | 1.10 | 2.51 | 62.7 | 12.7 | 2.00 | 2.64 |
| node-2 | partition | 25.7 | 2.99 | 2.04 | 1.64 | 1.54 | 54.8 | 13.4 | 2.68 | 2.54 |
| node-3 | partition | 28.0 | 2.95 | 1.88 | 1.27 | 1.23 | 59.8 | 13.1 | 2.46 | 2.64 |
| node-4 | partition | 28.6 | 2.64 | 0.99 | 0.42 | 1.29 | 49.0 | 13.5 | 1.46 | 2.60 |
| node-5 | partition | 29.7 | 2.04 | 1.22 | 2.25 | 2.68 | 13.2 | 12.6 | 3.34 | 4.03 |
| node-6 | partition | 14.6 | 3.12 | 2.80 | 1.72 | 1.85 | 74.3 | 13.3 | 3.28 | 2.77 |
| node-7 | partition | 13.7 | 2.66 | 1.46 | 1.18 | 1.05 | 57.8 | 12.3 | 2.11 | 2.50 |
| node-8 | gateway | 27.5 | 2.67 | 1.60 | 0.73 | 5.29 | 83.6 | 0.00 | - | 3.09 |
| node-9 | gateway | 24.4 | 1.86 | 0.79 | 0.89 | 2.57 | 67.0 | 0.00 | - | 2.17 |
| node-10 | gateway | 25.8 | 1.73 | 2.40 | 4.29 | 2.05 | 43.1 | 0.00 | - | 2.03 |
| node-11 | gateway | 24.2 | 2.26 | 0.70 | 0.24 | 4.17 | 72.7 | 0.00 | - | 3.06 |
| node-12 | gateway | 27.3 | 2.22 | 0.98 | 0.71 | 5.55 | 73.0 | 0.00 | - | 3.09 |
| node-13 | gateway | 15.1 | 2.11 | 0.65 | 0.08 | 4.81 | 77.7 | 0.00 | - | 3.34 |
| node-14 | coordinator | 24.0 | 4.76 | 1.83 | 0.53 | 1.76 | 44.1 | 0.00 | - | 3.15 |
| node-15 | coordinator | 26.5 | 3.76 | 0.84 | 0.01 | 1.11 | 31.1 | 0.00 | - | 2.72 |
| node-16 | coordinator | 14.4 | 1.99 | 0.96 | 1.58 | 0.60 | 20.9 | 0.00 | - | 3.32 |
| node-17 | coordinator | 24.5 | 4.27 | 1.34 | 0.04 | 2.16 | 38.4 | 0.00 | - | 3.26 |
| node-18 | coordinator | 16.5 | 3.26 | 0.69 | 0.03 | 0.79 | 26.0 | 0.00 | - | 2.60 |
| node-19 | coordinator | 28.8 | 2.90 | 1.62 | 1.62 | 2.03 | 17.2 | 0.00 | - | 2.56 |
| node-20 | coordinator | 16.3 | 2.76 | 0.54 | 0.11 | 1.52 | 23.1 | 0.00 | - | 2.59 |
| node-21 | coordinator | 22.6 | 2.27 | 0.80 | 0.94 | 0.62 | 18.2 | 0.00 | - | 3.95 |
| node-22 | coordinator | 29.5 | 3.03 | 1.05 | 0.79 | 0.76 | 20.1 | 0.00 | - | 2.04 |
| node-23 | coordinator | 29.4 | 3.70 | 1.17 | 0.13 | 1.36 | 25.2 | 0.00 | - | 3.09 |
| node-24 | coordinator | 21.9 | 3.03 | 1.84 | 1.75 | 1.40 | 15.9 | 0.00 | - | 2.32 |
| node-25 | partition | 30.4 | 1.33 | 1.70 | 4.59 | 2.20 | 10.6 | 10.1 | 20.3 | 3.19 |
| node-26 | partition | 26.4 | 2.47 | 0.62 | 0.09 | 1.01 | 58.1 | 12.6 | 1.10 | 2.52 |
| node-27 | partition | 32.4 | 2.97 | 1.71 | 0.86 | 1.57 | 54.1 | 13.5 | 2.24 | 2.64 |
| node-28 | partition | 14.8 | 2.51 | 1.28 | 1.08 | 1.03 | 40.2 | 12.9 | 2.06 | 2.66 |
| node-29 | partition | 33.0 | 3.47 | 2.44 | 1.02 | 2.12 | 53.9 | 12.6 | 2.82 | 2.64 |
| node-30 | gateway | 31.8 | 2.43 | 1.21 | 0.64 | 4.63 | 73.7 | 0.00 | - | 3.38 |
| node-31 | gateway | 24.9 | 2.16 | 2.75 | 3.96 | 4.05 | 50.9 | 0.00 | - | 3.20 |
| node-32 | gateway | 27.1 | 2.60 | 2.17 | 1.97 | 5.54 | 72.7 | 0.00 | - | 2.94 |
| node-33 | gateway | 23.2 | 2.30 | 0.87 | 0.32 | 4.77 | 76.6 | 0.00 | - | 3.20 |
| node-34 | gateway | 22.7 | 1.86 | 0.69 | 0.44 | 2.08 | 68.9 | 0.00 | - | 2.08 |
| node-35 | gateway | 25.8 | 1.28 | 1.52 | 4.17 | 2.05 | 29.7 | 0.00 | - | 2.10 |
| node-36 | coordinator | 24.8 | 1.29 | 0.21 | 0.29 | 0.35 | 12.3 | 0.00 | - | 3.99 |
| node-37 | coordinator | 22.9 | 2.34 | 0.98 | 1.55 | 0.66 | 19.4 | 0.00 | - | 2.15 |
| node-38 | coordinator | 15.8 | 3.27 | 1.22 | 0.59 | 0.80 | 29.0 | 0.00 | - | 3.34 |
| node-39 | coordinator | 26.7 | 3.87 | 1.26 | 0.13 | 1.11 | 46.3 | 0.00 | - | 1.66 |
| node-40 | coordinator | 24.6 | 1.26 | 0.63 | 0.99 | 0.73 | 8.54 | 0.00 | - | 1.82 |
| node-41 | coordinator | 28.1 | 2.59 | 0.85 | 0.85 | 0.76 | 19.1 | 0.00 | - | 3.29 |
| node-42 | coordinator | 23.3 | 2.02 | 2.24 | 3.29 | 2.40 | 10.5 | 0.00 | - | 2.25 |
| node-43 | coordinator | 25.4 | 3.95 | 1.38 | 0.35 | 1.01 | 41.9 | 0.00 | - | 3.00 |
| node-44 | coordinator | 18.2 | 1.61 | 0.46 | 1.29 | 0.36 | 16.4 | 0.00 | - | 2.65 |
| node-45 | coordinator | 24.3 | 4.01 | 1.25 | 0.09 | 1.33 | 43.6 | 0.00 | - | 2.94 |
| node-46 | coordinator | 22.5 | 5.06 | 1.80 | 0.12 | 2.37 | 59.7 | 0.00 | - | 3.26 |
| node-47 | partition | 16.0 | 2.64 | 1.14 | 0.34 | 0.97 | 62.9 | 12.9 | 1.28 | 2.76 |
| node-48 | partition | 13.9 | 2.53 | 1.22 | 0.76 | 1.27 | 65.4 | 12.3 | 1.70 | 2.64 |
| node-49 | partition | 24.7 | 2.67 | 1.20 | 0.80 | 1.43 | 59.0 | 12.9 | 1.77 | 2.57 |
| node-50 | partition | 33.0 | 2.49 | 2.31 | 3.44 | 2.02 | 14.4 | 13.5 | 8.61 | 3.01 |
| node-51 | partition | 24.8 | 2.08 | 0.48 | 0.09 | 0.75 | 52.4 | 12.3 | 0.95 | 2.41 |
| node-52 | gateway | 16.4 | 2.36 | 1.27 | 1.10 | 4.40 | 76.2 | 0.00 | - | 3.01 |
| node-53 | gateway | 26.1 | 2.53 | 2.22 | 2.20 | 3.81 | 60.1 | 0.00 | - | 2.26 |
| node-54 | gateway | 20.4 | 2.29 | 0.91 | 0.28 | 4.78 | 75.9 | 0.00 | - | 3.12 |
| node-55 | gateway | 19.9 | 2.14 | 0.94 | 0.77 | 3.33 | 73.5 | 0.00 | - | 3.03 |
| node-56 | gateway | 24.7 | 2.12 | 1.03 | 0.87 | 4.09 | 77.6 | 0.00 | - | 3.10 |
| node-57 | gateway | 13.2 | 2.16 | 0.68 | 0.21 | 3.54 | 69.5 | 0.00 | - | 3.05 |
| node-58 | coordinator | 23.9 | 4.12 | 1.36 | 0.28 | 0.99 | 46.3 | 0.00 | - | 2.36 |
| node-59 | coordinator | 12.9 | 2.74 | 1.27 | 1.11 | 2.24 | 22.3 | 0.00 | - | 4.18 |
| node-60 | coordinator | 21.5 | 5.07 | 1.76 | 0.22 | 1.33 | 55.2 | 0.00 | - | 3.03 |
| node-61 | coordinator | 30.3 | 3.91 | 1.16 | 0.08 | 1.33 | 35.1 | 0.00 | - | 2.21 |
| node-62 | coordinator | 14.6 | 4.73 | 1.30 | 0.03 | 1.45 | 55.5 | 0.00 | - | 3.52 |
| node-63 | coordinator | 15.3 | 1.35 | 1.16 | 1.98 | 3.48 | 9.33 | 0.00 | - | 2.89 |
| node-64 | coordinator | 23.2 | 2.24 | 1.18 | 2.30 | 1.66 | 19.0 | 0.00 | - | 2.25 |
| node-65 | coordinator | 27.3 | 3.39 | 1.23 | 0.62 | 1.05 | 34.5 | 0.00 | - | 2.10 |
| node-66 | coordinator | 19.1 | 4.15 | 1.47 | 0.12 | 3.38 | 45.3 | 0.00 | - | 3.66 |
| node-67 | coordinator | 23.1 | 3.66 | 1.77 | 1.07 | 4.08 | 36.4 | 0.00 | - | 4.01 |
| node-68 | coordinator | 26.8 | 2.23 | 1.11 | 1.54 | 1.97 | 15.5 | 0.00 | - | 2.03 |
| driver-0 | driver | 22.8 | 1.94 | 0.81 | 0.39 | 0 | 73.3 | 0.00 | - | 0.00 |
| driver-1 | driver | 26.9 | 2.22 | 1.10 | 0.40 | 0 | 73.8 | 0.00 | - | 0.00 |
| driver-2 | driver | 32.9 | 1.92 | 1.27 | 1.63 | 0 | 72.9 | 0.00 | - | 0.00 |
| driver-3 | driver | 25.3 | 2.21 | 1.29 | 1.04 | 0 | 73.9 | 0.00 | - | 0.00 |
| driver-4 | driver | 34.7 | 2.43 | 1.63 | 0.81 | 0 | 72.4 | 0.00 | - | 0.00 |
| driver-5 | driver | 29.4 | 1.81 | 0.79 | 0.68 | 0 | 73.4 | 0.00 | - | 0.00 |
| driver-6 | driver | 17.4 | 1.78 | 0.56 | 0.10 | 0 | 73.5 | 0.00 | - | 0.00 |
| driver-7 | driver | 26.4 | 1.98 | 0.74 | 0.12 | 0 | 74.5 | 0.00 | - | 0.00 |
| driver-8 | driver | 26.0 | 1.91 | 0.98 | 1.16 | 0 | 74.4 | 0.00 | - | 0.00 |
| driver-9 | driver | 15.7 | 2.10 | 1.52 | 1.49 | 0 | 73.8 | 0.00 | - | 0.00 |
| driver-10 | driver | 17.5 | 1.89 | 0.56 | 0.04 | 0 | 74.3 | 0.00 | - | 0.00 |
| driver-11 | driver | 23.3 | 1.94 | 0.73 | 0.20 | 0 | 73.8 | 0.00 | - | 0.00 |
| driver-12 | driver | 30.5 | 2.21 | 2.31 | 2.47 | 0 | 72.9 | 0.00 | - | 0.00 |
| driver-13 | driver | 24.2 | 1.85 | 0.74 | 0.37 | 0 | 74.0 | 0.00 | - | 0.00 |
