# Workloads that are not the engine's best case

## Problem

The first four workloads share one geography and one narrow cloud, and the engine held them at 225 ms. Fleets from an
independent generator broke the 2 s promise without a fault, or ended the nodes. Only descriptions and figures of those
fleets were available, so new workloads had to be calibrated until they failed alike.

All figures are single runs of the engine of 0.1.0, on a 32-vCPU AMD EPYC virtual machine with a load average of 7 to 65
from other work. Differences below a factor of 2 mean little. Cores are those of `bench/engine/run`, seed 101, in the
second of two intervals of 1 s, unless a row names a cluster. Clusters had three nodes with 3 GB of heap each, and seed 7.

## One generator with parameters

A second generator for `metro` would have repeated the update stream, and a sweep would have needed a third. Instead a
`Profile` holds every distribution: a named workload is a constant, and `random` draws one. So each draw of the sweep also
runs on a cluster. The four earlier workloads generate the same bytes as before, checked by a checksum over the fleet,
100 s of updates, the queries and 3,000 moves, with and without five variants.

## Do the failures reproduce?

| load | the independent generator | this one |
| --- | --- | --- |
| `metro` | 33 engine cores at scale 1 | 8.9 cores at scale 0.25, where `independent` takes 1.4. At scale 1 it exhausts a heap of 14 GB before its first result. |
| `depot`, scale 0.02 | cluster: p99 3.2 s on 7.7 cores; 43 engine cores | cluster: p99 2.0 s, max 2.3 s, on 8.8 cores; 5.4 engine cores |
| `depot`, scale 0.05 | cluster: 67 s | cluster: gateways fall silent, and no interval is measured within 90 s |
| `identical` | nodes exit with `OutOfMemoryError` | `OutOfMemoryError` with a heap of 3 GB, on `independent` at scale 0.01 |
| `far-fixes` | 100,000 trucks: every region lags 6 s | 40,000 trucks: 51 cores instead of 0.35. 100,000 trucks: no result in 80 s, against a whole run in 12 s. |
| `overlap` | cluster: p99 29 s with 25 pickups | cluster, scale 0.025: an answer was 10 s old after 10 s of measuring, when the run was ended |
| `overlap`, one zone, with 1 pickup per 50 trucks at the port | 290 cores at 50,000 trucks, already with threshold proofs | 0.6 cores at 5,000 trucks, 8.7 at 10,000, and 81 at 20,000 (first interval) |
| `dominant-churn` | 1 GB/s to clients at scale 1 | 4.4 million entries/s at scale 0.1 instead of 0.3 million, with one refetch per zone and cycle |

`depot` matches on the cluster, but costs an eighth of the other fleet in process; the cause is unknown. `--variant
far-fixes` is the harder test of distant fixes. `many-far-fixes` was not timed.

## Calibration, and wrong guesses

- The first `metro` was far too dense: widths of 0.25 times those of `independent`, and a tail of σ = 1.4, took 106 cores at
  scale 0.25 (first interval). At scale 0.05 it had looked harmless, at 1.6 cores. The cost grows faster than the density, so a
  small scale hides it. A quarter of the width at a sixteenth of the scale has the same density, and guided the choice:

  | width at scale 1 | tail σ | cores at scale 0.0625, times 16 |
  | --- | --- | --- |
  | 0.8 | 1.2 | 41 |
  | 0.6 | 1.0 | 40 |
  | **0.6** | **1.2** | **62** |

- Yards were expected to set the cost of `depot` at scale 0.02. They do not: 24 to 48 yards, 1 to 100,000 clouds per yard
  and 2 to 4 tariff values all took 4.0 to 5.5 cores. Only one cloud with one tariff differed: it exhausted 2.5 GB.
- Eight dominant trucks that each chose their next change independently gave 2.1 million entries/s at scale 0.1, because
  some truck was dominant most of the time. Weakening all at once gives 4.4 million.
- A first cluster run of `depot` showed a p99 of 21 s. It was void: the nodes were of 0.1.0, and refused the newer driver's moves.
- `bench/engine/run` used a wildcard class path, which loaded stale jars after the version changed.

## The oracle

It compared each fix of each pair of remaining trucks, and computed the distances again each time. At the port of `overlap`
almost no truck has a witness. Three changes, which were measured only together:

- Each truck's distances are sorted once, so a rival costs a merge instead of a product of the fix counts.
- Trucks with equal criteria, distances and weights are one class, whose factor is raised to its size.
- A truck is left once its partial product is below the threshold. Its exact probability is computed if someone asks for it.

None approximates. Over 2,000,000 trucks an answer takes at most 2.6 s on `metro` and `depot`, 1.4 s with 20,000 identical
members, 3.2 s at the port of `overlap`, and 2.8 s there at threshold 1e-6 with 27,311 members.

## The sweep

A thread cannot be stopped or given a heap limit, so draws run in child processes. A process is reused until a draw ends
it, because a new one must compile the engine again. The limit is on CPU time, so that a busy machine does not fail draws.

Of a first 12 draws, with 15 s and 1.5 GB each, 5 timed out, 2 ran out of memory, and the others took 54 to 938 µs per
update. Ranking failures as infinitely expensive made the median infinite and all ratios 0, so they are listed apart.

At scale 0.02 a draw has 40,000 trucks. The range of widths reaches the density of `metro` at scale 1, but answers are
smaller, and a port has at most 10,000 trucks. Only the encoding of entries is subtracted as the cost of output, so a draw with
a large output still ranks somewhat too high.
