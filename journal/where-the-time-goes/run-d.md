# The generated report of run D

See [the summary](../where-the-time-goes.md). This run had no verified answers.

### Result

    {"workload": "realtime", "variants": [], "scale": 1.0, "seed": 4201, "protocol": "grpc", "duration_seconds": 30.0, "truck_count": 5000002, "query_count": 150010, "connection_count": 30002, "offered_updates_per_second": 1000102.733, "updates_per_second": 835708.4, "load_held": false, "late_percent": 100.0, "end_to_end_p50_ms": 3776.511, "end_to_end_p99_ms": 18366.463, "end_to_end_max_ms": 21919.489, "ack_p50_ms": 3540.991, "ack_p99_ms": 18448.383, "ack_max_ms": 20234.239, "freshness_p50_ms": 0.0, "freshness_p99_ms": 3235.839, "freshness_max_ms": 15702.484, "move_p50_ms": 79.871, "move_p99_ms": 3033.087, "move_max_ms": 17137.663, "subscribe_p50_ms": 95.999, "subscribe_p99_ms": 4114.431, "subscribe_max_ms": 6123.519, "one_shot_p50_ms": 699.391, "one_shot_p99_ms": 6549.503, "one_shot_max_ms": 10625.023, "initial_subscribe_p50_ms": 70.143, "initial_subscribe_p99_ms": 6627.327, "initial_subscribe_max_ms": 10002.431, "driver_lag_p50_ms": 1821.695, "driver_lag_p99_ms": 16924.671, "driver_lag_max_ms": 17907.711, "warmup_end_to_end_max_ms": 18075.748, "server_cores": 157.361, "server_rss_mb": 147867.161, "egress_mb_per_second": 2032.349, "shipped_per_update": 3.236, "filtered_share": 0.65, "refetch_count": 46, "zone_count": 76, "max_zone_candidates": 447617, "fleet_load_seconds": 22.732, "initial_subscribe_seconds": 20.231, "start_delay_seconds": 0.0, "drain_seconds": 10.112, "driver_cores": 28.913, "updates_failed": 0, "queries_failed": 0, "disconnects": 25880, "stale_answers": 707083, "queries_reset": 36, "mean_answer_size": null, "cut_regressions": 0, "answers_skipped": 0, "answers_verified": 0, "answers_wrong": 0}

Processors: AMD EPYC.
A round trip takes 2.02 ms and a synchronized write 0.31 ms, so without computing 7 hops and one such write need 7.40 ms.

### The load, as the gateways saw it

| second | p50 ms | p99 ms | updates/s | redirects/s | refusals/s | shipped/s | filtered/s | elections/s | zones | gateway cores | partition cores | coordinator cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 332 | 1,248 | 246,107 | 7,044 | 0 | 792,269 | 1,443,373 | 0.00 | 67 | 35.5 | 24.6 | 46.1 |
| 10 | 281 | 1,082 | 253,024 | 7,069 | 0 | 809,438 | 1,469,445 | 0.00 | 67 | 35.3 | 23.0 | 41.9 |
| 20 | 356 | 911 | 463,799 | 13,029 | 0 | 1,546,282 | 2,822,324 | 0.00 | 67 | 32.3 | 31.0 | 57.6 |
| 30 | 374 | 984 | 503,014 | 12,851 | 0 | 1,572,589 | 2,870,576 | 0.00 | 67 | 31.2 | 31.2 | 57.3 |
| 40 | 377 | 1,352 | 703,007 | 18,618 | 0 | 2,267,242 | 4,155,292 | 0.00 | 67 | 34.4 | 39.4 | 74.9 |
| 50 | 386 | 3,123 | 815,864 | 19,917 | 0 | 2,611,506 | 4,800,815 | 0.00 | 67 | 32.0 | 44.2 | 81.0 |
| 60 | 600 | 5,113 | 947,715 | 23,754 | 0 | 3,116,128 | 5,749,211 | 0.00 | 67 | 35.4 | 48.9 | 90.3 |
| 70 | 668 | 8,029 | 910,138 | 21,030 | 0 | 2,912,653 | 5,386,908 | 0.00 | 67 | 35.9 | 44.9 | 87.8 |
| 80 | 608 | 5,898 | 881,275 | 19,443 | 0 | 2,866,641 | 5,313,418 | 0.00 | 67 | 35.2 | 45.5 | 87.6 |
| 90 | 513 | 3,241 | 839,037 | 18,010 | 0 | 2,751,861 | 5,107,173 | 0.00 | 67 | 32.7 | 44.3 | 83.6 |
| 100 | 495 | 1,396 | 780,740 | 15,656 | 0 | 2,458,232 | 4,571,304 | 0.00 | 67 | 29.4 | 40.4 | 74.6 |

