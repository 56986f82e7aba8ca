### Result

    {"workload": "realtime", "variants": [], "scale": 1.0, "seed": 4202, "protocol": "grpc", "duration_seconds": 30.0, "truck_count": 5000002, "query_count": 150010, "connection_count": 30002, "offered_updates_per_second": 1000211.333, "updates_per_second": 729480.667, "load_held": false, "late_percent": 100.0, "end_to_end_p50_ms": 13967.359, "end_to_end_p99_ms": 37552.127, "end_to_end_max_ms": 40047.325, "ack_p50_ms": 13991.935, "ack_p99_ms": 38273.023, "ack_max_ms": 40992.767, "freshness_p50_ms": 285.695, "freshness_p99_ms": 5636.095, "freshness_max_ms": 23239.781, "move_p50_ms": 123.327, "move_p99_ms": 5783.551, "move_max_ms": 23707.647, "subscribe_p50_ms": 153.087, "subscribe_p99_ms": 5824.511, "subscribe_max_ms": 16842.751, "one_shot_p50_ms": 604.159, "one_shot_p99_ms": 5591.039, "one_shot_max_ms": 16252.927, "hold_p50_ms": null, "hold_p99_ms": null, "hold_max_ms": null, "initial_subscribe_p50_ms": 91.263, "initial_subscribe_p99_ms": 965.631, "initial_subscribe_max_ms": 4085.759, "driver_lag_p50_ms": 12705.791, "driver_lag_p99_ms": 37158.911, "driver_lag_max_ms": 40992.767, "warmup_end_to_end_max_ms": 55258.991, "server_cores": 177.324, "server_rss_mb": 161039.204, "egress_mb_per_second": 1902.719, "shipped_per_update": 3.736, "filtered_share": 0.464, "refetch_count": 21, "zone_count": 49, "max_zone_candidates": 455983, "fleet_load_seconds": 16.626, "initial_subscribe_seconds": 16.558, "start_delay_seconds": 0.0, "drain_seconds": 10.362, "driver_cores": 23.924, "updates_failed": 0, "queries_failed": 0, "disconnects": 801, "stale_answers": 1099800, "queries_reset": 41060, "holds_won": 0, "holds_lost": 0, "holds_failed": 0, "mean_answer_size": 9320.15, "cut_regressions": 0, "answers_skipped": 0, "answers_verified": 60, "answers_wrong": 0}

Processors: AMD EPYC.
A round trip takes 1.11 ms and a synchronized write 0.27 ms, so without computing 7 hops and one such write need 4.15 ms.

### The load, as the gateways saw it

| second | p50 ms | p99 ms | updates/s | redirects/s | refusals/s | shipped/s | filtered/s | elections/s | zones | partition cores | gateway cores | coordinator cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 226 | 527 | 244,969 | 14,361 | 0.00 | 1,167,699 | 974,939 | 0.00 | 78 | 16.2 | 37.5 | 78.8 |
| 10 | 196 | 444 | 253,831 | 903 | 0.00 | 1,235,105 | 1,022,407 | 0.00 | 81 | 14.7 | 32.2 | 75.6 |
| 20 | 238 | 558 | 479,763 | 0.20 | 0.00 | 2,356,323 | 1,956,931 | 0.00 | 81 | 19.3 | 31.4 | 108 |
| 30 | 259 | 637 | 520,313 | 0.10 | 0.00 | 2,560,030 | 2,151,497 | 0.00 | 80 | 20.0 | 33.9 | 116 |
| 40 | 596 | 2,911 | 645,868 | 0.00 | 6.00 | 3,393,447 | 2,820,310 | 0.00 | 82 | 29.0 | 39.0 | 135 |
| 50 | 1,256 | 9,184 | 586,508 | 0.00 | 45.8 | 2,759,589 | 2,321,959 | 0.00 | 79 | 29.6 | 38.4 | 137 |
| 60 | 647 | 6,896 | 585,613 | 0.00 | 7.80 | 2,620,897 | 2,203,542 | 0.00 | 64 | 25.5 | 31.2 | 111 |
| 70 | 624 | 4,474 | 650,337 | 0.20 | 10.00 | 2,454,078 | 2,064,227 | 0.00 | 63 | 24.5 | 31.7 | 109 |
| 80 | 636 | 5,601 | 702,443 | 3.20 | 1.30 | 2,646,014 | 2,265,591 | 0.20 | 61 | 24.3 | 32.7 | 117 |
| 90 | 694 | 3,844 | 786,966 | 4.20 | 3.20 | 2,851,152 | 2,493,418 | 0.00 | 59 | 26.9 | 33.4 | 119 |
| 100 | 1,105 | 9,189 | 688,792 | 4.70 | 12.7 | 2,703,087 | 2,345,219 | 0.00 | 63 | 31.0 | 31.7 | 117 |

