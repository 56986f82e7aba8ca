# Padded balls in partitions

## Problem

Partitions took a quarter of the engine's time, only to learn which zones a truck reaches. Four updates in five move a truck by
about 500 m, which rarely changes that. A partition's certificates need only be conservative, so a padded ball can stand for the cloud.

## Options

`bench/engine/run --scale 0.2 --zones 5 --partitions 8 --seed 11`, seconds 16 to 46, the three runs at the same time on shared cores.

| padding | partition cores | zone cores | shipped per update |
| --- | --- | --- | --- |
| none | 0.37 | 0.90 | 1.58 |
| 1 km | 0.29 | 0.92 | 1.60 |
| 2 km (chosen) | 0.25 | 0.90 | 1.61 |

The ball lies ahead of the truck by 80% of the padding, so a truck that keeps its heading stays inside for almost twice as far.

I expected a gain of 60%. But price changes cause most rebuilds, and a new ball jumps farther than a witness's slack.

## Failure

The first version padded a truck only from its first move on, when its heading is known. The average truck moves every 40 s,
so seconds 10 to 16 at scale 0.5 took 1.30 cores instead of 0.99. Every truck is now padded from the start.

## Rings that take in a city

`independent` at scale 1.0 with seed 8102 fell behind without bound: 288 s at the p99 after five minutes, on 19 cores. Partitions took
6.8 cores instead of 2, three quarters of it in searches for witnesses. With independent criteria most trucks have many dominators,
and a growing ring can go from a few to thousands in one step. A partition has one thread, so one such region probably held back every
cut. The in-process benchmark had shown only 2.6 cores, and the cluster had not run this workload at this scale since the engine's rewrite.

A partition needs only some witnesses, so it now visits an even sample of a ring. In process at scale 0.32, partitions took 0.84
cores without a limit, 0.57 with 256 trucks and 0.52 with 96, and shipped 1.26, 1.26 and 1.28 changes per update. The limit is 128.
On the cluster, partitions then took 3.8 cores, and the p99 was 204 ms over 25 s. Two longer runs gave 876 ms and, on a
contended host, 25 s, and no further cause of delay was found. With 32 sectors and sampling before a ring is listed, five minutes on a new seed gave 189 ms.

## The padding was removed

On `metro`, zones are a few kilometres wide, and two padded balls put every bound at least 4 km out. Each truck then reached three zones.
Cores of `bench/engine/run --scale 0.25` with 25 zones and 40 partitions, each pair at the same time on a busy machine, one run each:

| workload | padding | partitions | zones | shipped per update | candidates per zone |
| --- | --- | --- | --- | --- | --- |
| `metro` | 2 km | 0.66 | 1.63 | 3.23 | 61,500 |
| | 1 km | 0.58 | 1.48 | 2.61 | 49,000 |
| | none | 0.48 | 1.14 | 1.86 | 33,200 |
| `independent` | 2 km | 0.30 | 0.79 | 2.16 | 41,200 |
| | none | 0.37 | 0.68 | 1.59 | 29,500 |
| `anticorrelated` | 2 km | 0.46 | 1.30 | 4.50 | 80,600 |
| | none | 0.55 | 1.28 | 4.08 | 71,600 |

The least reach fell with the padding, from 3 km to 1 km and 500 m. Without padding the sum is about the same or lower, and less is shipped. The first
measurement had only five zones, whose borders few trucks are near, and no hours that change with each position, which rebuild a padded certificate anyway.
