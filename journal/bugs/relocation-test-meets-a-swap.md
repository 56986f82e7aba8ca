# The relocation test took a periodic swap for an endless relocation

**Found by** CI, after unrelated changes had shifted the simulation's random draws. `SlowRelocationTest` saw two openings in the 5 s in which it allowed none.

**Cause.** The test was wrong. Each query promotes its shadow without a cause every 10 minutes on average, and then returns. Logging showed exactly those two promotions of one query. About 1 seed in 80 has one in that interval.

**Fix.** The seed and the times are unchanged. The interval may now have one such pair, but no new registration and nothing on the drained node.

**A second defect.** A model that checked this change found that the test drained the node of the last opening, which was a shadow, so no source moved. Two planted defects, a relocation that never promotes and one that retries without end, passed.
The test now drains the node of the last source, with which that model saw both fail.
