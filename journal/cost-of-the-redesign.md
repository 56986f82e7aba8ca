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


## One evaluator per zone

**Result.** With `policy.zone_replicas` 1, `361d01ed` held `highway` at 60,000 updates per second in all three runs, where 0.6.0 applied 24,000 to 27,000.
On `anticorrelated` it had a lower latency than 0.6.0, on 16% less CPU time and 29% less memory. No verified answer was wrong.

The method and the type of machine are those above, on another instance. Each round ran `highway` on 0.6.0, and then `highway` and `anticorrelated` on `361d01ed`, each
on a new cluster. The driver of `361d01ed` measured all, with a timeout of 200 s for `highway`. The seed of `highway` was 529871, and `anticorrelated` kept 810467.
The new version's clusters were started with:

    export SKYLINE_NODE_SETTINGS='{"policy": {"zone_replicas": 1}}'

### `highway`

| field | 1: 0.6.0 | 2: `361d01ed` | 3: 0.6.0 | 4: `361d01ed` | 5: 0.6.0 | 6: `361d01ed` |
| --- | --- | --- | --- | --- | --- | --- |
| `load_held` | **false** | true | **false** | true | **timeout** | true |
| `updates_per_second` | 26,819 | 59,956 | 27,463 | 59,942 | 23,800 * | 59,999 |
| `end_to_end_p50_ms` | ≥ 25,149 | 235 | ≥ 25,117 | 205 | | 210 |
| `end_to_end_p99_ms` | ≥ 39,879 | 798 | ≥ 39,813 | 369 | 45,088 † | 392 |
| `end_to_end_max_ms` | ≥ 40,141 | 1,630 | ≥ 40,099 | 715 | 58,917 † | 604 |
| `late_percent` | 100 | 0 | 100 | 0 | | 0 |
| `warmup_end_to_end_max_ms` | ≥ 69,373 | 6,739 | ≥ 69,492 | 5,009 | | 6,143 |
| `freshness_p99_ms` | 1,318 | 704 | 1,255 | 312 | 1,362 † | 334 |
| `ack_p99_ms` | 46,367 | 141 | 41,288 | 106 | 47,284 † | 108 |
| `move_p99_ms` | 1,377 | 710 | 1,254 | 133 | 1,429 † | 157 |
| `server_cores` | 24.41 | 21.07 | 25.00 | 19.50 | 24.0 * | 20.15 |
| `server_rss_mb` | 25,962 | 15,394 | 26,197 | 15,349 | | 15,791 |
| `driver_cores` | 3.93 | 4.20 | 3.65 | 4.10 | | 4.06 |
| `shipped_per_update` | 4.00 | 2.17 | 4.21 | 2.19 | | 2.22 |
| `zone_count` | 36 | 16 | 37 | 16 | 37 | 16 |
| `updates_failed` | 9,630 | 0 | 7,085 | 0 | | 0 |
| `disconnects` | 1,352 | 0 | 0 | 0 | | 0 |
| `queries_reset` | 0 | 0 | 0 | 0 | | 0 |
| `stale_answers` | 2,952 | 0 | 13 | 0 | | 0 |
| `answers_verified` | 4 | 22 | 3 | 27 | | 24 |
| `answers_wrong` | 0 | 0 | 0 | 0 | | 0 |
| host wait, s | 24 | 18 | 22 | 4 | 59 | 10 |

The driver of run 5 reached its timeout after the window and printed no report. Its figures come from the progress lines: * is the mean of the window's
intervals, and † is the last interval. The backlog of 0.6.0 grew until the load ended, so ≥ marks a lower bound. The new version's host wait covers both workloads.

### `anticorrelated`

