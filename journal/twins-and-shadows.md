# Twins and shadows

## Problem

A failure started the work. A standby held a zone's trucks, and built its certificates only after the owner had failed. At the full load the maximum
end-to-end delay was 9.4 s after a kill, 6.6 s after a pause and 35 s with one slow node. [Gray faults](gray-faults-and-targets.md) has the small-scale figures, and
[takeover](takeover.md) and [the zone log](zone-log.md) have the three versions of cold standbys. Their code is in f4cf2960, and 85c7dc05 deletes it.

## Design

A zone has two evaluators that exchange nothing. A gateway opens each query on both: a source, and a shadow that only logs. Every change of evaluator is one step, the promotion of a shadow.

| question | choice | rejected, and why |
| --- | --- | --- |
| How a promotion hands over | The roles change at once. The old source becomes the shadow, so a promotion that gets no answer is undone by the same rule. | Freezing the client until the new evaluator agrees, as relocations did. That needed deferrals, holds that double, and a count of late answers. |
| Who knows that a shadow is level | The gateway, from the cuts of both streams | A request that the coordinator may decline costs a round trip per attempt. |
| What "behind" means | The source has lacked three of the shadow's cuts for 200 ms, or one for 800 ms, and the shadow is not behind by the same rule. | Epoch numbers. They rise on an idle fleet without a frame, and they hide a missing partition. |
| The shadow has skipped the client's cut | It patches from the last common cut; see below. | Delivering only at cuts that both have published makes every answer wait for the slower evaluator. |
| Which evaluator has the sources | The one outside the gateway's lane | The route's first for all gateways; see below. |
| When a move's shadow opens | With the move, beside the old shadow | After the client has the answer. Failures in the following 200 ms reset that query. |
| When a fallback loads a zone | Once the gateway has reached every partition after the failure | A fixed delay of 400 ms with a check for isolation at the coordinator |

### Patching from a common cut

The study's promotion needed the client's exact cut. But a busy evaluator skips odd epochs, and each decides that alone.

Let *a* be the last cut that both have published, *c* the client's, and *b* the shadow's latest. The gateway sends the changes that it has forwarded in (*a*, *c*], and the shadow
has its own in (*a*, *b*]. A truck in neither is the same at all three cuts. One in the shadow's log gets its state at *b*. That leaves the trucks that changed and changed back
within the skipped cuts, for which the shadow runs one scan. A window with such a truck is reset instead.

It costs nothing per query while nothing fails: the gateway keeps the last 8 frames of each zone, and indexes them at the first promotion.

### Clients of a lost gateway

Such a client has no frames to patch from, so some evaluator must have its exact cut. Three rules see to that, and each came from a seed that failed without it.

- A source lies outside its gateway's lane, so the two do not fail together, and the resume token names it. If it has left the route, the route's first evaluator is tried, because a replacement has no history.
- Streams [flush at even epochs](flush-at-epochs.md), which both evaluators usually publish.
- An isolated node publishes a cut or two that no other has. Its gateway promoted that evaluator after 800 ms, and 20 to 23% of all queries were reset when the clients left, in 3 of 8 seeds. A client now gets
  no cut from a new source in the gateway's lane until that has published three, or the gateway has reached every partition, or 5 s have passed. With 1.5 s, moves were answered there, and reset later.

## The simulation

`FailoverTargetTest`, in virtual time, with 3 or 6 nodes and 20 queries each, so one reset misses a target. The figures for standbys are from [gray faults](gray-faults-and-targets.md), with 20 seeds.
Those for twins have epochs, streams from every replica and the replacement of slow leaders too, so they do not show the gain of twins alone.

| fault | standbys: median / worst maximum delay, ms | twins, 12 seeds: range, ms | seeds with a reset or a missed target |
| --- | --- | --- | --- |
| `kill` | 284 / 466 | 180 to 264 | 0 |
| `pause` | 1158 / 1434 | 814 to 1066 | 0 |
| `partition` | 2004 / 2120 | 1286 to 1629 | 0 |
| `one-way-partition` | 2037 / 2207 | 1239 to 1634 | 0 |
| `link-loss` | 2662 / 3286 | 638 to 1974 | 0 |
| `slow-node` | 1948 / 2812 | 788 to 1389 | 0 |
| `site-loss` | 1421 / 1645 | 952 to 1199 | 0 |

`link-loss` comes within 26 ms of its target. `clientsThatLeaveAnIsolatedGatewayResume` and `isolationResetsNoQuery` have passed 100 seeds each.

`ShadowPromotionTest` breaks the answer streams while evaluators skip cuts. The checker finds both planted defects: a promotion that names a later cut than its client's,
and one that omits the later changes. A first version delayed threads by up to 60 ms, and not one promotion needed a patch. Delaying a tenth of the candidate messages by 150 ms does it.

## The full load

`anticorrelated` at scale 1.0, with 3 nodes on 32 vCPUs. Each column is one run, and other programs competed for the CPUs in all but the first.
The cost of the second evaluator, which should be at most 5 cores, is **not established**: no run kept both evaluators and held the load.

| | standbys | one evaluator, 500eaebc | default, a678b257 | no shedding, 4dee0da2 |
| --- | --- | --- | --- | --- |
| queries with a shadow | none | none | 5%, after shedding | nearly all |
| server cores | 17.3 to 17.8 | 14.6 | 13.5 to 14 | 19.7, all that were free |
| resident memory | 21.6 GB | 17.1 GB | 18.8 to 19.5 GB | 25 GB |
| end-to-end p99 | 340 ms | 438 ms | 267 to 296 ms in the quietest 5 s | 12 s |
| maximum after a kill | 9.4 s | not run | 6.8 s, with 5% of the queries reset | overloaded before the kill |
| wrong answers | 0 | 0 | 0 of 30 | 0 of 18 |

### Two overloaded evaluators

In the last run ticks took up to 2 s, and the evaluators of a zone kept overtaking each other. The gateways followed the leader, with 3,300 promotions and 800 resets a second, which added to the load.
Some moves had no answer for 70 s, probably because each promotion put them at the end of another queue.

An evaluator that has fallen behind three times, with less than 30 s between them, now counts as overloaded. The other must stay behind it for 5 s before its queries leave. A healthy evaluator takes over
as fast as before. `ZoneProgressTest` has the rule, which has not run at the full load.

## Saturation is no isolation

In [run C](where-the-time-goes.md), saturated gateways reported that they did not reach a partition, and their clients saturated the next. Such a gateway now reports `unsettled`.

The first rule asked only whether all replicas were reachable. A node that receives but cannot send passes that test, because frames keep arriving, and its clients stayed for 4.8 s instead of 1.5 s.
The evidence must be a reply to a request of its own. The probes on answer streams have no deadline, so their replies arrive however late. A gateway without queries sends none, and reports as before.
This was tested with a fake fleet, and not on a saturated network.

## What is lost

- A zone cannot move while a partition has no replica that streams, because the new evaluator has no log to start from. It stays where it is.
- With one evaluator, a failure resets the zone's queries.

## Open

[Failover under load](failover-under-load.md) changes the rules for isolated gateways and overloaded evaluators.

- With one evaluator, 1 of 20 seeds of a node's restart reset one query. The cause is not known.
- A shadow with details encodes each changed member, although it could log the record and encode at the promotion.
- The rules for lag do not scale with the long ticks of one-core machines, where 800 ms are four epochs.
