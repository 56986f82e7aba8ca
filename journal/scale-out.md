# Scaling out

The question was which bottleneck appears next as load and machines grow. [earlier-runs.md](earlier-runs.md#more-machines) has the
hardware and the last figures, and [baseline.md](baseline.md) the first ones. Every figure is from a single run.

## Bottlenecks, in the order found

1. **The driver's collector.** At scale 1.0 everything stalled for 3 to 5 s at a time, the driver's progress lines too.
   ZGC's heap is shared memory in small pages, and their first touch is slow on virtual machines: pre-touching 16 GB had
   not finished after 95 s. Huge pages for shared memory did not help (6 GB, over 20 s). G1 with huge pages and
   pre-touched heaps, on drivers and nodes together, cut the fleet's load from 26 s to 10 s and the freshness p99 from
   31 s to 0.9 s, but paused the driver for 200 ms. A young generation of 300 MB with a tenuring threshold of 1 brought
   the driver's lag under 100 ms. The gains of the nodes' and the driver's flags were not separated.
2. **One driver.** It receives about 150 MB/s at scale 1.0. On 8 × 8 it lagged by 2 to 4 s on the three workloads with
   large answers. Three drivers lag by 20 to 50 ms.
3. **One thread per zone.** Single zones stayed 10 to 50 s behind. A limit of 50,000 trucks per zone did not help: 6.0
   changes shipped per update instead of 4.5, and a p99 near 1.8 s. Sharing a lagging zone's batches among threads
   (`22c25a7`) changed the p99 of `burst` from 12.3 to 7.5 s, of `limits` from 8.8 to 3.6 s, of `repricing` from 19 to 15 s,
   of a hot spot of 50,000 from 10.1 to 2.6 s, and of `wide-clouds` from 71 to 80 s.
4. **Overload that feeds itself on 2-core machines.** First false failovers reloaded zones, which `78a4dc8` backs off. Control
   also divided busy zones until there were 224, with 13 changes shipped per update, which `b62d2ca` addresses.
   2-core machines were not measured after that commit.
5. **Cost that grows with the machine count.** `anticorrelated` at scale 0.1 takes 4.8 cores on 3 machines,
   7.9 on 8 and 14.3 on 16. Scale 0.5 takes 13 on 3 machines and 29 on 21. The likely causes, not isolated, are more zones,
   and a stream from every partition to every zone.
6. **Shipping that grows with the load.** This is open: 3.4 changes per update at scale 1, and 7.2 at scale 3.
7. **Zone takeover.** After a kill, writes resume in about 1.5 s, but some queries are 10 to 15 s behind. Fallback
   coordinators hold no copy of a zone, so loading it is the likely cause.
8. **Messages between all pairs of nodes.** With the faster engine, scale 1.0 on 20 × 2 with all roles on every node fell
   40 s behind, with cold JVMs and again with warm ones. Compilers took 3 to 6 cores, the peers' network threads 5, and the
   machines' tunnels a quarter of a core each; one machine showed 43% steal. Two changes were made together: ticks four times
   as long on such machines, and one role per node, which leaves fewer pairs and less code to compile. 24 × 2 then held that
   load with a p99 of 785 ms on 18.7 cores. The five gateways were the busiest, at 85%. Fewer machines were not tried.
9. **Zones of more than one core.** Scale 3 in 28 zones on 12 × 8 never caught up, and two zones had retracted all their
   filters; see [rebalancing.md](rebalancing.md). With the default zone size, which gives 78 in the US, and one role per node,
   18 × 8 held the rate with a p99 of 2 s, because its three partition nodes were saturated. 24 × 8 gave 393 ms on 63 cores.
10. **Snapshots at a change of leader.** [Inventories](inventories.md) have since replaced them. A new leader sends
    each zone every truck that reaches it, about 3 MB, although the zone hides nine tenths of them at once. At scale 3 that is an
    estimated 270 MB per partition and 5 GB per lost partition node, and it grows with the square of the load. In one run,
    writes were slow for 15 s after that loss, and the cuts had not recovered 25 s later. In another, the cuts advanced slowly for
    25 s and then not at all for 35 s, while control moved five more leaders and a coordinator was lost too. The loss of a
    site then ended both runs without a recovery.
11. **Retractions during an outage.** In the first of those runs, zones that waited for a silent partition counted each further
    filter of it that lost support as a refetch round, and so retracted all filters, up to 1.3 million candidates each. A round
    now lasts until its filters are resolved. The second run had that fix.

12. **Pairs of a truck and a zone.** This is open. About a sixth of a partition's trucks have no local witness towards a far zone, so a
    zone holds about 8,000 filters per partition: 250,000 at scale 1, and 1,000,000 at scale 3. Shipping, a zone's memory and its loading time
    all grow with that, and at scale 10 would be about ten times those of scale 1. Two designs could bound it, and neither is built:
    filters that all far partitions share, or witnesses from neighbouring regions in a partition's certificates.

## A mistake in the method

Up to 26 clusters ran at once to save time, and their machines evidently shared hosts. When the others ended, scale 2 fell
from 80 to 40 cores and from a p99 of 6 s to 165 ms. Scale 1.0 on 5 × 8 fell from 28 to 18.5 cores and to about 200 ms. These
intervals lasted 35 and 20 s, so they are no results, but an undisturbed run may do much better than the published ones. Scale 3
was measured only under that contention, so 10 times the load and 1,000 machines were not tried. Run one cluster at a time.

## Simulation

Seeds 100,000 to 199,999 found two faults that no cluster run sampled. A range of seeds stops at its first failure.

| commit | failing seeds | fix |
| --- | --- | --- |
| `c204c1d` | 131874, 189900 | `8c32577` |
| `b998ddd` | 141612, 173671, 176277, 181337, all of which pass at `c204c1d` | `768a145` |
| `768a145` | none, with assertions on; 30,486,113 answers verified | |