### Phases under load, in ms: single updates, and the means of nodes, partitions or zones

| phase | mean | p50 | p99 | count | median | 90% | last | which |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 216 | 3.75 | 1,797 | 18 | 221 | 328 | 333 | node-19 |
| write | 317 | 277 | 1,028 | 18 | 313 | 327 | 397 | node-22 |
| proposal_wait | 24.5 | 17.3 | 68.5 | 9 | 24.4 | 27.8 | 27.8 | node-5 |
| commit | 60.1 | 44.7 | 262 | 9 | 61.1 | 76.2 | 76.2 | node-2 |
| propagation | 340 | 232 | 1,919 | 18 | 339 | 355 | 361 | node-22 |
| seal_wait | 16.9 | 6.34 | 150 | 162 | 15.7 | 23.3 | 32.7 | 43 on node-5 |
| seal | 7.27 | 3.45 | 89.3 | 162 | 5.96 | 12.6 | 27.1 | 46 on node-2 |
| cut_wait | 124 | 73.7 | 986 | 72 | 98.4 | 285 | 533 | 0:0.1958..0.1991,-0.0254..-0.0159 on node-41 |
| evaluation | 136 | 87.2 | 1,181 | 72 | 101 | 319 | 863 | 0:0.1958..0.1991,-0.0254..-0.0159 on node-41 |
| flush_wait | 196 | 39.3 | 4,923 | 18 | 196 | 218 | 232 | node-12 |
| end to end at gateways | 1,065 | 773 | 7,258 | 18 | 1,074 | 1,180 | 1,215 | node-22 |

### The slowest engines, and the median one

| phase | rank | engine | node | mean ms | work |
| --- | --- | --- | --- | --- | --- |
| seal | 1 of 162 | 46 | node-2 | 27.1 | truck_count 112,280 |
| seal | 2 of 162 | 47 | node-5 | 22.7 | truck_count 116,447 |
| seal | 3 of 162 | 43 | node-5 | 19.8 | truck_count 132,515 |
| seal | 4 of 162 | 4 | node-1 | 17.0 | truck_count 99,084 |
| seal | 82 of 162 | 28 | node-3 | 5.96 | truck_count 81,221 |
| evaluation | 1 of 72 | 0:0.1958..0.1991,-0.0254..-0.0159 | node-41 | 863 | query_count 34, candidate_count 262,950 |
| evaluation | 2 of 72 | 0:0.1958..0.4346,-0.0695..-0.0254 | node-59 | 613 | query_count 4,266, candidate_count 322,086 |
| evaluation | 3 of 72 | 0:0.2024..0.4346,-0.0254..-0.0159 | node-33 | 473 | query_count 0, candidate_count 290,295 |
| evaluation | 4 of 72 | 0:-0.2554..-0.1960,-0.0358..0.0317 | node-44 | 419 | query_count 0, candidate_count 276,352 |
| evaluation | 37 of 72 | 0:-0.1950..-0.0367,0.1625..0.2893 | node-43 | 101 | query_count 2,079, candidate_count 324,334 |

