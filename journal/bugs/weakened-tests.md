# K26: tests that had been weakened

Admitted by the repository, after [a model's review](../independent-check.md#tests-changed-since-07c8b65).
The checks are back, and two of them fail. No product code changed, so those resets (K20) are open.

| exemption | now | result at 680f803b |
| --- | --- | --- |
| Clients never return to a cut-off gateway | `SingleEventScenario` makes them leave once, as before. They then follow the libraries' reachability rule. | Passes |
| The bounds exclude the clients' detection | `StrictScenarioTest.boundsIncludeTheDetectionOfACutOffGateway` uses only that rule, with the same bounds. | The bounds held in 28 of 28 runs. |
| `UnloggedAnswers` | `isolationResetsNoQuery`, expected to fail | 5 of 16 seeds reset a query. |
| No event meets a zone split | `killAfterAZoneChangeResetsNoQuery`, expected to fail. It counts unlogged answers too. | The map changed in 2 of 12 seeds, and one of those reset a query. |
| `listing` does not count on a slowed gateway | `slowGatewayListsEveryQuery` slows all nodes 100 times. | Passes in 12 of 12 seeds, so it does not show K19. A client leaves a silent stream after 800 ms. |

**Failed attempt.** Leaving once without the reachability rule missed the bound after a link loss in 7 of 12 seeds, by up to 1.7 s. That model
waits for 3 s of stale frames, which no library does. The model's reachability probes take no network time.

**Not restored.**

- `FaultRunTest` still ignores its five verdicts on wall-clock delays, which cannot be deterministic on a loaded machine. `ClusterSimulationTest` checks
  `freshness`, `rejoin_freshness` and `listing` on virtual time, where `no_mixing` covers the other two. It does not model a cold JVM.
- `SingleEventScenario` still allows resets after `REBOOT`, `LINK_LOSS` and `SECOND_RESTART`.
- `RandomFaultScenario` still exempts `listing` on a slowed gateway.
