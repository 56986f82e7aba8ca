# Resume

## Problem

Every loss of a gateway or a coordinator, and every disconnect, cost each affected query a scan of its zone (1.5 to 2 ms) and a whole
answer. After one kill at scale 1.0 that was 30 s of CPU time and about 1.5 GB, while an answer changes by about 1% a second.

## Options

Only the last was built. The figures of the others are estimates for `anticorrelated`: 7,300 members, and a gap of 3 s.

| option | state on the new coordinator | verdict |
| --- | --- | --- |
| The client sends a sketch of its answer, and the coordinator decodes the difference | None | It saves bytes, but still scans the zone. A packed stream and a gateway hold no answer to sketch, and deltas do not say whether an upsert is new. Exactness would rest on a hash. |
| Derive the delta from the tail of truck changes, and verify it by a checksum | The tail | Certificates exist only for the present. Comparing about 650 changed members with all others costs as much as a scan, and does not find the members that were dropped. Resending every touched truck is about a third of the answer, plus as many needless removals. |
| Keep deltas per query id, and log the query commands | Ordered commands | Exact. But it needs ids that outlive streams, a transfer of ownership from a gateway that has not noticed its client's loss, and a replay of moves. |
| Keep deltas by query parameters | An unordered set of parameters | Chosen. |

An answer is a function of its parameters and its cut, so the deltas of *any* query with equal parameters lead on from it. A resumed query
links to the other's history and takes nothing from it, so a half-open stream is no special case. No checksum is needed: a cut is either in the
zone's own sequence or the query is reset. A standby registers the parameters without a scan, and its replay produces the deltas.

The token holds the parameters of the held answer, because a client cannot cheaply know them while moves are in flight. It also holds the
shard of a hot zone, which a new gateway would otherwise draw again.

## What it would have got wrong

- **Equipment is not among a zone's query parameters.** A query that changed its equipment could have continued from another query's
  history in the new zone. The gateway names no held answer then.
- **A relocation races its source.** The old coordinator keeps advancing the client while the new one computes a delta from an earlier cut.
  A truck that came and went meanwhile would stay. The gateway holds the client for 200 ms, and reopens if the client has left the named answer.
- **Approximate probabilities.** A truck within the error bound of the threshold could be a member on one replica only, and would never be
  removed. The dense evaluation decides such pairs from scratch, and a resume resends the stored members.
- **`min_cut` cannot name the held answer.** Clients raise it to read their writes. So `resume.cut` is a field of its own.
- **A packed listener may clear its answer at a disconnect,** since version 0.1.0 promised it a reset. It resumes only if it says that it can.

A move discards its query's history. Keeping it would help only the moves that were answered and not delivered, a few milliseconds' worth.

## Gain

One of two gateways is killed. `anticorrelated` at scale 0.15 with 4,500 queries, `--fault external`, one node with all other roles, and the
recorder, all on one 8-vCPU AMD EPYC VM. The runs alternate, and differ only in whether the recorder's listeners resume. None had a wrong answer.

| | resets | sent by the other gateway in the 4 s after the kill | in the next 4 s | longest period with an answer over 2 s late |
| --- | --- | --- | --- | --- |
| resume | 2, 2, 1 | 52, 52, 57 MB | 65, 51, 51 MB | 369, 0, 0 ms |
| reset | 2,290, 2,250, 2,260 | 138, 219, 142 MB | 59, 52, 51 MB | 412, 1,183, 839 ms |

With the gateway paused instead, 4,496 queries resumed and 4 were reset (one run).

Three nodes with all roles, at scale 0.02 on a busy machine, one run each. The share of the queries that were reset:

| | kill | restart | pause |
| --- | --- | --- | --- |
| resume alone | 38% and 60% | 61% | 60% |
| with the zone log | 0.2% and 0% | 0.2% | 0% |

## Cost

Deltas are bytes in shared chunks, linked per query. As objects, 300,000 a second would survive into the old generation. One node at scale
0.15 on that VM, alternating with a build that skips the append:

| | cores | RSS | freshness p99 |
| --- | --- | --- | --- |
| with the log | 2.23, 2.16, 2.24 | 1,906, 2,112, 1,992 MB | 230, 229, 230 ms |
| without | 2.14, 1.98, 2.24 | 1,790, 2,037, 1,797 MB | 228, 228, 228 ms |

That is 4% on average, about the spread of the runs, and more than a copy of 13 MB/s explains. It was not profiled.

## Not solved: `listing` on cold gateways

Three of those seven gateway runs failed the `listing` verdict, with and without resume. So does `restart-all`. Stack samples after a restart
show a cold event loop working through queued unary calls, for 2.2 s of wall time and 0.43 s of CPU time, while its timers wait. Four
JVMs that compile at once gave the 8-vCPU VM a load of 27.

**Wrong guess:** that Netty's long passes were the cause. One read of 32 KB per pass and a task quantum of 100 ms gave 125 violations instead
of 146, and stalls of 4.2 s instead of 6.8 s (one run each), so neither was kept.
