# Reads failed at every retry on a slow link

**Found by** a model, from the code, and confirmed in the simulation.

**Cause.** A feed page of 512 KiB had 1.5 s at each replica, and the search for a truck whose directory is unreachable had 300 ms. On a slower link, no attempt could succeed.

**Fix.** After the usual attempts, a node that timed out but answers pings gets one more call: 20 s for a page, and 1.5 s for the trucks that are still missing. Longer first timeouts would have delayed the failover from a silent node.

**Cost.** On such a link, each page first spends up to 4.5 s on the short attempts. A first search during an outage can take 1.5 s longer, until the monitor has found the node unreachable.

The timeouts of all reads also [grow with the round trip](updates-on-slow-links.md#fixed-timeouts).

**Test.** `SlowLinkReadTest`, on virtual time. No real link was slowed.
