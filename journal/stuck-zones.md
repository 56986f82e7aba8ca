# Zones whose tick does not end

## Problem

An [endless loop](bugs/opening-burst-loops-forever.md) kept a zone's answers stale and a core busy, on both evaluators. Nothing was logged, and `status` listed no problem.

## The loops of a tick

A model read every loop of the engine that is not a plain pass over an array or the bits of a word. Only the one of that bug had no bound.

| loops | bound |
| --- | --- |
| Rings of `BoundFinder`, radii of `RivalSearch` and `WitnessFinder` | Each round multiplies a positive radius by at least 2, or divides it, up to a finite limit. A probe repeats a ring only if its count has halved. |
| `ProductExtender.extendBlock`, `BlockProver`, `FoundRivals.reduceWitnesses`, `ZoneReach` | Each round closes a lane, assigns a sector, or adds one of at most 8 witnesses. |
| `PartProver.searchCache`, `PairProver.raiseScoreLimit`, `FrontierUpdater.computeValue` | Each round takes a farther fix, a higher score or a later row. |
| `ProofEvaluator.evaluateQueries`, the waves of `StoredAnswers`, `ComparisonQueue` | Each round consumes a query, an owner or a factor. |
| `BatchQueues.releaseBatches` | Each round but the last lowers a count. |
| `Layout.findFreeLeaf`, `CellAllocator.allocateCell` | The leaves. Their callers rebuild a full table first. |
| Descents of trees, binary searches, `Selection` | The depth or the range |

## Design

| question | choice | rejected, and why |
| --- | --- | --- |
| How a task's age is measured | By the rounds of the maintenance timer | The clock would abort every running task after a pause of the process. CPU time would miss a deadlock. |
| When it is reported and aborted | After 10 s and 1 minute; for a loading zone after 1 and 10 minutes | One limit for both. A load is one task, and one that is always aborted never ends. |
| How the thread is freed | Each step and task of the zone's `Parallelism` throws after the abort. | Java has no way to stop a thread. An exit of the process would end both evaluators' nodes at once, since they get the same input, and with them a majority. |

**The limit.** A loop inside one task, which starts no step, cannot be aborted. Its zone is still replaced, but the thread and the zone's memory stay taken, and `status` keeps naming the zone and advises a restart.
On a node with one engine thread for zones, the replacement cannot run until then. The table above says why no such loop should exist.

## Result

With both fixes of that bug reverted, its script ran on one real node. The log had the warning after 10 s, and `status` named the zone. The abort came after 60 s, the thread ended 0.2 s later, and the zone was live and current again.
The message first had the stacks as text, whose line breaks the log replaces, so they are now an exception. `StuckZoneTest` and `StatusBuilderTest` cover it.
