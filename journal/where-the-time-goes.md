# Where the time goes

## The question for several machines

`realtime` at scale 0.1 holds on one 32-core machine with 10.5 server cores, and scale 0.2 does not (162,000 of 200,000 updates/s in an
earlier run). The main job is ten times the first, so one machine cannot say:

**Does today's design hold 5,000,000 trucks, 1,000,000 updates/s and 150,000 queries? If not, which rate does it hold with that fleet
and those queries, and which limit breaks first?**

The size comes from the run at scale 0.1. Gateways took 2.1 cores, partition nodes 2.8, coordinators 5.6 and drivers 2.3. Times ten,
plus 5 µs for each of about ten zones that an update reaches, plus larger zones, that is about 35, 80 and 110 cores, and 25 for the
drivers. Ticks arrive in bursts and the network takes cores too, so the machines should stay near half of their CPU time: 10 gateways,
18 partition nodes, 23 coordinators, 8 drivers and a verifier, with 8 cores each.