### Phases under load, in ms: single updates, and the means of nodes, partitions or zones

| phase | mean | p50 | p99 | count | median | 90% | last | which |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.70 | 0.68 | 3.70 | 18 | 0.67 | 1.00 | 1.09 | node-4 |
| write | 501 | 469 | 1,200 | 18 | 486 | 569 | 680 | node-2 |
| proposal_wait | 27.1 | 27.0 | 49.8 | 13 | 27.2 | 28.5 | 28.6 | node-20 |
| commit | 53.8 | 35.8 | 299 | 13 | 39.4 | 90.6 | 155 | node-20 |
| propagation | 225 | 0.92 | 4,022 | 18 | 220 | 262 | 383 | node-2 |
| seal_wait | 25.5 | 21.5 | 92.1 | 143 | 25.2 | 31.0 | 47.6 | 6 on node-20 |
| seal | 20.7 | 14.8 | 115 | 143 | 18.3 | 35.0 | 60.5 | 35 on node-20 |
| cut_wait | 112 | 57.0 | 1,403 | 67 | 53.4 | 308 | 600 | 0:0.3046..0.3089,0.1230..0.2700 on node-46 |
| evaluation | 202 | 65.2 | 2,501 | 67 | 73.3 | 687 | 1,134 | 0:0.3046..0.3089,0.1230..0.2700 on node-46 |
| flush_wait | 17.8 | 0.77 | 122 | 18 | 17.5 | 18.5 | 25.9 | node-2 |
| end to end at gateways | 746 | 539 | 4,551 | 18 | 729 | 775 | 1,087 | node-2 |

### The slowest engines, and the median one

| phase | rank | engine | node | mean ms | work |
| --- | --- | --- | --- | --- | --- |
| seal | 1 of 143 | 35 | node-20 | 60.5 | truck_count 42,801 |
| seal | 2 of 143 | 15 | node-20 | 55.8 | truck_count 42,320 |
| seal | 3 of 143 | 54 | node-20 | 55.3 | truck_count 42,177 |
| seal | 4 of 143 | 75 | node-20 | 54.6 | truck_count 30,694 |
| seal | 72 of 143 | 131 | node-24 | 18.3 | truck_count 37,879 |
| evaluation | 1 of 67 | 0:0.3046..0.3089,0.1230..0.2700 | node-46 | 1,134 | query_count 2,962, candidate_count 255,398 |
| evaluation | 2 of 67 | 0:-0.0158..0.1039,-0.1129..-0.0692 | node-47 | 1,111 | query_count 1,987, candidate_count 301,082 |
| evaluation | 3 of 67 | 0:0.2182..0.5200,-0.2700..-0.0490 | node-50 | 909 | query_count 1,963, candidate_count 420,146 |
| evaluation | 4 of 67 | 0:0.2966..0.3040,0.1183..0.1230 | node-33 | 850 | query_count 2,946, candidate_count 197,450 |
| evaluation | 34 of 67 | 0:0.1422..0.1791,-0.1183..-0.1153 | node-45 | 73.3 | query_count 2,746, candidate_count 153,136 |

### Seconds until the preparation's steps had finished

| step | of | count | median | 90% | last | which |
| --- | --- | --- | --- | --- | --- | --- |
| loading | drivers | 14 | 22.7 | 23.2 | 23.2 | driver-10 |
| loading | nodes | 13 | 23.3 | 23.3 | 23.3 | node-30 |
| loading | partitions | 143 | 53.3 | 81.3 | 85.3 | 133 |
| opening | drivers | 14 | 16.5 | 17.2 | 20.3 | driver-1 |
| opening | gateways | 18 | 19.1 | 19.1 | 19.1 | node-3 |
| opening | zones | 67 | 19.1 | 20.1 | 20.1 | 0:-0.0158..0.0501,-0.0692..0.0327 |

