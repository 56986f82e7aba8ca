# A control voter at a new address stopped a restarted cluster, and `status` advised a forced recovery

**Found by** a tester, a model, on real processes.

**Symptom.** All nodes stopped, and a control voter that was no seed started with its directory at a new address. No node became ready. `status` advised `--force-recovery-without`, which can lose acknowledged updates.
The manual required a change of `seeds` only if control had no majority without that node.

**Cause.** A restarted replica must hear from every voter. The others dial the address in their view, and refuse Raft streams from another one. Only a control leader records a new address.

**Fix of the advice.** A node that gets a member's report from another address adds that to its own report for 30 s. `status` advises no forced recovery without that member.
For a control voter it names the address, and the change of `seeds` once no other voter is down. The manual has the right condition.

**The first version of that fix gave false advice.** Another tester, a model, found both cases on real processes.

| case | cause | fix |
| --- | --- | --- |
| Two control voters were down, and a gateway moved. `status` advised a restart of the control nodes. After that, 83 of 300 updates were acknowledged instead of 223. | Every moved member was named. A restarted replica must hear from every voter, so the restart stopped more partitions. | Only control voters are named. While another voter is down, the advice is to start that one first. |
| The former machine of a replaced voter started, and exited. `status` called its address the new one. | The sender was recorded before the check of the process fence. | A superseded process is not recorded. |

**Open.** The cluster still waits for that change. Letting each node accept the new address by itself was rejected, and not built: the former process may only be cut off, so two nodes could count different processes as one voter.
That is what the process fence prevents. A safe version needs the other voters to agree on the address before they have a leader.

**Cost.** One optional field in the report, which is normally empty.

**Tests.** `NewAddressTest`. Each of its four cases about `status` failed before its fix. `clusterResumesWithoutAChangeOfSeeds` is expected to fail.