### Seconds until the preparation's steps had finished

| step | of | count | median | 90% | last | which |
| --- | --- | --- | --- | --- | --- | --- |
| loading | drivers | 14 | 16.2 | 17.0 | 17.1 | driver-11 |
| loading | nodes | 9 | 17.3 | 17.3 | 17.3 | node-8 |
| loading | partitions | 54 | 33.3 | 68.3 | 71.3 | 53 |
| opening | drivers | 14 | 6.87 | 16.7 | 17.4 | driver-8 |
| opening | gateways | 18 | 17.0 | 17.0 | 17.0 | node-26 |
| opening | zones | 39 | 18.0 | 18.0 | 19.0 | 0:0.1958..0.4346,-0.2884..-0.0695 |

Opening one query: p50 91.263 ms, p99 965.631 ms, max 4085.759 ms

### Phases while loading, in ms: single updates, and the means of nodes, partitions or zones

| phase | mean | p50 | p99 | count | median | 90% | last | which |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 10.8 | 0.69 | 4.47 | 18 | 5.74 | 31.2 | 45.1 | node-25 |
| write | 452 | 435 | 981 | 18 | 451 | 478 | 526 | node-17 |
| proposal_wait | 27.3 | 20.2 | 69.4 | 9 | 24.4 | 33.1 | 33.1 | node-0 |
| commit | 46.4 | 33.9 | 185 | 9 | 35.3 | 70.5 | 70.5 | node-0 |
| seal_wait | 143 | 9.21 | 2,879 | 162 | 77.4 | 334 | 829 | 18 on node-1 |
| seal | 99.7 | 8.82 | 2,360 | 162 | 28.1 | 247 | 491 | 52 on node-3 |
| cut_wait | 99.1 | 16.4 | 2,325 | 78 | 66.6 | 214 | 370 | 0:-0.1353..-0.0367,-0.0875..0.0317 on node-57 |
| evaluation | 16.2 | 0.97 | 157 | 78 | 8.30 | 34.2 | 171 | 0:-0.1353..-0.0367,-0.0875..0.0317 on node-57 |

### Percent of the machines' cores

| step | machines of | cores | computing | sending | disk | iowait | other processes | steal | idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| loading, until 90% | coordinator | 280 | 1.82 | 0.21 | 0.02 | 0.01 | 0.34 | 0.61 | 97.3 |
| loading, until 90% | driver | 112 | 7.32 | 1.02 | 0.00 | 0.00 | 0.87 | 1.14 | 90.2 |
| loading, until 90% | gateway | 144 | 12.0 | 4.30 | 0.01 | 0.01 | 2.52 | 3.10 | 79.3 |
| loading, until 90% | partition | 72 | 23.7 | 3.89 | 1.70 | 0.44 | 4.32 | 3.50 | 63.1 |
| opening, until 90% | coordinator | 280 | 15.8 | 2.58 | 0.01 | 0.00 | 4.08 | 4.97 | 73.0 |
| opening, until 90% | driver | 112 | 9.26 | 7.98 | 0.00 | 0.00 | 10.2 | 8.48 | 63.6 |
| opening, until 90% | gateway | 144 | 13.2 | 13.2 | 0.01 | 0.00 | 12.5 | 2.87 | 57.9 |
| opening, until 90% | partition | 72 | 6.00 | 1.90 | 0.18 | 0.07 | 3.23 | 2.44 | 87.4 |
| load | coordinator | 280 | 39.3 | 2.75 | 0.01 | 0.01 | 4.84 | 3.02 | 50.2 |
| load | driver | 112 | 11.3 | 10.1 | 0.00 | 0.00 | 18.6 | 8.36 | 49.8 |
| load | gateway | 144 | 6.72 | 15.9 | 0.01 | 0.01 | 17.3 | 5.72 | 53.1 |
| load | partition | 72 | 29.8 | 5.71 | 2.56 | 0.43 | 7.44 | 3.07 | 50.4 |

