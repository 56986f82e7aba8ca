# How the benchmark measures freshness and verifies answers

## Problem

Freshness is defined over (update, query) pairs. At scale 1.0 there are 60,000 × 30,000 = 1.8 billion pairs a second, and
all answers together hold 220 million entries. The driver shares a machine with the cluster and should use about 6 cores.
Figures are from one shared 32-core machine that was busy with other work; those marked as estimates are arithmetic.

## Freshness

| option | cost at scale 1.0 | verdict |
| --- | --- | --- |
| every pair | 1.8 billion histogram records/s (estimate) | impossible |
| the age of each delivered cut | 250,000 records/s (estimate) | Another quantity: it omits the wait for the next frame, and a stalled query contributes nothing. |
| 1% of the queries, all updates | 18 million records/s (estimate) | One slow zone can be missing from the sample. |
| 200 sampled updates/s, all queries | 6 million records/s | Built first. In a profile at scale 0.5 (an overloaded run), histogram recording was the top method, with 27% of the driver's Java samples. |
| 200 sampled updates/s, each with 3,000 queries in rotation | 600,000 records/s | Chosen. Every query and every update can appear, and all pairs have the same chance. |

A sample cannot give the maximum, and the 2 s promise is about the maximum. It is computed exactly instead. When a query's
cut is replaced, the oldest pair of that query is the earliest acknowledgement that the replaced cut excludes. Only an
acknowledgement that raises its partition's highest sequence can be that one, so each partition keeps a sorted list of
those, and a galloping search from its end finds it. The search had 4% of the samples in the same profile.
`FreshnessTrackerTest` compares both results with the definition over all pairs, with reordered acknowledgements and a
query that stops receiving frames.

Pairs, moves and subscriptions that are outstanding 10 s after the window are recorded with their age. Dropping them would
make a hung cluster look fast. The load continues during those 10 s, because an idle cluster would finish the last pairs
faster than a loaded one.

## What went wrong

- The first run reported an acknowledgement p99 of 1,983 ms and a driver lag p99 of 368 ms at scale 0.1. The driver was
  logging every HTTP/2 frame at debug level. Without the logging they were 117 ms and 2 ms, on a machine that was also less
  busy. The driver's own lag is therefore a reported field.
- In that run the freshness median was 62 ms, lower than the healthy run's 71 ms. Freshness starts at the acknowledgement,
  so late acknowledgements lower it. It means nothing without `ack_p99_ms` and `load_held`.
- `load_held` first required only the rate. A run with an acknowledgement p99 of 3.3 s passed, because its backlog cleared
  inside the window. It now also requires a p99 of at most 1 s.

## The fleet at a cut

| option | for | against |
| --- | --- | --- |
| the driver's own acknowledged updates | Independent of the cluster: a lost update shows as a wrong answer if it affects a sampled one. No server cost. | A retry after an unknown outcome gives only an upper bound on its sequence, so some cuts are undetermined. Needs an empty cluster and one writer. |
| an export and the change feeds | Exact under faults, with other writers and with several drivers. | Trusts the cluster's records, and reading every update again is charged to `server_cores`. |
| each shard logs its acknowledgements, and the merge verifies slice by slice | Memory for one slice only. | Not during the run, and about 180 MB of logs per minute at scale 10 (estimate). Not built. |

The first is the default and the second is used whenever the first does not apply. Both keep one fleet and only move it
forward: the verifier takes the next answer whose cut includes the fleet's cut. That avoids keeping versions.

## The oracle

A pairwise oracle would compare 2,000,000 trucks with 7,000 members per answer. The oracle instead sorts by distance, and
keeps a table of the lowest price per (rating, hours) among the trucks that are wholly nearer, so the witness test is one
look-up. The definition is then applied pairwise to the trucks that remain. On one core, at scale 1.0, seed 7, means over
12 pickups at threshold 0.3:

| workload | seconds per answer | answer size | [design study](design-study.md) | probability below 1 | design study |
| --- | --- | --- | --- | --- | --- |
| independent | 1.5 | 351 | 319 | 6 | 2 |
| anticorrelated | 2.4 | 7,569 | 7,310 | 28 | 26 |
| hotspot, at the port | 2.4 | 7,701 | | 585 | |

The fleet takes 305 bytes of heap per truck with compressed pointers, the generator included, which extrapolates to 6 GB
for 20,000,000 trucks. A run at that size has not been made.

## The dominant trucks of `resurface`

The first guess was a cost of 0.2 in each criterion, which beats about half of the fleet. All five together hid only 820 of
7,420 members per answer: members lie mostly at the edges of the trade-off surface, with one cost near 0, where such a truck
does not beat them. At 0.1 they hide 1,756 on average over all pickups, and up to 2,976.
