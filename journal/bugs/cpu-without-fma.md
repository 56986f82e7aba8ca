# B14: dense zones on a CPU without FMA

Without the instruction, the JVM computes `fma` with `BigDecimal`. `RingScreen` now multiplies and adds. That adds three roundings to a distance, whose margin is 33 units in the last
place, and one per fix to a sum, whose margin is 168. `ArchitectureTest` forbids `fma`.

Zone cores of `bench/engine/run --workload overlap --scale 0.001 --hotspot-size 5000 --port-pickups 300 --zones 1 --partitions 2 --seed 7`, on a shared Intel Xeon:

| | with `fma` | without |
| --- | --- | --- |
| default, 30 s after 20 s, only this class exchanged | 0.096, 0.101, 0.089 | 0.101, 0.099, 0.087 |
| `-XX:UseAVX=0`, the first 2 s, 0.6.0 against this version | 12.4, and 42.5 s to load | 1.7 |

So `fma` gained nothing measurable. With `-XX:UseAVX=0` the zone stays at 1.9 cores, 20 times its normal cost, so some other vector operation has no instruction there. It has
not been identified. A node now warns below AVX2. The warm-up's first stage, which took 2 to 3 s either way, does not show the bug.