### Cores by thread

| role | threads | cores | in the kernel | waiting for a core | busiest thread |
| --- | --- | --- | --- | --- | --- |
| partition | engine-partitio | 12.8 | 0.61 | 3.98 | 0.20 |
| partition | raft | 5.40 | 0.28 | 0.34 | 0.66 |
| partition | peer-server | 3.17 | 1.19 | 5.55 | 0.04 |
| partition | GC Thread | 1.33 | 0.08 | 0.29 | 0.02 |
| partition | feed-writer | 0.71 | 0.21 | 0.13 | 0.08 |
| partition | raft-snapshot | 0.68 | 0.29 | 0.12 | 0.09 |
| partition | peer-coalescer | 0.44 | 0.20 | 0.44 | 0.06 |
| partition | proposal-batche | 0.41 | 0.03 | 0.17 | 0.06 |
| partition | raft-log | 0.41 | 0.36 | 0.18 | 0.05 |
| partition | C2 CompilerThre | 0.39 | 0.03 | 0.09 | 0.03 |
| partition | peer-consensus | 0.26 | 0.14 | 0.18 | 0.03 |
| partition | ForkJoinPool | 0.23 | 0.03 | 0.17 | 0.01 |
| partition | control-leader | 0.19 | 0.01 | 0.05 | 0.18 |
| partition | peer-requests | 0.18 | 0.05 | 0.28 | 0.01 |
| partition | all | 27.4 | - | - | - |
| gateway | gateway | 18.9 | 5.15 | 2.70 | 0.35 |
| gateway | GC Thread | 3.42 | 0.60 | 1.03 | 0.03 |
| gateway | peer-requests | 3.41 | 1.91 | 3.91 | 0.07 |
| gateway | update-router | 1.57 | 0.13 | 0.37 | 0.12 |
| gateway | C2 CompilerThre | 1.42 | 0.09 | 0.25 | 0.07 |
| gateway | ForkJoinPool | 1.36 | 0.18 | 0.67 | 0.02 |
| gateway | G1 Conc | 1.04 | 0.04 | 0.10 | 0.04 |
| gateway | peer-updates | 0.39 | 0.18 | 0.32 | 0.03 |
| gateway | all | 32.6 | - | - | - |
| coordinator | engine-zone | 99.8 | 3.23 | 12.2 | 0.60 |
| coordinator | peer-server | 4.88 | 2.22 | 8.87 | 0.02 |
| coordinator | GC Thread | 3.28 | 0.54 | 0.54 | 0.02 |
| coordinator | peer-bulk | 2.25 | 0.73 | 3.19 | 0.05 |
| coordinator | C2 CompilerThre | 1.86 | 0.11 | 0.35 | 0.04 |
| coordinator | engine-loading | 1.33 | 0.11 | 0.44 | 0.06 |
| coordinator | G1 Conc | 0.74 | 0.02 | 0.06 | 0.02 |
| coordinator | JFR Sampler Thr | 0.73 | 0.50 | 1.64 | 0.03 |
| coordinator | all | 118 | - | - | - |
| driver | skyline-client | 11.3 | 3.67 | 3.33 | 0.24 |
| driver | GC Thread | 6.64 | 2.51 | 2.58 | 0.09 |
| driver | ForkJoinPool | 3.00 | 0.43 | 1.95 | 0.04 |
| driver | bench-updates | 1.15 | 0.03 | 0.23 | 0.12 |
| driver | skyline-update | 0.98 | 0.05 | 0.26 | 0.09 |
| driver | C2 CompilerThre | 0.36 | 0.01 | 0.05 | 0.04 |
| driver | bench-moves | 0.32 | 0.16 | 0.27 | 0.05 |
| driver | all | 24.0 | - | - | - |

### Processes

