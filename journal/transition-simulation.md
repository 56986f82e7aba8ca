# The simulation of transitions

## Problem

0.7.0 had [two](bugs/released-truck-stays-member.md) wrong [answers](bugs/kept-value-from-before-an-arrival.md) and an [endless loop](bugs/opening-burst-loops-forever.md), all in transitions of kept products.
`EvaluatorSimulation` had passed over them. It has one cause per step, a fixed memory limit, few shared pickups and no burst of openings under a low limit on work, and it checks only the answers.

## Design

| question | choice | rejected, and why |
| --- | --- | --- |
| Fix or delete kept products | Fix | They make some fleets 2 to 3 times cheaper, and the fixes are a few lines. |
| Where the states are | `ZoneStates`, derived from the engine's tables on demand | A stored state per truck would be one more thing to keep right, on the critical path. |
| Limits | 25 constants became `SizeLimits`, beside the 12 of `WorkLimits`. A seed draws each: a quarter at the minimum, a quarter at the default, and otherwise with an even logarithm. The memory budget changes the cache limit. | Changing the old simulation, whose seeds are regression tests |
| Pairs | Pairs of *events* in one tick: 7 causes, and the entry to and exit from each of 10 states. That gives 351 pairs, beside 154 single transitions. | All pairs of transitions. The rarest transition occurs about once in 150 seeds, so their pairs are out of reach. |
| Seeds in CI | Rounds of 200 until every count is positive, at most 4,000 | A fixed 400 had counts of 1, which any change of the engine could turn into 0. |

**What failed first.** Without further help, 400 seeds missed the transitions that depend on what a slot had measured before, such as from a group to dense. So a tick now prefers trucks that have just changed their state, and can undo a change.
With random moves alone, only 2 of 1,000 seeds found the release that loses a witness. Trucks that drive toward a standing pickup raised that to 6.

## Results

With one fix reverted at a time, in the seeds 0 to 999:

| reverted | failing seeds | the first ones | how it shows |
| --- | --- | --- | --- |
| The members of a released truck (F1) | 6 | 110, 248, 267 | A wrong answer |
| The value of a lower cutoff (F2) | 18 | 1, 24, 31 | The audit |
| Both fixes of the loop (F42) | 23 | 206, 243, 247 | The bound on batches |
| Only the loop's bound | 6 | 243, 454, 535 | The same |

It also found [two small defects](bugs/query-bytes-drift.md). After their fixes:

| run | seeds | failures |
| --- | --- | --- |
| The simulation before it had thresholds at the probabilities of members | 100,000 to 139,999, and 1,000,000 to 1,059,999 | 0 |
| With such thresholds in every seed | 300,000 to 309,999 | 8, all in the audit, which took a rebuilt frontier's 0 for an exact value. That is corrected. |
| The final simulation, with them in every fifth seed | 2,000,000 to 2,019,999 | 0 |
| A build with 31 further constants of zones set to tiny values | 200,000 to 214,999 | 0 |
| Each of the six kinds of `EvaluatorSimulation` | 700,000 to 701,499 | 0 |
| `Simulation`, in a build with 19 constants of partitions, feedback and the index set to tiny values | 500,000 to 505,999 | No wrong answer. Seed 505,334 needed more than the 10 rounds that it allows for catching up, so the run allowed 100. With the real constants that seed passes. |

**Not done.** The constants of those two builds are no parameters. A truck that a partition hides is only `ABSENT` here, and `Simulation` covers the hiding without an audit or counts of transitions.

## Cost

`bench/engine/run --mode table --scale 0.01`, with 0.7.0 and the new engine running at the same time on four AMD EPYC vCPUs, at a load average of 60 to 130. CPU µs per update in three runs:

| row | 0.7.0 | new | ratio of the medians |
| --- | --- | --- | --- |
| `independent` | 114, 191, 129 | 111, 158, 132 | 1.02 |
| `anticorrelated` | 108, 146, 132 | 124, 166, 130 | 0.98 |
| `resurface` | 128, 171, 138 | 123, 206, 147 | 1.07 |
| `hotspot` | 121, 159, 120 | 109, 147, 128 | 1.05 |
| `depot` | 127, 140, 109 | 170, 162, 91 | 1.27 |
| `metro` | 150, 161, 134 | 201, 169, 140 | 1.13 |
| `highway` | 209, 173, 138 | 210, 155, 156 | 0.91 |
| `realtime` | 69, 47, 60 | 80, 50, 60 | 1.00 |
| `world` | 170, 105, 139 | 216, 114, 117 | 0.84 |
| `surge` | 158, 101, 108 | 154, 112, 113 | 1.05 |
| `replay` | 118, 79, 86 | 104, 99, 94 | 1.15 |
| `dominant-pickups` | 124, 114, 107 | 124, 114, 104 | 1.00 |
| `carrier-repricing` | 152, 129, 116 | 144, 149, 111 | 1.12 |
| `long-burst` | 88, 79, 75 | 88, 78, 74 | 0.98 |
| `overlap` | 1,980, 2,167, 1,867 | 2,186, 1,870, 1,694 | 0.94 |

Each run verified 17 answers per row, and both versions shipped and sent the same numbers of entries. The median ratio is 1.02, but equal runs differ by up to 80%, so these runs cannot resolve a cost of a few percent.

`port-pickups` exceeded its 300 s of CPU time in both versions. With 1,000 pickups at scale 0.005 the counters of work were equal. Evaluation and moves took 3,063, 2,697, 2,420 and 2,523 µs in the second interval of four runs of 0.7.0,
and 3,339, 2,907, 2,409 and 2,527 µs in those of the new engine. The draws 7085 and 7233 of the sweep, which rely on kept products, took 1,651 and 1,825 µs before and 1,374 and 2,033 µs after, in one run each.
