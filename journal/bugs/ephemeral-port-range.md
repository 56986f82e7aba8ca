# K22: a restarted local node found its port taken

Admitted by the repository, in [the independent check](../independent-check.md).

**Symptom.** On a machine whose ephemeral ports begin at 16,384, an outgoing connection took the port of a stopped node.

**Cause.** `LoopbackPorts` assumed that they begin at 32,768.

**Fix.** It reads the kernel's range and selects ports outside it. If fewer than 500 unprivileged ports are outside, it uses 10,000 to 31,999 as before. Existing clusters and `--base-port` keep their ports.

**Cost.** None.

**Test.** `LoopbackPortsTest`.