Opening one query: p50 70.143 ms, p99 6627.327 ms, max 10002.431 ms

### Phases while loading, in ms: single updates, and the means of nodes, partitions or zones

| phase | mean | p50 | p99 | count | median | 90% | last | which |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 13.6 | 0.70 | 5.69 | 18 | 10.9 | 27.7 | 42.2 | node-8 |
| write | 576 | 539 | 1,401 | 18 | 563 | 613 | 671 | node-3 |
| proposal_wait | 25.6 | 25.1 | 63.0 | 13 | 25.6 | 26.4 | 27.7 | node-20 |
| commit | 34.9 | 18.4 | 286 | 13 | 23.7 | 75.9 | 125 | node-20 |
| seal_wait | 21.0 | 17.6 | 56.6 | 148 | 20.6 | 25.8 | 35.2 | 2 on node-26 |
| seal | 0.23 | 0.51 | 1.74 | 148 | 0.10 | 0.38 | 2.63 | 6 on node-20 |
| cut_wait | 61.6 | 36.6 | 335 | 67 | 53.8 | 93.0 | 139 | 0:0.0233..0.1422,-0.2700..-0.1129 on node-38 |
| evaluation | 54.4 | 1.95 | 379 | 67 | 47.1 | 97.6 | 127 | 0:0.2182..0.5200,-0.2700..-0.0490 on node-50 |

### Percent of the machines' cores

| step | machines of | cores | computing | sending | disk | iowait | other processes | steal | idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| loading, until 90% | coordinator | 160 | 0.99 | 0.25 | 0.02 | 0.01 | 0.46 | 0.49 | 98.1 |
| loading, until 90% | driver | 112 | 6.23 | 1.00 | 0.00 | 0.01 | 1.20 | 3.36 | 88.8 |
| loading, until 90% | gateway | 144 | 9.84 | 3.88 | 0.02 | 0.01 | 3.03 | 7.26 | 76.9 |
| loading, until 90% | partition | 104 | 19.2 | 3.53 | 1.54 | 0.56 | 4.80 | 16.9 | 54.2 |
| opening, until 90% | coordinator | 160 | 32.9 | 4.07 | 0.01 | 0.00 | 5.24 | 4.19 | 53.6 |
| opening, until 90% | driver | 112 | 8.36 | 6.22 | 0.00 | 0.00 | 10.1 | 9.34 | 65.1 |
| opening, until 90% | gateway | 144 | 9.75 | 10.4 | 0.01 | 0.00 | 9.24 | 13.9 | 56.5 |
| opening, until 90% | partition | 104 | 15.2 | 2.65 | 0.13 | 0.04 | 3.74 | 9.36 | 69.7 |
| load | coordinator | 160 | 47.2 | 3.98 | 0.01 | 0.00 | 7.24 | 4.91 | 35.7 |
| load | driver | 112 | 13.3 | 12.5 | 0.00 | 0.00 | 18.4 | 11.8 | 42.3 |
| load | gateway | 144 | 6.31 | 16.2 | 0.01 | 0.00 | 16.4 | 12.6 | 47.2 |
| load | partition | 104 | 33.2 | 5.82 | 2.77 | 0.55 | 7.85 | 8.79 | 40.4 |

### Cores by thread

