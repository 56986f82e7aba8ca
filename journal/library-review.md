# Review against the libraries

## Problem

`RaftHost` drives MicroRaft through its internal classes and defers every sync that the library expects to block. The
fault tests cover only the schedules that they draw. So `replication`, `peer`, `partition` and the gateway's server
settings were read, by a model that had not written them, against the sources of MicroRaft 0.9 (`RaftNodeImpl`,
`RaftState`, `RaftLog`, and the append, vote and query paths) and the HTTP/2 reset and gRPC timeout code of Armeria 1.35.
The source jars of gRPC did not resolve, so it was read later from its repository: see [gRPC](#grpc).

## Faults found

| fault | effect | fix | test |
| --- | --- | --- | --- |
| MicroRaft commits with 2 of 4 voters. | See below: an acknowledged update could be lost. | A padding voter | `MembershipTest`; fails without the fix |
| The deletion of a group reaches the log and the snapshot directory separately. After a crash between them, the log said "no state" and the file said otherwise. | The replica stopped at its first append if the group returned to the node. | The snapshot counts as the group's state, which rejoin treats as an old disk. | `MembershipTest`; fails without the fix |
| The data directory and the feed directories were created without a sync of their parents. | POSIX allows a power loss soon after the first start to drop the directory with all synced files. | `AtomicFiles.createDirectories` | None: the tests cannot drop directory entries. |
| `FetchSnapshot` ignored `isReady`. | gRPC copied the whole snapshot to direct memory, on the Raft thread. | `SnapshotSender` | `SnapshotSenderTest` |

### Four voters

Targets of four voters were refused, but a replacement or a growth passes through four. The group stays there if the
request times out or the leader changes, and while a fifth member catches up. Two copies of four break the promise of a
majority. They can also be overwritten:

1. A leads {A, B, C, D}, appends the removal of D to its own log only, and is cut off.
2. B is elected by B, C and D, and commits an update on B and D.
3. A campaigns under {A, B, C}, and C, which lacks the update, elects it.

Raft's single-member changes need each quorum of one membership to intersect each quorum of the next, and {B, D} does
not intersect {A, C}. The test shows the commit on two of four; this schedule is reasoned.

The quorum is computed in a final class. Clamping match indices would have covered commits but not reads. Instead an even
membership above two gets one more voter, which exists only in MicroRaft's view and never answers: 3 of those 5 are 3 of
the real 4, for commits, reads and elections alike. Stored memberships do not change.

## Checked, and correct

- Votes, append results and rejoin reports wait for the sync of the group's earlier writes. So a new leader's log is
  durable, as `LeaderState` assumes. Its own later entries count only after their sync.
- A truncation needs no record, also when the old entry's segment is deleted before the new entry is durable.
- A segment is synced before its successor exists, and a new segment's directory before its first frame counts.
- A snapshot, taken or received, is synced, renamed and its directory synced before the log drops what it covers.
- MicroRaft fails appended entries with `IndeterminateStateException` when it steps down, before any truncation. So
  `FAILED_PRECONDITION` really means that a command never applies.
- It logs and skips an exception from `runOperation`. The adapter stops the replica first.
- `Deliver` respects `isReady` and requests a bounded window. gRPC's own retries are off.

## gRPC

`peer` and `replication` were read against grpc-java at tag v1.85.1 (commit 54c634a), the version that the build uses. The reading covered
`KeepAliveManager`, `InternalSubchannel`, `PickFirstLoadBalancer`, `AbstractStream`, `ServerCalls` and `RetryingNameResolver`,
and the parts on connections, keep-alive and flow control of `ManagedChannelImpl`, `DnsNameResolver`, `ServerCallImpl` and the Netty
transport. The message framer and deframer were not read.

| mismatch | effect | fix | test |
| --- | --- | --- | --- |
| gRPC orders messages only within a call, and a client may send once it has the server's settings. The receiver took the stream with the latest *first batch* as a peer's current one. | If all bytes of a connection were delayed past its sender's restart, its old acknowledgements replaced the new stream and followed the rejoin request. The consequence, a commit that counts a lost copy, is reasoned. | The receiver numbers each stream and responds, and the sender waits for that. This adds one round trip per stream. | `ReplicationServiceTest`; failed before the fix |
| `DnsNameResolver` and the JDK each cache an address for 30 s, and the JDK a failure for 10 s. `resetConnectBackoff` does not bypass them. | A node that restarted at a new address under its old name was ready after 26, 31 and 31 s. | Caches of 1 s: 7 s three times, which is the node's own start. | By hand: two nodes on 2 vCPUs, loopback addresses and `jdk.net.hosts.file` |
| Each `resetConnectBackoff` repeats a failed lookup, and gRPC logs its stack trace. | One seed that did not resolve wrote 233 warnings and 250 KB in 25 s. | One warning per 10 s: 3 and 4 KB. | The same run |
| `NettyServerBuilder` raises a keep-alive interval below 10 s without notice. | The configured 5 s never applied. A server drops a silent peer after 15 s, not 10. | The code states 10 s. | None: no behavior changes. |
| A call waits while its channel is connecting, and a paused peer's kernel accepts the connection. A broken connection also gives `UNKNOWN` or `INTERNAL`. | `PeerChannels` promised `UNAVAILABLE`. The Raft, update and candidate streams already treat every status alike. | Its contract says so. | None |

Checked, and correct:

- With epoll, the client's keep-alive timeout also sets `TCP_USER_TIMEOUT`.
- The server permits the client's ping rate, and its limit on stream resets is off. So neither causes `RESOURCE_EXHAUSTED`.
- `flowControlWindow` turns automatic tuning off, and sets the stream window. The connection window is refilled on receipt, so a
  stream that is not read blocks no other.
- `TRANSIENT_FAILURE` lasts through later attempts, and `resetConnectBackoff` does not interrupt one. `enterIdle` replaces a stuck
  handshake, and reconnects at once if calls wait.
- With a cancel handler, a write to a cancelled call does not throw. `isReady` is false after a call is closed.

## Known, and left

- The JDK writes a heap buffer through a cached direct buffer of the same size. After a stall of the disk, the log
  writer can keep one of up to 64 MiB.
- `isReady` only says whether less than 32 KiB is queued. `BoundedSender` therefore counts the bytes since a stream was last ready,
  which overstates the backlog of a receiver that reads but never catches up. Its streams share [one limit](bugs/stalled-peers.md).