The last two columns are the medians from [above](#medians-and-ranges). They were measured on the other instance, and did not alternate with these runs.

| field | 2 | 4 | 6 | median | 0.6.0 | `c6a0f4c7`, two evaluators |
| --- | --- | --- | --- | --- | --- | --- |
| `updates_per_second` | 60,007 | 60,010 | 59,994 | 60,007 | 59,991 | 60,015 |
| `end_to_end_p50_ms` | 163 | 162 | 162 | 162 | 218 | 310 |
| `end_to_end_p99_ms` | 237 | 237 | 240 | 237 | 392 | 931 |
| `end_to_end_max_ms` | 413 | 368 | 393 | 393 | 729 | 2,284 |
| `late_percent` | 0 | 0 | 0 | 0 | 0 | 0.002 |
| `warmup_end_to_end_max_ms` | 2,670 | 1,695 | 2,703 | 2,670 | 7,175 | 9,058 |
| `freshness_p99_ms` | 175 | 174 | 173 | 174 | 277 | 718 |
| `ack_p99_ms` | 101 | 103 | 105 | 103 | 173 | 396 |
| `move_p99_ms` | 67 | 68 | 69 | 68 | 160 | 632 |
| `server_cores` | 15.07 | 15.09 | 15.48 | 15.09 | 17.98 | 23.92 |
| `server_rss_mb` | 15,226 | 15,217 | 15,153 | 15,217 | 21,387 | 23,315 |
| `driver_cores` | 4.25 | 4.27 | 4.33 | 4.27 | 5.17 | 4.33 |
| `shipped_per_update` | 2.38 | 2.35 | 2.36 | 2.36 | 2.73 | 4.18 |
| `stale_answers` | 0 | 0 | 0 | 0 | 0 | 8 |
| `answers_verified` | 26 | 26 | 25 | 26 | 19 | 16 |
| `answers_wrong` | 0 | 0 | 0 | 0 | 0 | 0 |

These three runs held the load, with no reset, disconnect or failed update. `queries_failed` and `cut_regressions` were 0 in every report of this section.
Every status sample of the new version had 16 zones and a `degraded_zone_count` of 0, which with one evaluator per zone says nothing about redundancy.

### Conclusions and limits

- **The second evaluators probably cause the regression.** The default took 8.8 cores and 8.1 GB more than one evaluator, and had 3.9 times its p99.
  The commits and the instances differ too, so the difference is not the setting's alone. The default was not measured on `361d01ed`.
- **The gain on `highway` is not that of the default settings.** One evaluator per zone already takes 20 cores there. Two were not measured.
- The gain over 0.6.0 on `anticorrelated` may be overstated, since the runs of 0.6.0 waited longer for the host. It also holds against the
  [earlier runs of 0.6.0](cost-of-the-first-changes-of-0.7.0.md#medians-and-ranges) with another seed, which had a p99 of 342 ms on 17.1 cores.
- The start of a load still exceeded 2 s in five of the six runs of the new version.
- In run 2 of `highway`, the p99 rose from 508 to 997 ms in the last interval, for an unknown reason. A window of 30 s cannot show whether that would have lasted.


## The default settings on `a12f78ef`

**Result.** The comparison is inconclusive, because the host was overloaded in four of the six runs. The one run of `a12f78ef` without host wait (run 6)
**did not hold the load and exceeded the target of 2 s**: 58,626 updates per second, a p99 of 1,399 ms, a maximum of 3,514 ms and a `late_percent` of 1.85, on 25.0 cores.
The run of 0.6.0 before it held the load, with a p99 of 315 ms on 16.0 cores. None of the 49 verified answers was wrong.

The method and the type of machine are those of [the first comparison](#method), on another instance, with default settings and seed 903311. The driver of `a12f78ef`
measured both versions, with a timeout of 182 s from the start of the cluster. No run was discarded.

| field | 1: 0.6.0 | 2: `a12f78ef` | 3: 0.6.0 | 4: `a12f78ef` | 5: 0.6.0 | 6: `a12f78ef` |
| --- | --- | --- | --- | --- | --- | --- |
| host wait, s | **1,717** | **1,748** | **1,129** | **1,301** | 244 | 0.5 |
| `load_held` | **timeout** | **timeout** | **timeout** | **false** | true | **false** |
| `updates_per_second` | 7,340 † | 21,231 * | 39,908 † | 19,678 | 60,016 | 58,626 |
| `end_to_end_p50_ms` | 3,170 † | 46,202 † | 14,049 † | ≥ 25,854 | 196 | 340 |
| `end_to_end_p99_ms` | 4,706 † | 47,513 † | 15,900 † | ≥ 40,567 | 315 | 1,399 |
| `end_to_end_max_ms` | 5,324 † | 59,832 † | 18,370 † | ≥ 40,834 | 531 | **3,514** |
| `late_percent` | | | | 100 | 0 | **1.85** |
| `warmup_end_to_end_max_ms` | ≥ 5,324 | | ≥ 16,119 | ≥ 49,978 | 2,405 | 8,415 |
| `freshness_p99_ms` | 1,400 † | 960 † | 1,255 † | 1,926 | 234 | 703 |
| `freshness_max_ms` | 4,088 † | 2,045 † | 3,452 † | 4,988 | 428 | 2,241 |
| `ack_p99_ms` | 4,296 † | 47,218 † | 15,900 † | ≥ 43,057 | 123 | 996 |
| `move_p99_ms` | 3,121 † | 1,169 † | 2,117 † | 2,613 | 70 | 669 |
| `subscribe_p99_ms` | | | | 3,191 | 64 | 743 |
| `server_cores` | 14.0 † | 15.7 * | 15.8 † | 14.44 | 16.01 | 24.97 |
| `server_rss_mb` | | | | 22,062 | 21,070 | 24,347 |
| `driver_cores` | 4.5 † | 3.3 * | 4.0 † | 3.30 | 4.76 | 4.18 |
| `shipped_per_update` | | | | 2.72 | 2.71 | 4.85 |
| `fleet_load_seconds` | 46.5 | | | 22.8 | 27.0 | 12.3 |
| `updates_failed` | | ≥ 2 | | 0 | 0 | 0 |
| `disconnects` | ≥ 3 | | | 0 | 0 | 0 |
| `queries_reset` | | | | **189** | 0 | 0 |
| `stale_answers` | | | ≥ 3 | **118,828** | 0 | 0 |
| `answers_verified` | | | | 5 | 25 | 19 |
| `answers_wrong` | | | | 0 | 0 | 0 |
| `degraded_zone_count` after the load | | 15 | | 16 | | 0 |
| zones after the load | 36 | 16 | 36 | 16 | 36 | 17 |

The drivers of runs 1 to 3 reached the timeout and printed no report: run 1 in the warm-up, run 3 early in the window, and run 2 after the window.
Their figures come from the end of the driver's log: * is the mean of the window's intervals, and † is the last interval of 5 s. ≥ marks a lower bound,
and an empty cell is unknown or does not apply. `queries_failed` and `cut_regressions` were 0 in runs 4 to 6.

### Conclusions and limits

- **Runs 1 to 4 do not compare the versions.** Their vCPUs waited for the host for an average of 6 to 9 cores, and neither version reached the rate.
  The host wait in the first comparison was 3 to 88 s. No medians are given for that reason.
- **Run 6 gives no evidence that the regression is fixed.** It had no host wait, and its p99, maximum, `late_percent` and rate were worse than in all three runs of `c6a0f4c7`.
  It is one run with another seed on another instance, so it does not establish that `a12f78ef` is slower than `c6a0f4c7`.
- **Run 6 kept its second evaluators.** `degraded_zone_count` peaked at 12 early in the load, and was 0 or 1 in the last ten samples, where `c6a0f4c7` ended at 2 to 10.
  Nodes and driver took 29.2 of 32 vCPUs, and 30.9 in the last interval, in which the rate was 52,079. CPU saturation is the probable cause, but no profile was taken.
- In run 4, the overload caused 189 resets and 118,828 stale answers. The overloaded runs of 0.6.0 printed no counts to compare with.
