# A blocked standard output leaves the cluster without a control leader

Found by an independent tester (a model).

**Symptom.** The reader of one node's output pipe stopped. That node won the next control election, and no control
leader worked until the pipe was read again.

**Cause.** The console appender was synchronous, so every thread that logged blocked. The Raft thread had nothing to
log, and kept the leadership.

**Fix.** Logback's `AsyncAppender` with `neverBlock` writes the log. gRPC's `java.util.logging` output takes the same
path. The message of a fatal error waits at most 1 s for standard error, because a superseded process must halt.

**Cost.** Entries are dropped once about 3,300 (INFO) or 4,096 are queued. A killed process loses the queued ones, and a
clean shutdown waits up to 2 s for them. gRPC's warnings move to standard output, and the stack trace of an unexpected
fatal error to standard error. The JVM's own warnings are still synchronous.

**Test.** `NodeLogTest.blockedOutputBlocksNoLoggingThread`.