| role | threads | cores | in the kernel | waiting for a core | busiest thread |
| --- | --- | --- | --- | --- | --- |
| gateway | gateway | 18.8 | 5.62 | 4.44 | 0.40 |
| gateway | update-router | 3.78 | 0.44 | 1.11 | 0.27 |
| gateway | peer-requests | 3.22 | 1.95 | 6.39 | 0.08 |
| gateway | GC Thread | 2.42 | 0.17 | 1.04 | 0.03 |
| gateway | peer-updates | 1.20 | 0.65 | 1.15 | 0.09 |
| gateway | ForkJoinPool | 1.01 | 0.25 | 1.20 | 0.01 |
| gateway | C2 CompilerThre | 0.78 | 0.05 | 0.30 | 0.04 |
| gateway | G1 Conc | 0.42 | 0.01 | 0.08 | 0.02 |
| gateway | all | 32.4 | - | - | - |
| partition | engine-partitio | 24.7 | 1.18 | 12.6 | 0.30 |
| partition | raft | 6.76 | 0.55 | 1.06 | 0.62 |
| partition | peer-server | 4.93 | 2.22 | 16.5 | 0.04 |
| partition | GC Thread | 1.22 | 0.09 | 0.38 | 0.02 |
| partition | raft-snapshot | 1.16 | 0.59 | 0.44 | 0.11 |
| partition | feed-writer | 0.85 | 0.44 | 0.32 | 0.08 |
| partition | raft-log | 0.83 | 0.76 | 0.52 | 0.07 |
| partition | peer-coalescer | 0.59 | 0.32 | 1.15 | 0.05 |
| partition | proposal-batche | 0.50 | 0.03 | 0.34 | 0.05 |
| partition | peer-consensus | 0.35 | 0.22 | 0.46 | 0.03 |
| partition | C2 CompilerThre | 0.32 | 0.04 | 0.20 | 0.02 |
| partition | ForkJoinPool | 0.27 | 0.06 | 0.60 | 0.01 |
| partition | all | 43.4 | - | - | - |
| coordinator | engine-zone | 71.6 | 3.20 | 17.6 | 0.64 |
| coordinator | peer-server | 3.93 | 2.02 | 10.3 | 0.04 |
| coordinator | peer-bulk | 2.18 | 0.96 | 4.90 | 0.05 |
| coordinator | GC Thread | 1.50 | 0.20 | 0.47 | 0.02 |
| coordinator | C2 CompilerThre | 0.98 | 0.08 | 0.31 | 0.06 |
| coordinator | G1 Conc | 0.44 | 0.02 | 0.10 | 0.03 |
| coordinator | all | 81.9 | - | - | - |
| driver | skyline-client | 14.0 | 3.80 | 5.02 | 0.30 |
| driver | GC Thread | 8.39 | 3.36 | 3.81 | 0.10 |
| driver | ForkJoinPool | 3.14 | 0.39 | 2.40 | 0.04 |
| driver | bench-updates | 1.35 | 0.08 | 0.50 | 0.12 |
| driver | skyline-update | 1.13 | 0.08 | 0.45 | 0.09 |
| driver | bench-moves | 0.33 | 0.16 | 0.40 | 0.03 |
| driver | all | 28.9 | - | - | - |

### Processes

