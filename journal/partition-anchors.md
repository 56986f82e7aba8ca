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
