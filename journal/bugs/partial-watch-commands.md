# Unfinished watch commands exhausted the heap

**Found by** a model, from the code. On a node with a heap of 512 MB, 436 WebSockets that each sent 1 MB of a longer message ended the process with `OutOfMemoryError`.

**Cause.** Armeria holds a message until its end arrives. Only the size of one message had a limit, and empty fragments passed even that.

**Fix.** `PartialCommandBudget` counts the input since each stream's last complete command, in gRPC and WebSockets. Past the limit, the stream with the oldest part ends.
With the fix, the same script opened 900 connections, and the node held 16 MB for them.

**Cost.** One more copy of each gRPC command, since a slice would retain its whole read buffer.

**Test.** `PartialCommandTest`.