| process | role | fixed loop ms | cores | waiting for a core | steal | GC pauses % | machine's MB/s sent | log MB/s | sync ms | RSS GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| node-0 | gateway | 21.1 | 2.00 | 0.80 | 0.49 | 2.96 | 142 | 0.00 | - | 1.97 |
| node-1 | gateway | 15.9 | 1.96 | 0.98 | 0.79 | 2.99 | 149 | 0.00 | - | 1.99 |
| node-2 | gateway | 14.5 | 2.24 | 2.81 | 2.99 | 4.54 | 147 | 0.00 | - | 1.55 |
| node-3 | gateway | 11.7 | 1.91 | 1.36 | 1.54 | 3.38 | 138 | 0.00 | - | 1.51 |
| node-4 | gateway | 13.7 | 2.45 | 1.20 | 0.60 | 3.91 | 146 | 0.00 | - | 2.96 |
| node-5 | gateway | 19.1 | 1.05 | 0.22 | 0.83 | 1.18 | 38.8 | 0.00 | - | 1.44 |
| node-6 | gateway | 22.6 | 1.79 | 0.62 | 0.25 | 2.65 | 147 | 0.00 | - | 1.47 |
| node-7 | gateway | 20.4 | 1.16 | 0.43 | 2.11 | 2.10 | 19.1 | 0.00 | - | 1.38 |
| node-8 | gateway | 16.4 | 0.84 | 0.05 | 0.30 | 1.22 | 10.6 | 0.00 | - | 1.46 |
| node-9 | gateway | 21.8 | 2.07 | 1.00 | 0.75 | 3.18 | 156 | 0.00 | - | 1.50 |
| node-10 | gateway | 20.0 | 1.79 | 0.95 | 0.90 | 2.80 | 145 | 0.00 | - | 1.49 |
| node-11 | gateway | 18.5 | 1.94 | 1.59 | 1.96 | 3.90 | 142 | 0.00 | - | 1.84 |
| node-12 | gateway | 12.4 | 1.75 | 0.59 | 0.23 | 2.45 | 151 | 0.00 | - | 1.45 |
| node-13 | gateway | 21.4 | 1.97 | 1.22 | 1.09 | 3.26 | 140 | 0.00 | - | 1.51 |
| node-14 | gateway | 19.3 | 1.88 | 0.78 | 0.47 | 2.99 | 140 | 0.00 | - | 1.48 |
| node-15 | gateway | 17.5 | 1.95 | 0.92 | 0.91 | 2.94 | 141 | 0.00 | - | 2.26 |
| node-16 | gateway | 21.7 | 1.88 | 0.67 | 0.77 | 2.87 | 145 | 0.00 | - | 1.45 |
| node-17 | gateway | 12.0 | 1.81 | 0.96 | 1.18 | 2.38 | 148 | 0.00 | - | 1.46 |
| node-18 | partition | 18.9 | 3.59 | 3.68 | 0.95 | 2.92 | 63.6 | 26.9 | 2.50 | 2.22 |
| node-19 | partition | 20.7 | 3.42 | 3.13 | 1.07 | 2.21 | 54.3 | 26.5 | 2.62 | 2.31 |
| node-20 | partition | 20.3 | 4.07 | 5.03 | 1.66 | 3.97 | 60.2 | 26.3 | 4.78 | 2.30 |
| node-21 | partition | 18.4 | 3.20 | 2.26 | 0.27 | 1.69 | 63.6 | 26.6 | 1.54 | 2.27 |
| node-22 | partition | 20.7 | 3.30 | 2.17 | 0.14 | 1.76 | 57.6 | 26.2 | 1.51 | 2.25 |
| node-23 | partition | 21.3 | 3.75 | 2.90 | 0.46 | 1.97 | 55.2 | 25.8 | 2.51 | 2.21 |
| node-24 | partition | 11.5 | 3.26 | 2.22 | 0.34 | 1.66 | 64.8 | 26.3 | 1.72 | 2.43 |
| node-25 | partition | 12.2 | 3.54 | 4.61 | 1.79 | 3.26 | 61.5 | 26.2 | 3.72 | 3.09 |
| node-26 | partition | 20.1 | 3.48 | 2.99 | 0.71 | 2.22 | 60.0 | 27.0 | 2.06 | 2.29 |
| node-27 | partition | 11.4 | 2.98 | 1.49 | 0.08 | 1.54 | 59.8 | 25.9 | 1.28 | 2.26 |
| node-28 | partition | 19.6 | 3.10 | 3.10 | 1.41 | 1.97 | 51.1 | 24.9 | 2.59 | 1.96 |
| node-29 | partition | 11.8 | 2.69 | 1.26 | 0.05 | 1.24 | 55.2 | 24.9 | 1.14 | 2.23 |
| node-30 | partition | 20.1 | 3.05 | 1.66 | 0.22 | 1.55 | 59.7 | 26.7 | 1.43 | 2.24 |
| node-31 | coordinator | 19.4 | 3.83 | 1.58 | 0.51 | 1.02 | 121 | 0.00 | - | 3.30 |
| node-32 | coordinator | 24.5 | 4.12 | 1.32 | 0.27 | 1.07 | 125 | 0.00 | - | 3.37 |
| node-33 | coordinator | 22.0 | 5.71 | 2.66 | 0.19 | 3.33 | 152 | 0.00 | - | 4.01 |
| node-34 | coordinator | 20.7 | 4.15 | 1.29 | 0.10 | 0.99 | 115 | 0.00 | - | 3.38 |
| node-35 | coordinator | 22.7 | 3.49 | 1.07 | 0.28 | 0.81 | 110 | 0.00 | - | 3.20 |
| node-36 | coordinator | 21.6 | 3.94 | 1.71 | 0.43 | 1.09 | 113 | 0.00 | - | 3.58 |
| node-37 | coordinator | 14.2 | 4.67 | 2.19 | 0.23 | 3.52 | 150 | 0.00 | - | 3.91 |
| node-38 | coordinator | 18.1 | 4.45 | 1.88 | 0.08 | 2.31 | 141 | 0.00 | - | 4.42 |
| node-39 | coordinator | 14.6 | 4.22 | 1.77 | 0.16 | 1.08 | 145 | 0.00 | - | 3.45 |
| node-40 | coordinator | 22.5 | 5.01 | 2.59 | 0.19 | 1.32 | 162 | 0.00 | - | 4.01 |
| node-41 | coordinator | 11.0 | 4.18 | 1.80 | 0.22 | 0.98 | 137 | 0.00 | - | 3.12 |
| node-42 | coordinator | 19.4 | 5.10 | 2.58 | 0.05 | 2.47 | 169 | 0.00 | - | 4.66 |
| node-43 | coordinator | 19.4 | 3.80 | 1.44 | 0.25 | 0.99 | 99.2 | 0.00 | - | 3.82 |
| node-44 | coordinator | 15.9 | 3.69 | 1.66 | 0.50 | 1.30 | 122 | 0.00 | - | 4.10 |
| node-45 | coordinator | 20.3 | 3.52 | 1.43 | 0.54 | 1.15 | 116 | 0.00 | - | 3.14 |
| node-46 | coordinator | 18.9 | 3.58 | 1.71 | 0.85 | 2.76 | 113 | 0.00 | - | 3.36 |
| node-47 | coordinator | 18.0 | 3.70 | 3.43 | 2.36 | 5.52 | 104 | 0.00 | - | 4.50 |
| node-48 | coordinator | 23.2 | 3.96 | 1.41 | 0.13 | 1.26 | 98.7 | 0.00 | - | 3.82 |
| node-49 | coordinator | 20.4 | 2.99 | 0.97 | 0.23 | 0.95 | 99.3 | 0.00 | - | 3.66 |
| node-50 | coordinator | 10.9 | 3.79 | 1.37 | 0.29 | 1.65 | 97.0 | 0.00 | - | 3.38 |
| driver-0 | driver | 11.4 | 2.22 | 1.08 | 0.93 | 0 | 152 | 0.00 | - | 0.00 |
| driver-1 | driver | 19.5 | 2.10 | 1.09 | 1.11 | 0 | 151 | 0.00 | - | 0.00 |
| driver-2 | driver | 14.1 | 2.02 | 0.78 | 0.68 | 0 | 154 | 0.00 | - | 0.00 |
| driver-3 | driver | 19.1 | 2.25 | 1.15 | 1.12 | 0 | 152 | 0.00 | - | 0.00 |
| driver-4 | driver | 20.7 | 2.14 | 0.75 | 0.28 | 0 | 151 | 0.00 | - | 0.00 |
| driver-5 | driver | 18.4 | 1.95 | 0.70 | 0.45 | 0 | 152 | 0.00 | - | 0.00 |
| driver-6 | driver | 11.4 | 2.00 | 1.02 | 1.33 | 0 | 151 | 0.00 | - | 0.00 |
| driver-7 | driver | 19.4 | 1.71 | 0.50 | 0.18 | 0 | 149 | 0.00 | - | 0.00 |
| driver-8 | driver | 18.4 | 2.05 | 0.83 | 0.40 | 0 | 152 | 0.00 | - | 0.00 |
| driver-9 | driver | 22.4 | 1.80 | 0.72 | 0.86 | 0 | 150 | 0.00 | - | 0.00 |
| driver-10 | driver | 19.3 | 2.22 | 1.13 | 1.00 | 0 | 151 | 0.00 | - | 0.00 |
| driver-11 | driver | 19.9 | 1.95 | 1.05 | 1.82 | 0 | 150 | 0.00 | - | 0.00 |
| driver-12 | driver | 20.1 | 2.28 | 1.23 | 1.54 | 0 | 151 | 0.00 | - | 0.00 |
| driver-13 | driver | 18.4 | 2.25 | 1.21 | 1.49 | 0 | 152 | 0.00 | - | 0.00 |
