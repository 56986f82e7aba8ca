# Feedback filters

[shared-feedback.md](shared-feedback.md) has the design that replaced this one.

## Problem

Local pruning ships too much. The study's figures, in trucks per zone of 32, anti-correlated: 1,783,504 with the min/max distance
test, 264,600 with the bisector test, 116,900 with ideal feedback, and 143,750 when trucks with fewer than 3 witnesses are kept.

## Options

| option | numbers | verdict |
| --- | --- | --- |
| A pool of strong points per zone; a truck is hidden by any two | Estimated 24 points a second lose support per zone, so nearly every cut would have two unsupported points and could not be proved valid. | Not built. |
| Explicit pairs of padded trucks, shared by many hidden trucks | A filter dies when either truck reprices, after about 100 s. Estimated saving: 20% of the traffic. Each shipped change would also scan about 800 filters. | Not built. |
| One 7-dimensional point per hidden truck, between it and two witnesses | Measured: 302,000 candidates per zone fall to 118,000, with 191,000 filters. | Chosen. |

A point that is as weak as its one truck allows can change supporters without telling the partition: only 0.07 retractions per
update remain.

## Where the remaining traffic comes from

Changes per update at scale 1.0 with 32 zones, in process:

| kind | count |
| --- | --- |
| change of a shipped truck | 1.77 |
| a truck starts to reach a zone | 0.73 |
| confirmation of a filter | 0.77 |
| a hidden or shipped truck stops reaching | 0.63 |
| a truck escapes its filter, or it is retracted | 0.18 |
| total shipped | 4.07 |
| hidden by filters | 2.50 |

Without feedback the same run would ship 5.75 (calculated from these counts), so the net saving is 29%. Price changes make trucks
enter and leave far zones all the time, and a filter addressed to one truck cannot catch an arrival. Shared filters could.

## Offers without a confirmation

The confirmations in that table are gone. A zone now hides the truck when it offers the filter, and keeps the filter until the
next change of that slot arrives. The offer says how many changes the zone had received, and the partition accepts it only if it
has sent none for the slot since. Ignoring an offer is always safe, so nothing needs an answer. A new candidate is hidden before
its certificate is built. Accepting an outdated offer is one of the faults that the simulation must catch.

Sharing filters between trucks was considered again and not built. On anti-correlated data a strong point dominates few trucks of
its own layer, so a zone would need an estimated 10,000 to 20,000 of them, and each partition would search them for every arrival.

## Failure

Keeping the filter of a truck that stops reaching the zone lowered shipping to 3.1 (with 25 zones). But the filters grew by 25,000
a second without levelling off: those trucks rarely return, and the saving was only deferred. Reverted.

## Reserve depth

`-Dskyline.reserveDepth` sets the number of supporters; 0 turns feedback off. With 2, the in-process run at scale 1.0 had 0 to 4
refetches per 5 s, each when two supporters weakened in one tick. [comparisons.md](comparisons.md) has the other depths.

## Saturated supporters

Filters used to take the two cheapest of six supporters. On `resurface` the five dominant trucks then supported most filters, although
ordinary trucks could have. When all five vanished at scale 1.0, a zone spent up to 530 ms on one thread finding that out, and its partitions shipped
the hidden trucks again. A truck that supports too many filters now comes last. In process at scale 0.4, seed 22, over the 2 s around that loss, one run each:

| limit per supporter | shipped per update (2.1 without the loss) | zone cores (1.3 without) |
| --- | --- | --- |
| none | 4.14 | 3.15 |
| 2,000 | 3.03 | 2.67 |
| 500 (chosen) | 2.88 | 2.58 |
| 100 | 2.86 | 2.62 |

Each zone still has one refetch, for the trucks that only the dominant ones hid. The rest is the change of the answers themselves: thousands
of members for each of 30,000 queries. At scale 0.6 on a busy machine two such losses peaked at 1.2 and 2.8 s, the second with collector pauses of up to 240 ms
while the heap grew.
