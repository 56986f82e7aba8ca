# K24: nodes with less than a core may keep slow vector kernels

**Admitted by** the repository: [the demo goes stale on 2 vCPUs](restarts.md).

**Open.**

**Cause.** Such nodes collect no type profiles. That may be the mechanism of [K10](k10-hotspot-lags.md), where kernels allocated their vectors. Its fix was not measured on small nodes.

**Test.** None. The effect depends on the compiler's timing, so neither virtual time nor a work count shows it.
