# The cost of the redesign

**Problem.** The failover design, admission and the engines were replaced, and every full-load figure of the new code came from a saturated
machine. The cost of the default of two evaluators per zone on an idle machine was unknown.

**Result.** On `anticorrelated`, `c6a0f4c7` is slower and more expensive than 0.6.0 (`02ecdbc1`). The median end-to-end p99 rose from 392 to 931 ms, and the
nodes took 23.9 cores instead of 18.0. **Its maximum exceeded the target of 2 s in all three runs**, and that of 0.6.0 in none.
Some zones with queries lacked a ready second evaluator throughout the measured window. All six runs held the load, and no verified answer was wrong.

## Method

The machine was a virtual machine with 32 AMD EPYC vCPUs without AVX-512 and 128 GiB, on a shared host. It ran only the three nodes and
the driver. Each run had a new cluster with default settings and no TLS. The versions ran alternately, three times each, and no run was
discarded. The driver of `c6a0f4c7` measured both. The commands are those of [the first comparison](cost-of-the-first-changes-of-0.7.0.md#method), with:

    --workload anticorrelated --scale 1.0 --seed 810467 --warmup 30 --duration 30

A loop read `/v1/status` from the first node every 4 s, in both versions.

## Runs

The columns are in the order of the runs. *Host wait* is the time that the vCPUs waited for the host's CPUs, summed over the whole run of 120 to 183 s.

| field | 1: 0.6.0 | 2: `c6a0f4c7` | 3: 0.6.0 | 4: `c6a0f4c7` | 5: 0.6.0 | 6: `c6a0f4c7` |
| --- | --- | --- | --- | --- | --- | --- |
| `updates_per_second` | 59,985 | 60,052 | 59,991 | 60,015 | 60,033 | 59,943 |
| `end_to_end_p50_ms` | 218 | 296 | 230 | 392 | 208 | 310 |
| `end_to_end_p99_ms` | 397 | 931 | 392 | 868 | 361 | 944 |
| `end_to_end_max_ms` | 729 | **2,025** | 758 | **2,284** | 717 | **2,418** |
| `late_percent` | 0 | 0.0003 | 0 | 0.002 | 0 | 0.0164 |
| `warmup_end_to_end_max_ms` | 7,574 | 9,058 | 7,175 | 9,515 | 4,292 | 8,169 |
| `freshness_p99_ms` | 277 | 752 | 286 | 718 | 254 | 665 |
| `freshness_max_ms` | 627 | 1,529 | 600 | 1,953 | 515 | 1,662 |
| `ack_p99_ms` | 198 | 365 | 168 | 396 | 173 | 410 |
| `move_p99_ms` | 160 | 589 | 161 | 648 | 113 | 632 |
| `subscribe_p99_ms` | 193 | 660 | 256 | 756 | 134 | 745 |
| `server_cores` | 17.98 | 24.31 | 18.38 | 23.65 | 17.51 | 23.92 |
| `server_rss_mb` | 21,409 | 23,535 | 21,387 | 21,615 | 21,380 | 23,315 |
| `driver_cores` | 5.26 | 4.30 | 5.14 | 4.33 | 5.17 | 4.35 |
| `shipped_per_update` | 2.74 | 4.24 | 2.72 | 3.66 | 2.73 | 4.18 |
| `zone_count` | 36 | 18 | 36 | 16 | 36 | 16 |
| `fleet_load_seconds` | 19.7 | 14.1 | 14.4 | 14.6 | 15.5 | 14.2 |
| `disconnects` | 85 | 0 | 0 | 0 | 0 | 0 |
| `stale_answers` | 0 | 8 | 0 | 68 | 0 | 1 |
| `answers_verified` | 19 | 16 | 17 | 16 | 23 | 17 |
| `answers_wrong` | 0 | 0 | 0 | 0 | 0 | 0 |
| `degraded_zone_count`, last sample | | 10 | | 9 | | 2 |
| host wait, s | 51 | 3 | 88 | 19 | 31 | 15 |

`queries_reset`, `updates_failed`, `queries_failed` and `cut_regressions` were 0 in every run.

## Medians and ranges

| field | 0.6.0 | `c6a0f4c7` | ratio |
| --- | --- | --- | --- |
| `updates_per_second` | 59,991 (59,985–60,033) | 60,015 (59,943–60,052) | 1.00 |
| `end_to_end_p50_ms` | 218 (208–230) | 310 (296–392) | 1.42 |
| `end_to_end_p99_ms` | 392 (361–397) | 931 (868–944) | 2.37 |
| `end_to_end_max_ms` | 729 (717–758) | 2,284 (2,025–2,418) | 3.14 |
| `late_percent` | 0 | 0.002 (0.0003–0.0164) | |
| `warmup_end_to_end_max_ms` | 7,175 (4,292–7,574) | 9,058 (8,169–9,515) | 1.26 |
| `freshness_p99_ms` | 277 (254–286) | 718 (665–752) | 2.59 |
| `ack_p99_ms` | 173 (168–198) | 396 (365–410) | 2.29 |
| `move_p99_ms` | 160 (113–161) | 632 (589–648) | 3.95 |
| `server_cores` | 17.98 (17.51–18.38) | 23.92 (23.65–24.31) | 1.33 |
| `server_rss_mb` | 21,387 (21,380–21,409) | 23,315 (21,615–23,535) | 1.09 |
| `shipped_per_update` | 2.73 (2.72–2.74) | 4.18 (3.66–4.24) | 1.53 |

The ranges overlap only for the rate.

## The new version over time

Each column is an interval of 5 s, named by its end. The first six are the warm-up. *Degraded* and *zones* are `degraded_zone_count` and the
length of `zones` in the last status sample between that progress line and the next, so they are up to 5 s later than the other rows.

| run | field | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | end-to-end p99, ms | 3,903 | 4,825 | 4,644 | 4,984 | 1,780 | 479 | 653 | 493 | 497 | 728 | 1,067 | 1,057 |
| 2 | cores | 24.4 | 25.4 | 25.4 | 24.7 | 20.7 | 22.1 | 23.7 | 24.0 | 23.8 | 24.3 | 25.9 | 24.2 |
| 2 | degraded / zones | 0/16 | 10/26 | 12/28 | 12/17 | 11/16 | 9/17 | 8/17 | 7/17 | 5/16 | 11/25 | 10/25 | |
| 4 | end-to-end p99, ms | 3,074 | 4,849 | 5,021 | 4,665 | 2,574 | 273 | 912 | 875 | 795 | 919 | 802 | 848 |
| 4 | cores | 24.9 | 25.2 | 25.5 | 25.1 | 19.5 | 18.9 | 23.2 | 23.7 | 22.6 | 24.4 | 23.5 | 24.5 |
| 4 | degraded / zones | 0/16 | 15/31 | 16/30 | 16/21 | 15/16 | 15/16 | 13/16 | 10/16 | 10/16 | 8/16 | 11/18 | 9/16 |
| 6 | end-to-end p99, ms | 2,707 | 4,431 | 3,868 | 3,649 | 1,464 | 901 | 566 | 600 | 538 | 619 | 1,252 | 561 |
| 6 | cores | 24.3 | 24.6 | 26.4 | 24.0 | 23.1 | 23.2 | 22.7 | 23.3 | 23.6 | 24.1 | 25.4 | 24.3 |
| 6 | degraded / zones | 0/16 | 6/22 | 10/26 | 10/23 | 9/16 | 7/16 | 6/16 | 5/16 | 4/16 | 4/16 | 2/16 | 2/16 |

In 0.6.0, the p99 of an interval was over 1 s for the first 10 to 15 s, and 307 to 531 ms afterwards.

## Conclusions and limits

- **The regression is not the host's noise.** The new version waited less for the host in every pair.
- **The window is no steady state.** Second evaluators were shed during the backlog of the first 20 s. They came back at about one per 5 s, so the
  window includes their loading. In runs 2 and 4 the count rose again within the window. The cost with two ready evaluators in every zone was not measured.
- **The machine is nearly full.** Nodes and driver took 28.0 to 28.6 of 32 vCPUs. In the one interval with 15 of 16 zones degraded and no backlog (run 4, at 30 s), the p99 was
  273 ms on 18.9 cores. That suggests that second evaluators and their loading cause the regression, but no profile was taken.
- **The start of a load is late for longer:** 25 s with a p99 over 1 s, against 10 to 15 s. See [late answers at the start of a load](bugs/late-at-start-of-load.md).
- `c6a0f4c7` precedes `337b7261`, which stops promotions between two overloaded evaluators, and `9696c700`, which changes when writers are slowed.
- No node failed, so these runs show the cost of the new failover and not its gain. Only one workload and one seed ran, and the changes were not measured separately.
