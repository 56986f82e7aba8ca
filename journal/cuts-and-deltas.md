# Cuts, streams and deltas

## Handoff copies

The study let the target take updates before the source released the truck. That needs epochs in the engine, announcements of
adoptions, and a rule that frozen copies are never witnesses. Here a truck takes no update from freeze to settle, about four
commits, so its two copies are equal at every closed cut and the zone only counts an id once. With 500 handoffs a second about 40
of 2,000,000 trucks wait at any time (estimate).

Batches still end before each dependent entry. The study measured a p99 cut age of 3 s without that rule and 100 ms with it.

## Finding leaders

A coordinator subscribes to every node that hosts partitions, and each streams those that it leads. The alternative, following
leader hints, adds a discovery delay to each failover. The price is one stream per pair of coordinator and partition node.

## Deltas per query or per tile

The study proposed sending a tile's delta once per gateway. Per-query deltas measure 5 million entries a second at scale 1.0, about
100 MB/s with details, which the gateways must copy to their clients in any case. Encoding them at the coordinator in the client's
format leaves gateways nothing to do but concatenate, and keeps the tile tree private to one thread.

## Storing answers

30,000 answers of 7,500 members are 225 million entries. None is stored. Factors are multiplied in slot order, so evaluating the
state before a change reproduces the value last sent bit for bit.

## Antipodes

Near a truck's antipode, squared chords differ by less than the centimetre rounding for trucks up to 1 km apart. A margin of 5 m is
enough up to 170 degrees. Zones that come nearer use 1 km, and partitions keep a second index with that margin only while the cube
face opposite the US has a query.

## The simulation

The first 1,000 seeds passed at once, which proved little. One planted fault then survived: a negative `Ball.MARGIN`. The compiler
had inlined the constant into the other classes, so the fault was never planted. Shrinking the cloud's radius by 5% instead is caught,
as are a dropped sub-threshold rival, a skipped support check and an ignored handoff dependency.

100,000 seeds then found a real bug, in seeds 131874 and 189900. An event compared a rival's true curve before and after, but the
verdicts of the fixed tiles follow from the certificate's list. A rival that entered the list while its curve stayed undecided for a
tile left the truck certain there, and the next pickup move got probability 1. Events now describe the list. An assertion that the
recorded verdicts equal the certificate's catches the old code within 400 seeds.

The next 100,000 seeds found a regression in four seeds. Merging three sector tests into one kernel had made the test for a witness
strict. A witness exactly at its truck's antipode has no direction and so got no slack: it equalled its own bound, and its removal went
unnoticed. Bounds now always have slack. An assertion that every guarded sector has a witness catches the old code at seed 129.
