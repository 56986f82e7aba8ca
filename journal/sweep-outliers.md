# The worst draws of the sweep

## Problem

The worst of 200 [random fleets](workloads.md#the-sweep) should cost at most five times the median. 13 to 17 cost more, and seeds 40, 147, 200, 1020 and 1107
timed out. **The target is still missed**; see [Results](#results).

All times are CPU µs per update of single runs, on 32 shared EPYC vCPUs at a load average of 40 to 140. Equal runs differed by up to 40%, so
only the counts and the large ratios are firm.

| kind of draw | seeds | per update | cause |
| --- | --- | --- | --- |
| Delegated without need | 152, 133, 88, 192, 96 | 30 to 120 dense pairs | A dense truck pays for each change of a rival near it, also where it is in no answer. |
| Wide clouds among many pickups | 40, 147, 200, 130, 2 | 250 to 4,000 evaluated pairs, mostly of non-members | A rival was copied and decoded for each pickup. The float bound could not use ties or groups: on seed 22, 327 of 532 pairs passed it, and 43 were members. |
| Most updates hit the strongest trucks | 22, 104, 27, 160, 6 | 80 to 140 events, 20 to 45 builds | Those trucks are witnesses of hundreds of others. The median draw has about 10 events. |
| A full port at thresholds near 1e-5 | 1020, 1107 | 18,000 to 20,000 dense factors | Seed 1020 changes 2,087 entries per update. Two factors for each would already take about four medians. |

## What each change gains by itself

| change | gain |
| --- | --- |
| Exact products for 16 pickups at a time replace the float bound, and serve complete certificates too | Single-pickup products on seed 22: 480 to 90; on 147: 792 to 109. Rivals that proofs apply one pickup at a time on 200: 18,196 to 1,550. The time fell by only 0 to 20%. |
| Discs of watches by column | Their share of seed 200's profile: 13% to 3% |
| Prefetched Bloom filters of index hits | Firing's share of `metro`: 8% to 5% |
| An overlap needs 40,000 fixes instead of 6,000 | 152: 1,365 to 660. 88: 875 to 310. 133: 650 to 310. 192: 570 to 180. 40: 2,490 to 1,690. 1107 got slower, 6,460 to 7,960, so a threshold below 0.01 lowers the limit. |
| A single truck needs 192 pickups instead of 48, and four times the work | 130: 1,630 to 1,100. Seeds 3, 41, 54 and 96 take 30 to 40% less without delegation. It costs other draws more; see the results. |
| A complete certificate without pickups keeps its witnesses instead of searching | Such builds on `metro`: 17 to 5 µs per update after 6 s. After 15 s the zones gain 3%. |
| Every second event reviews a list of 12, not every eighth one of 16 | 7 to 9% fewer events on `metro`, `depot` and `independent` |
| Partial past 8 overlapping rivals, not 16 | Seeds 2 and 160: 17 to 20%. None on the named workloads. |

## Tried and dropped

| idea | result |
| --- | --- |
| No delegation at all | Better or within the noise on most draws. But 1107 took 11,050 instead of 6,460, and 1020 did not finish. |
| Avoid witnesses and proofs that change often | No fewer events: 144 and 145 on seed 22. An update makes a strong truck weak, so the next one hits another. |
| Keep the proofs when a crowded truck searches for new witnesses | Up to half the searches, but up to 12% more events at those trucks. 0 to 6% of the time. |
| Skip the hash look-ups of pairs without a watch | 5% on seeds 40 and 200, for one more invariant |
| Count only the work for members toward delegation | 200: 4,000 to 2,970; 40: 1,540 to 2,260 |
| Samples of 48 instead of 128 trucks in partitions | A quarter off their searches, but 4% more candidates in zones |
| 128 proofs per list, 3 rivals per pickup, or more growth of a crowded reach | Within the noise |

The first guess was that the block kernel would gain ten times, as its arithmetic does. But a block runs until its hardest lane is decided, which is 18 to 20 rivals.
The rest of these profiles is flat: searches of members, hash look-ups, the tile tree and cache misses take a tenth each. A next step for wide
clouds is an index of fixes, since a search on seed 200 reads 300 trucks.

## Results

`bench/engine/run --mode sweep`, one run each. No verified answer was wrong.

| version | seeds | median | over five times the median, with timeouts | timeouts | worst that finished |
| --- | --- | --- | --- | --- | --- |
| Before, at a higher machine load | 1 to 200 | 165 | 15 | 3 | 13 times |
| After; these seeds guided the changes | 1 to 200 | 122 | 9 | 1 | 19 times (147, a timeout before) |
| After, but with 48 pickups | 2001 to 2200 | 160 | 5 | 1 | 6 times |
| After; unseen seeds | 3001 to 3200 | 122 | 15 | 6 | 12 times |

**The new delegation rule is too strict for some fleets.** The six timeouts of the unseen range, without a limit and on an idle machine:

| seed | 3055 | 3059 | 3090 | 3097 | 3142 | 3165 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 1,960 | 3,960 | 4,860 | 4,580 | 2,460 | no result |
| after | 1,930 | 3,210 | **11,980** | 2,700 | **4,220** | 6,210 |

3090 and 3142 have clouds of up to 13 and 21 fixes and many members, and are no longer delegated. Counts of fixes and pickups do not predict which method is cheaper.
The rule should compare both measured costs, and return a truck whose dense proofs cost more.

The named workloads, at `--scale 0.1 --seed 9117 --partitions 8 --zones 4 --partition-tick-ms 50 --zone-tick-ms 100 --intervals 10,6`, ship the same changes as before.
Only `metro` gains more than the noise, and its profile is flat: builds take a fifth, and partitions a quarter.

| workload | events per update, before and after | zone cores, before and after |
| --- | --- | --- |
| `independent` | 9.2, 8.3 | 0.28, 0.27 |
| `anticorrelated` | 9.8, 9.6 | 0.38, 0.39 |
| `metro` | 11.4, 9.8 | 0.46, 0.39 |
| `depot` | 9.2, 7.9 | 0.39, 0.37 |
| `hotspot` | 10.1, 9.9 | 0.39, 0.38 |

The port of `overlap` with 1,000 pickups does the same dense work as before, within 1%.
