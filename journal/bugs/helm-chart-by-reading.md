# F57: four defects of the Helm chart

Found by an independent tester of 0.7.0, a model, by reading the sources of Helm and Kubernetes. **Neither the defects nor the fixes have run on Kubernetes.** `deploy/tests/test_manifests.py` renders the chart with substituted lookups.

| Defect | Fix |
| --- | --- |
| `helm install --wait` timed out, because `WaitForFirstConsumer` storage binds the backups' claim only at the first backup. | A job mounts the claim once per image. A hook was rejected, because Helm deletes a hook's resource before it creates it again. |
| An upgrade deleted the `init` job, even after a failed installation, and a rollback ran it again. | An upgrade keeps a job that has succeeded, and replaces one that has not. |
| A `Parallel` StatefulSet restarts a pod while one with a lower index is down. | An upgrade is refused while a node is not ready. `kubectl rollout restart`, and a failure during an update, are still not covered. |
| A pod without a CPU limit counted its host's cores. | The JVM gets the CPU request. |

**Cost.** Helm needs the permission to list jobs and to read the StatefulSet. Tools that only render the chart get no lookups, and behave as before.
