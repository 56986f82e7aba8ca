# K24: nodes with less than a core may keep slow vector kernels

**Admitted by** the repository: [the demo goes stale on 2 vCPUs](restarts.md).

**Open.**

**Cause.** Such nodes collect no type profiles. That may be the mechanism of [K10](k10-hotspot-lags.md), where kernels allocated their vectors. Its fix was not measured on small nodes.

**Test.** `TypeProfileFlagsTest.nodeWithLessThanOneCoreCollectsProfiles` is expected to fail, and passes with one core per node. It shows only the flags that [were measured to slow the kernels](restarts.md#profiles-are-needed). Their effect depends on the compiler's timing, so no test shows it, or the stale demo.