| process | role | fixed loop ms | cores | waiting for a core | steal | GC pauses % | machine's MB/s sent | log MB/s | sync ms | RSS GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| node-0 | partition | 14.8 | 2.92 | 1.24 | 0.22 | 2.75 | 76.6 | 20.9 | 1.46 | 3.18 |
| node-1 | partition | 23.8 | 2.99 | 1.76 | 0.46 | 3.05 | 79.0 | 20.9 | 1.72 | 3.42 |
| node-2 | partition | 14.7 | 3.31 | 2.04 | 0.57 | 3.57 | 73.0 | 20.1 | 1.94 | 3.98 |
| node-3 | partition | 19.5 | 3.20 | 1.68 | 0.40 | 2.78 | 81.4 | 20.4 | 1.68 | 3.26 |
| node-4 | partition | 19.5 | 3.06 | 1.17 | 0.05 | 2.46 | 89.1 | 21.7 | 1.29 | 3.35 |
| node-5 | partition | 21.0 | 3.08 | 1.27 | 0.22 | 2.97 | 40.2 | 23.5 | 1.70 | 3.27 |
| node-6 | partition | 20.7 | 2.85 | 1.21 | 0.24 | 2.81 | 80.0 | 23.3 | 1.42 | 3.02 |
| node-7 | partition | 14.5 | 3.18 | 1.43 | 0.02 | 2.99 | 98.0 | 20.8 | 1.41 | 3.21 |
| node-8 | partition | 14.6 | 2.81 | 0.84 | 0.03 | 2.43 | 83.6 | 20.9 | 1.28 | 3.55 |
| node-9 | gateway | 24.4 | 1.74 | 0.37 | 0.20 | 4.76 | 116 | 0.00 | - | 2.63 |
| node-10 | gateway | 25.5 | 1.89 | 0.62 | 0.58 | 3.33 | 123 | 0.00 | - | 2.81 |
| node-11 | gateway | 16.1 | 2.07 | 0.75 | 0.33 | 4.81 | 122 | 0.00 | - | 2.59 |
| node-12 | gateway | 16.2 | 1.86 | 0.63 | 0.56 | 3.62 | 123 | 0.00 | - | 2.50 |
| node-13 | gateway | 29.3 | 2.45 | 0.77 | 0.09 | 5.36 | 114 | 0.00 | - | 2.77 |
| node-14 | gateway | 15.2 | 1.86 | 0.91 | 1.29 | 4.18 | 124 | 0.00 | - | 2.71 |
| node-15 | gateway | 23.5 | 1.66 | 0.37 | 0.17 | 4.17 | 109 | 0.00 | - | 2.80 |
| node-16 | gateway | 16.0 | 1.78 | 0.61 | 0.81 | 3.63 | 125 | 0.00 | - | 3.03 |
| node-17 | gateway | 16.1 | 1.56 | 0.33 | 0.10 | 2.80 | 115 | 0.00 | - | 2.76 |
| node-18 | gateway | 15.3 | 1.84 | 0.57 | 0.26 | 5.67 | 120 | 0.00 | - | 2.75 |
| node-19 | gateway | 16.5 | 1.80 | 0.50 | 0.25 | 5.04 | 125 | 0.00 | - | 2.40 |
| node-20 | gateway | 26.0 | 1.55 | 0.21 | 0.02 | 4.46 | 119 | 0.00 | - | 2.39 |
| node-21 | gateway | 14.7 | 1.59 | 0.37 | 0.04 | 2.61 | 121 | 0.00 | - | 2.66 |
| node-22 | gateway | 14.4 | 2.06 | 1.73 | 2.42 | 6.51 | 135 | 0.00 | - | 2.82 |
| node-23 | gateway | 24.2 | 1.86 | 0.70 | 0.93 | 3.01 | 120 | 0.00 | - | 2.75 |
| node-24 | gateway | 14.8 | 1.64 | 0.36 | 0.06 | 4.98 | 120 | 0.00 | - | 2.65 |
| node-25 | gateway | 25.0 | 1.68 | 0.32 | 0.03 | 4.93 | 106 | 0.00 | - | 2.67 |
| node-26 | gateway | 24.1 | 1.72 | 0.40 | 0.08 | 4.59 | 130 | 0.00 | - | 2.37 |
| node-27 | coordinator | 24.5 | 3.46 | 0.80 | 0.03 | 1.34 | 62.8 | 0.00 | - | 2.04 |
| node-28 | coordinator | 14.7 | 2.57 | 0.58 | 0.62 | 2.71 | 30.8 | 0.00 | - | 2.16 |
| node-29 | coordinator | 25.6 | 4.53 | 1.14 | 0.04 | 3.48 | 82.5 | 0.00 | - | 2.42 |
| node-30 | coordinator | 22.3 | 3.36 | 0.75 | 0.01 | 1.54 | 34.1 | 0.00 | - | 2.51 |
| node-31 | coordinator | 14.9 | 3.65 | 0.96 | 0.05 | 1.89 | 78.6 | 0.00 | - | 2.13 |
| node-32 | coordinator | 22.9 | 2.86 | 0.65 | 0.08 | 2.52 | 75.6 | 0.00 | - | 1.97 |
| node-33 | coordinator | 23.1 | 2.90 | 0.57 | 0.10 | 2.34 | 31.8 | 0.00 | - | 2.58 |
| node-34 | coordinator | 24.2 | 3.34 | 0.66 | 0.20 | 1.16 | 76.2 | 0.00 | - | 2.12 |
| node-35 | coordinator | 20.9 | 3.81 | 1.19 | 0.33 | 3.02 | 89.6 | 0.00 | - | 2.90 |
| node-36 | coordinator | 14.7 | 4.02 | 1.18 | 0.09 | 1.74 | 55.0 | 0.00 | - | 2.19 |
| node-37 | coordinator | 23.5 | 3.67 | 0.92 | 0.03 | 1.58 | 78.3 | 0.00 | - | 2.09 |
| node-38 | coordinator | 27.0 | 2.80 | 0.65 | 0.03 | 2.92 | 27.8 | 0.00 | - | 2.55 |
| node-39 | coordinator | 22.9 | 1.46 | 0.43 | 0.97 | 1.34 | 7.65 | 0.00 | - | 1.48 |
| node-40 | coordinator | 23.8 | 3.87 | 0.90 | 0.03 | 2.68 | 70.0 | 0.00 | - | 2.90 |
| node-41 | coordinator | 27.4 | 2.43 | 0.51 | 0.01 | 3.53 | 9.78 | 0.00 | - | 2.65 |
| node-42 | coordinator | 23.4 | 3.68 | 1.00 | 0.18 | 2.34 | 75.6 | 0.00 | - | 1.55 |
| node-43 | coordinator | 24.0 | 3.45 | 0.63 | 0.02 | 1.08 | 48.2 | 0.00 | - | 2.21 |
| node-44 | coordinator | 24.0 | 2.17 | 1.49 | 2.91 | 1.47 | 8.93 | 0.00 | - | 1.63 |
| node-45 | coordinator | 15.8 | 4.08 | 0.97 | 0.04 | 1.60 | 58.9 | 0.00 | - | 2.27 |
| node-46 | coordinator | 24.5 | 4.21 | 1.00 | 0.02 | 2.94 | 76.5 | 0.00 | - | 2.91 |
| node-47 | coordinator | 17.5 | 3.27 | 0.63 | 0.01 | 1.14 | 62.2 | 0.00 | - | 2.31 |
| node-48 | coordinator | 25.2 | 5.00 | 1.43 | 0.04 | 2.04 | 89.7 | 0.00 | - | 2.61 |
| node-49 | coordinator | 15.1 | 2.93 | 0.75 | 0.33 | 3.06 | 46.9 | 0.00 | - | 2.60 |
| node-50 | coordinator | 28.7 | 4.25 | 1.33 | 0.28 | 2.39 | 59.9 | 0.00 | - | 2.75 |
| node-51 | coordinator | 15.6 | 2.82 | 0.52 | 0.01 | 2.12 | 65.3 | 0.00 | - | 2.20 |
| node-52 | coordinator | 24.2 | 4.13 | 1.04 | 0.01 | 1.80 | 79.1 | 0.00 | - | 2.79 |
| node-53 | coordinator | 14.9 | 3.43 | 0.88 | 0.03 | 1.73 | 66.7 | 0.00 | - | 2.15 |
| node-54 | coordinator | 15.9 | 3.85 | 0.83 | 0.06 | 1.34 | 73.6 | 0.00 | - | 2.22 |
| node-55 | coordinator | 24.9 | 3.63 | 0.79 | 0.04 | 2.59 | 66.3 | 0.00 | - | 2.88 |
| node-56 | coordinator | 25.7 | 2.81 | 0.46 | 0.11 | 1.38 | 24.7 | 0.00 | - | 2.86 |
| node-57 | coordinator | 25.3 | 0.11 | 0.02 | 1.16 | 0.09 | 0.06 | 0.00 | - | 1.45 |
| node-58 | coordinator | 21.4 | 3.36 | 0.66 | 0.01 | 1.18 | 77.4 | 0.00 | - | 2.27 |
| node-59 | coordinator | 23.8 | 4.30 | 1.49 | 0.43 | 3.16 | 57.8 | 0.00 | - | 3.33 |
| node-60 | coordinator | 12.3 | 3.80 | 0.94 | 0.13 | 2.24 | 78.9 | 0.00 | - | 1.58 |
| node-61 | coordinator | 15.6 | 3.67 | 0.90 | 0.01 | 1.62 | 84.0 | 0.00 | - | 2.13 |
| driver-0 | driver | 14.4 | 1.72 | 0.52 | 0.06 | 0 | 142 | 0.00 | - | 0.00 |
| driver-1 | driver | 24.4 | 2.09 | 0.72 | 0.16 | 0 | 142 | 0.00 | - | 0.00 |
| driver-2 | driver | 14.2 | 1.43 | 0.38 | 0.02 | 0 | 142 | 0.00 | - | 0.00 |
| driver-3 | driver | 12.6 | 1.71 | 0.88 | 1.48 | 0 | 141 | 0.00 | - | 0.00 |
| driver-4 | driver | 24.8 | 1.47 | 0.36 | 0.02 | 0 | 140 | 0.00 | - | 0.00 |
| driver-5 | driver | 23.2 | 1.90 | 0.66 | 0.28 | 0 | 142 | 0.00 | - | 0.00 |
| driver-6 | driver | 21.7 | 1.76 | 0.54 | 0.23 | 0 | 140 | 0.00 | - | 0.00 |
| driver-7 | driver | 16.2 | 2.00 | 0.67 | 0.22 | 0 | 141 | 0.00 | - | 0.00 |
| driver-8 | driver | 26.6 | 1.77 | 0.54 | 0.07 | 0 | 144 | 0.00 | - | 0.00 |
| driver-9 | driver | 14.2 | 1.66 | 0.42 | 0.04 | 0 | 142 | 0.00 | - | 0.00 |
| driver-10 | driver | 14.2 | 1.81 | 0.57 | 0.09 | 0 | 139 | 0.00 | - | 0.00 |
| driver-11 | driver | 23.3 | 1.64 | 1.09 | 2.63 | 0 | 140 | 0.00 | - | 0.00 |
| driver-12 | driver | 27.2 | 1.33 | 1.20 | 3.70 | 0 | 144 | 0.00 | - | 0.00 |
| driver-13 | driver | 16.2 | 1.66 | 0.56 | 0.36 | 0 | 141 | 0.00 | - | 0.00 |
