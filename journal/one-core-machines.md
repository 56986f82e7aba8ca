# The brief's load on one-core machines

## The question for several machines

This was written before the machines were borrowed. 100 one-core machines held the brief's load before epochs and second evaluators existed, with a freshness p99 of 280 ms.
Now every answer waits for the slowest of its partitions' streams, and each zone runs twice. One machine runs at most about 30 nodes, which share their CPUs and have no slow host among them,
and the simulation of 1,000 nodes counts only messages.

**Do 250 one-core machines hold `anticorrelated` at scale 1.0 with default settings, with a p99 no worse than that of 100, while machines are killed and cut off?**

The cluster has 250 nodes, three drivers and a verifier. 1,000 machines are worth their cost only once 250 hold.
