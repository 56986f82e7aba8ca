# Certificates for any fleet

## Problem

A certificate listed every rival that could matter at any pickup and threshold. That is quadratic where clouds overlap: 20,000 equal trucks, a
yard, or one fix on another continent, whose ball overlaps every cloud. Nodes ran out of memory. On `metro`, zones took 4.7 cores at
scale 0.1, against 0.24 on `independent`.

## Options

| option | verdict |
| --- | --- |
| Build the complete list, then reduce it to a proof (the prototype) | Not built: the build itself reads a whole yard, and a member keeps its long list. |
| No certificate for weak trucks; search from the pickup when a member leaves | Not built: the search has no bound unless each weak truck has a reach, which needs the witnesses again. |
| Hand every costly truck to the [dense proofs](../docs/dev/engine.md#dense-trucks) | 3 to 7 times slower on the fleets below that are no port. |
| Partial certificates that grow by proofs, with stored values and watched discs for members | Chosen. No list exceeds a limit, and a member costs a search only when a fix enters or leaves its disc. |

A stored value replaces the rule that a probability is a pure function, for these trucks only. The same store serves split clouds, whose parts' certificates
change at different times within a batch. A truck that changes its method or its group is removed by one side and upserted by the other, and the upsert cancels
the removal. So no pair of methods needs code for its transition.

## What each step gains by itself

Zone cores of `bench/engine/run --scale 0.1 --zones 6 --partitions 10`, with one step turned off and without dense proofs. A workload's runs ran at the
same time on a machine with a load average of 30 to 40, once each, so 10% is noise.

| turned off | `metro` | `depot` | other |
| --- | --- | --- | --- |
| nothing | 0.39 | 0.35 | |
| Partial past 16 overlapping or 256 listed rivals | 0.41 | 0.46 | |
| Partial where few pickups are within the bounds | 0.61 | 0.49 | `independent`: 0.29 against 0.23 |
| Split clouds | 0.41 | 0.67 | `far-fixes` at scale 0.02: 0.26 against 0.10 |
| Groups of equal trucks | | 0.43 | `identical` at scale 0.02: 0.13 against 0.07 |
| No events for equal fixes with new times or criteria | 0.44 | 0.37 | |
| Few witnesses for a closed truck | 0.41 | | |
| A sample before a large ring | 0.38 | | |

The steps overlap, so no row shows the old cost. The first version, with the limits, parts, groups
and equal fixes, took `metro` from 4.7 to 0.98 zone cores with three zones.

Smaller changes, counted per change of a zone on `metro`:

| change | count | before | after |
| --- | --- | --- | --- |
| A partial certificate tries its old witnesses, then one sampled ring | rivals visited | 451 | 124 |
| A change of criteria skips the ranks that it does not cross | index hits in partitions | 202 | 43 |
| A closed truck lists a greedy cover, and every eighth event tests a long list against the pickups (made together) | index hits; certificates changed | 147; 5.8 | 37; 3.2 |
| A sample before a large ring | rivals visited in a build from scratch | 282 | 124 |
| The fixed tiles classify partial certificates too | cores for moves at scale 0.25 | 0.13 | 0.09 |
| [No padding in partitions](partition-anchors.md#the-padding-was-removed) | changes shipped per update | 3.2 | 1.9 |

## Results

Cores of `bench/engine/run --scale 1 --seed 7311 --intervals 12,6 --partition-tick-ms 50 --zone-tick-ms 100`, second interval, one run each on an otherwise idle
machine with 8 EPYC vCPUs. The aim was about 5 on `independent` and `metro`, 7 on `anticorrelated` and 9 on the others.

| workload | partitions | zones | moves | shipped per update |
| --- | --- | --- | --- | --- |
| `independent` | 1.7 | 3.5 | 0.4 | 1.3 |
| `anticorrelated` | 1.9 | 5.2 | 1.4 | 2.7 |
| `hotspot` | 1.8 | 5.9 | 1.7 | 2.7 |
| `metro` | 2.6 | 7.7 | 0.6 | 1.7 |
| `depot` | 2.0 | 6.9 | 0.6 | 2.7 |

The profile of `metro` is flat: builds, the search for affected certificates, the tile tree and partitions take a tenth to a fifth each. An overlap limit of 6, a slack of 30%
and a least reach of 1,500 m in partitions gained nothing.

The sweep of seeds 1 to 200 has a median of 125 µs per update. 14 draws cost more than five times that, the worst that finished 15 times, and 40, 147 and 200 did not finish in 30 s of CPU time. These three
and the worst have clouds of a kilometre or more among many pickups: each change of a listed rival proves its truck again for every pickup, and a member searches the index again. Strong trucks that get most updates are the other cause.

Loading partitions and zones at scale 0.2 takes 8 s of CPU time instead of 22 on `metro`. On `anticorrelated` it takes 6.3 s instead of 5.1, and in a cold JVM 16 instead of 12; those
figures include the change of the zone's assembler. A first answer there takes 1.3 ms, as before.

## Wide clouds among many pickups

Counted per update on six of the worst draws: 390 to 1,900 dirty pairs, of which 1 to 9% were members. On seed 200 the searches read 128,000 trucks and applied 920,
because the index knows only the balls around clouds. Zone cores of `--workload random --scale 0.02 --partitions 8 --zones 4 --intervals 3,4` under a profiler, on a shared machine:

| version | seed 200 | 40 | 147 | 22 | 104 |
| --- | --- | --- | --- | --- | --- |
| Before, two runs | 15.4, 15.5 | 2.2, 2.9 | 3.2, 3.7 | 1.8, 1.9 | 0.9 |
| A float bound for 16 pickups at a time, and a cache of the rivals' fixes for one truck's searches | 6.1 | 1.8 | 2.4 | 1.8 | 1.0 |
| Also watches that keep their unlisted rivals, and one loop for a rival's distances and weights | 4.1 | 1.8 | 3.0 | 1.6 | 1.0 |

Only seed 200 is clearly outside the noise. In its profiles, the bound cut the listed rivals from 11 to 5 s, the cache the searches from 77 to 21 s, and the watches those to 4 s.
The bound gains less than its width: an owner has only 9 to 38 dirty pairs on average, and decoding its list takes a third of the time.
Seeds 22, 104 and 147 update strong trucks, which changes 80 to 200 certificates per update instead of 10. Nothing here addresses that.

The sweep before and after these changes together with the [ring sums](dense-overlap.md) of dense trucks. Each row is one machine of 8 EPYC vCPUs with six workers. No answer was wrong.

| seeds | median, µs per update | over five times the median, with timeouts | timeouts |
| --- | --- | --- | --- |
| 1 to 200 | 111, 115 | 18, 17 | 3, 2 |
| 1 to 200 | 121, 118 | 17, 15 | 3, 2 |
| 1001 to 1200 | 111, 120 | 15, 13 | 4, 2 |

Seeds 40, 200, 1020 and 1107 still time out, and 147 costs 23 to 26 times the median. [A later change](sweep-outliers.md) replaced the float bound and the limits of delegation.

## Wrong guesses and failures

- **Partial certificates for unreached trucks seemed to gain 7%.** Only rebuilt certificates changed their kind, and the long ones are rarely rebuilt. Events now review them.
- **A search that gave up and started again kept its rivals.** Bounds are rounded down after each group, so a rival found twice could raise its own bound, be listed twice, and
  leave only once. The evaluator's simulation found it within 100 seeds.
- **Sampling every large ring** made a build of `anticorrelated` a fifth slower: its matches are spread over many leaves, which the second search reads again. The sample now depends on their number.
- **Halving a ring that holds too many trucks** cut visits by 7%. A sample of it cut them by half.
- **Delegation by cost alone.** Strong trucks beside a yard also cost many products, and the dense proofs read their whole yard for each: `depot` at scale 1.0 did not finish. Delegation now needs 48 pickups
  near the cloud, and at most two overlapping rivals for each. Zone cores without that last rule, with it, and without delegation: 9.2, 1.6 and 1.2 on `random` seed 130, and 7.6, 2.3 and 2.1 on seed 40.
  It costs a port of 20,000 trucks and 400 pickups 22%.
- **Ties that are not equal.** Trucks with equal criteria and one shared fix are all members, and each read all the others. A search now records the distance within which no rival dominates, for the next
  truck with the same criteria and pickup.
- **A planted fault that 400 seeds missed:** a closed, listed truck whose price opens it was not entered in other lists. It has a direct test.
- 4 instead of 16 saved rivals per pickup, and 1,024 instead of 4,096 visits before a search gives up, changed nothing.

Not built: exact witnesses among equal single fixes, since one proof rival does the same.
