# A new local node found its port taken

**Symptom.** `RecreatedClusterTest` failed once in CI: its first node could not bind port 20,447, which had been free a few seconds earlier.

**Cause.** `LoopbackPorts` drew a random range and checked that it was free. A port stays free until its node's JVM has started, and while the node is stopped,
so concurrent clusters could draw the same one. That this is what took the port is inferred: the log does not name the other process.

**Fix.** A user's processes take their ranges in turn from a cursor in a locked temporary file, so a port is not selected again before 22,000 others.
Six other tests bound port 0, closed it and passed it to a server. They now use that cursor, or ranges below 10,000 that only they use.

**Rejected.** A lock on each range would end with `cluster start`, while its nodes can be stopped later. A retry with other ports would not help a restart.

**Test.** `LoopbackPortsTest`. With random ranges, its 100 draws overlap.
