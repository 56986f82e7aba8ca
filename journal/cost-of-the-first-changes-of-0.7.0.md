# The cost of the first changes of 0.7.0

**Problem.** The new row format, fail-closed clocks, windows, labels, scopes, phase metrics and new library versions had
not run together at the full load on an idle machine. Each could add work for every update or query.

**Result.** On `anticorrelated`, `a74a4281` showed no higher latency and no more memory than 0.6.0 (`02ecdbc1`). Its nodes took 0.4 cores
more, or 2.4%. All six runs held the load, and no verified answer was wrong.

## Method

The machine was a virtual machine with 32 AMD EPYC vCPUs without AVX-512 and 128 GiB, on a shared host. It ran only the three nodes and
the driver. Each run had a new cluster with default settings, no TLS and a heap limit of 9 GiB per node. The versions ran alternately, three
times each, and no run was discarded. The driver of `a74a4281` measured both, because that of 0.6.0 has no end-to-end delay.

With the commits checked out as `start/` and `candidate/`, and each built by `bin/skyline --version`, one run in either directory is:

    directory=$(mktemp -d)
    bin/skyline cluster start --data-dir "$directory/cluster" --nodes 3 --partitions 40 --base-port 18100
    ../candidate/bin/skyline bench --url "$(jq -r '[.nodes[].url] | join(",")' "$directory/cluster/cluster.json")" \
        --workload anticorrelated --scale 1.0 --seed 701943 --warmup 35 --duration 45 --json
    bin/skyline cluster stop --data-dir "$directory/cluster"
    rm -rf "$directory"

## Runs

The columns are in the order of the runs. *Host wait* is the time that the vCPUs waited for the host's CPUs, summed over the whole run of about 190 s.

| field | 1: 0.6.0 | 2: `a74a4281` | 3: 0.6.0 | 4: `a74a4281` | 5: 0.6.0 | 6: `a74a4281` |
| --- | --- | --- | --- | --- | --- | --- |
| `updates_per_second` | 59,961 | 60,027 | 59,977 | 60,011 | 60,046 | 59,987 |
| `end_to_end_p50_ms` | 204 | 214 | 200 | 202 | 202 | 201 |
| `end_to_end_p99_ms` | 342 | 354 | 334 | 325 | 368 | 340 |
| `end_to_end_max_ms` | 794 | 725 | 679 | 641 | 866 | 738 |
| `late_percent` | 0 | 0 | 0 | 0 | 0 | 0 |
| `freshness_p99_ms` | 249 | 256 | 242 | 236 | 250 | 241 |
| `freshness_max_ms` | 485 | 538 | 525 | 470 | 680 | 574 |
| `ack_p99_ms` | 158 | 159 | 145 | 143 | 188 | 154 |
| `move_p99_ms` | 93 | 110 | 87 | 76 | 137 | 84 |
| `subscribe_p99_ms` | 100 | 131 | 98 | 79 | 183 | 95 |
| `server_cores` | 17.34 | 17.79 | 17.13 | 17.54 | 17.01 | 17.31 |
| `server_rss_mb` | 21,401 | 21,514 | 21,744 | 21,619 | 21,746 | 21,571 |
| `driver_cores` | 5.09 | 5.07 | 5.09 | 5.10 | 5.03 | 5.01 |
| `fleet_load_seconds` | 19.2 | 14.5 | 15.7 | 13.2 | 14.4 | 13.9 |
| `warmup_end_to_end_max_ms` | 7,028 | 4,972 | 2,422 | 4,192 | 3,451 | 4,464 |
| `answers_verified` | 28 | 27 | 30 | 31 | 30 | 32 |
| `answers_wrong` | 0 | 0 | 0 | 0 | 0 | 0 |
| host wait, s | 36 | 59 | 39 | 12 | 34 | 9 |

`updates_failed`, `queries_failed`, `stale_answers` and `cut_regressions` were 0 in every run.

## Medians and ranges

| field | 0.6.0 | `a74a4281` | the new median, against the range of 0.6.0 |
| --- | --- | --- | --- |
| `updates_per_second` | 59,977 (59,961–60,046) | 60,011 (59,987–60,027) | inside |
| `end_to_end_p99_ms` | 342 (334–368) | 340 (325–354) | inside |
| `end_to_end_max_ms` | 794 (679–866) | 725 (641–738) | inside |
| `late_percent` | 0 | 0 | equal |
| `freshness_p99_ms` | 248.6 (241.9–249.9) | 241.4 (235.8–256.0) | 0.5 ms below |
| `ack_p99_ms` | 158 (145–188) | 154 (143–159) | inside |
| `move_p99_ms` | 93 (87–137) | 84 (76–110) | 3 ms below |
| `server_cores` | 17.13 (17.01–17.34) | 17.54 (17.31–17.79) | 0.19 above |
| `server_rss_mb` | 21,744 (21,401–21,746) | 21,571 (21,514–21,619) | inside |
| `warmup_end_to_end_max_ms` | 3,451 (2,422–7,028) | 4,464 (4,192–4,972) | inside |

## Conclusions and limits

- **The CPU cost is probably real, and small.** Each new run took 0.31 to 0.44 cores more than the run before it, with both more and less
  host wait. The medians differ by 0.41 cores, against a range of 0.34 for 0.6.0, and the ranges overlap slightly. No profile was taken, so the cause is unknown.
- **The lower freshness and move latencies are no gain.** They differ by less than the width of the range of 0.6.0, and they follow the host wait:
  the new version was slower in the one pair in which it waited longer.
- **Both versions exceed 2 s during the warm-up, in every run.** `late_percent` covers only the measured window, so it does not show that.
  See [late answers at the start of a load](bugs/late-at-start-of-load.md).
- The workload uses no windows, labels, holds or tokens. It shows what those features cost a cluster that does not use them, and not the cost of their use.
- Only one workload and one seed ran, and the changes were not measured separately.
