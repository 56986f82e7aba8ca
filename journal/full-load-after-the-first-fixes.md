# The full load after the first fixes of 0.8.0

**Question.** Have the fixes of the engine, the memory ledger and the keyed digests cost the full load anything?

One machine of 32 vCPUs ran three nodes and the driver, with nothing else running. One sample showed 6% of steal time. Each row is one run of `bench --workload NAME --seed SEED` with default settings, so these are checks and not figures to publish.
No update or query failed, and none of the 140 verified answers was wrong.

| workload | seed | build | held | p99, ms | maximum, ms | start's maximum, ms | server cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `anticorrelated` | 81001 | cc5c7d02 | yes | 304 | 690 | 1,614 | 21.6 |
| `anticorrelated` | 81011 | a217402f | yes | 466 | 1,027 | 1,318 | 22.9 |
| | 81011 | 0.7.0 | yes | 1,108 | 2,646 | 1,740 | 22.0 |
| `depot` | 81003 | cc5c7d02 | **no** | 2,791 | 5,988 | 2,278 | 21.5 |
| | 81003 | 0.7.0 | **no** | 2,024 | 5,813 | 5,440 | 19.8 |
| `metro` | 81013 | a217402f | yes | 303 | 645 | 2,512 | 20.7 |
| `hotspot` | 81012 | a217402f | yes | 731 | 2,932 | 4,683 | 20.1 |
| `dispatch` | 81002 | cc5c7d02 | **no** | 3,680 | 7,014 | 8,880 | 23.3 |
| `highway` | 81014 | a217402f | **no** | 11,117 | 14,990 | 22,803 | 24.1 |
| `overlap` | 81015 | a217402f | **no** | 9,953 | 19,998 | 33,638 | 21.8 |

- The new build took 0.9 and 1.7 more cores in the two pairs. Two pairs cannot tell a cost from noise, and it was not traced.
- `depot` with this seed falls behind at second 20 of the measurement in both builds. The cause was not examined.
- [0.7.0's runs](runs-of-0.7.0.md) did not hold `dispatch`, `highway` or `overlap` either.
- `independent`, `resurface`, `world` and the variants did not run at the full load. [The engine benchmark](transition-simulation.md) ran the engine's changes on each workload at a small scale.
