# K19: a query is not listed once a second

**Admitted by** the repository: [gaps of 1.9 to 3.4 s](cold-gateways.md#what-is-left) on restarted gateways.

**Open.** No fix has been tried since 0.2.0.

**Cause.** In the traced runs, a stream waited within a message of first answers that exceeded its reserve of the connection's window.

**Test.** None. A simulated gateway at a hundredth of its speed still listed every query within 0.8 s, and the simulation has no shared HTTP/2 window.
