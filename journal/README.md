# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. An entry describes the code of its time;
the [manual](../docs) describes today's. [bugs/](bugs) has one entry per single bug, under a descriptive name.

## Measurements and method

- [Where the time goes](where-the-time-goes.md)
- [Where the time goes after the redesign](where-the-time-goes-after-the-redesign.md)
- [Where the time goes after the speed work](where-the-time-goes-after-the-speed-work.md)
- [Where the time goes after the work on the write path](where-the-time-goes-after-the-write-path-work.md)
- [The cost of the first changes of 0.7.0](cost-of-the-first-changes-of-0.7.0.md)
- [The cost of the redesign](cost-of-the-redesign.md)
- [The cost of the speed work](cost-of-the-speed-work.md)
- [The runs of 0.7.0](runs-of-0.7.0.md)
- [The full load after the first fixes of 0.8.0](full-load-after-the-first-fixes.md)
- [Figures of 0.2.0 to 0.6.0](figures-before-0.7.0.md)
- [How the benchmark measures freshness and verifies answers](measuring-method.md)
- [Measuring a frame's delay end to end](end-to-end-delay.md)
- [Workloads that are not the engine's best case](workloads.md)
- [Workloads that model real fleets](real-fleet-workloads.md)
- [The baseline](baseline.md)
- [The design study](design-study.md)
- [Runs of version 0.1.0 and before](earlier-runs.md)
- [Runs during the work on version 0.2.0](runs-of-the-redesign.md)
- [Runs of the engine benchmark](engine-runs.md)
- [Engine mechanisms and parameters](comparisons.md)
- [The worst draws of the sweep](sweep-outliers.md)
- [A regression on `hotspot`](hotspot-regression.md)
- [What grows with the scale, and what holds the memory](engine-growth-and-memory.md)
- [Scaling out](scale-out.md)
- [The brief's load on one-core machines](one-core-machines.md)
- [Gray faults, and what clients notice of a fault](gray-faults-and-targets.md)

## Engine

- [One certificate per truck](certificates.md)
- [Certificates for any fleet](partial-certificates.md)
- [Certificates on roads and across continents](roads.md)
- [First builds without pickups](first-builds.md)
- [The steady cost of real fleets](steady-cost-of-real-fleets.md)
- [Events by their exposed sectors, and what a small move still costs](exposed-events.md)
- [Kept products](kept-products.md)
- [Pickup moves](pickup-moves.md)
- [The engine's index and memory layout](engine-memory-layout.md)
- [Trucks whose clouds overlap](dense-overlap.md)
- [Short proofs for dense trucks](dense-proofs.md)
- [Padded balls in partitions](partition-anchors.md)
- [Pruning in partitions: safe regions, masks and short witness lists](partition-pruning.md)
- [Feedback filters](feedback.md)
- [Shared feedback](shared-feedback.md)
- [A refetch within its epoch](prompt-refetches.md)
- [Cuts, streams and deltas](cuts-and-deltas.md)
- [A zone that needs more than one core](hot-zones.md)
- [Ticks on all free cores](parallel-ticks.md)
- [Tick lengths, and other costs of the steady load](tick-lengths.md)
- [Flushing at epochs](flush-at-epochs.md)
- [Timers in series](timers-in-series.md)
- [Ticks and placement on one-core machines](tick-schedule.md)
- [Windows at the zone](windows.md)
- [Filters by tags and carriers](query-filters.md)
- [The simulation of transitions](transition-simulation.md)
- [Zones whose tick does not end](stuck-zones.md)

## Data and the write path

- [Update rules that do not depend on arrival order, and exact backups](update-order.md)
- [Partition rows and the apply path](partition-rows.md)
- [Frozen rules, and one form of a tombstone](frozen-rules-and-one-tombstone.md)
- [Holds in the truck's log](holds-in-the-trucks-log.md)
- [The carrier and the tags in the engine's record](labels-in-the-record.md)
- [Clocks fail closed](clocks-fail-closed.md)
- [Directory and handoff](directory-and-handoff.md)
- [Routing updates](update-routing.md)
- [The write path at full load](write-path.md)
- [Why updates queued in the clients](write-latency.md)
- [Disk space of the log and the feed](disk-space.md)
- [Change feed](change-feed.md)
- [One change feed](one-change-feed.md)
- [A restore is not a merge](backup-and-restore.md)
- [The order of the sink's records](kafka-positions.md)

## Replication and control

- [Raft library: MicroRaft over one log, not Ratis](replication-library.md)
- [The shared write-ahead log](replication-log.md)
- [Rejoin](replication-rejoin.md)
- [Silent voters](silent-voters.md)
- [Restarts](restarts.md)
- [The control group's protocol](control-plane.md)
- [Cluster identity and versions](cluster-identity.md)
- [Only `skyline init` creates a cluster](explicit-founding.md)
- [`skyline recover` replaces forced recovery and control's merges](operator-recovery.md)
- [Zone and region placement](zone-and-region-placement.md)
- [Moving zones and leaders under load](rebalancing.md)
- [Role pools](role-pools.md)
- [Lanes, and the placement of two evaluators per zone](lanes-and-evaluators.md)
- [Placement by CPU time](placement-by-cpu-time.md)
- [Regions and zones that do not assume the US](regions-from-the-data.md)
- [Adding partitions to a running cluster](adding-partitions.md)
- [What no node can prevent after a rollback or a recovery](limits-of-recovery.md)
- [The cost of an idle replica](idle-replicas.md)

## Failover

- [Twins and shadows](twins-and-shadows.md)
- [Epochs, and streams from every replica](epochs.md)
- [Failover under load](failover-under-load.md)
- [Faults at the full load](faults-at-the-full-load.md)
- [Gray leaders](gray-leaders.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Fresh answers after a kill](failover.md)
- [Failover at full load](inventories.md)
- [Takeovers and new leaders](takeover.md)
- [The zone log, and passive standbys](zone-log.md)
- [Resume](resume.md)
- [One liveness service](liveness.md)
- [Where failover time goes](silent-failures.md)
- [Recovery in the cluster simulation](cluster-recovery.md)

## Gateways, overload and memory

- [Gateway fan-out](gateway-fan-out.md)
- [The bytes and cycles from a zone to its client](compact-frames.md)
- [JSON](gateway-json.md)
- [Failover, pacing and slow clients](gateway-query-routing.md)
- [Deciding `stale`](gateway-staleness.md)
- [Shared changes](shared-changes.md)
- [Cold gateways](cold-gateways.md)
- [One window for write admission](write-admission.md)
- [One ledger and one pool for memory](memory-ledger-and-pool.md)
- [The burst window](burst-window.md)
- [Overload and cold start](overload-and-cold-start.md)
- [The first seconds of a load](cold-start.md)
- [The start of a load with two evaluators](start-of-a-load.md)
- [Overload budgets](overload-budgets.md)
- [Collector, heap and zone loading](memory.md)
- [Memory admission by reported bytes](memory-admission.md)
- [Scopes, JWTs and credentials that reload](scopes-and-tokens.md)
- [Stops and starts behind load balancers](stops-behind-load-balancers.md)
- [The Kafka connectors](kafka-connectors.md)
- [One ledger for the heap](one-ledger.md)
- [What one client can still do to another](limits-between-clients.md)

## Clients, command line and console

- [Client: order per truck through retries](client-retries.md)
- [The launcher: start-up time and builds](launcher.md)
- [Import: grouping CSV rows into updates](import-grouping.md)
- [A line break in a CSV cell needs an option](csv-line-breaks.md)
- [Columns that change the meaning of other columns](csv-qualifier-columns.md)
- [Keeping the console smooth with 10,000 rows](console-rendering.md)
- [The console as a board](console-board.md)

## Tests and reviews

- [Fault tests](fault-tests.md)
- [Simulation of the server](server-simulation.md)
- [The search for a truck's replay](history-search.md)
- [Fuzzing the parsers](fuzzing.md)
- [The independent check of 0.2.0](independent-check.md)
- [The independent check of 0.7.0](independent-check-0.7.0.md)
- [The independent check of the redesign](independent-check-of-the-redesign.md)
- [The independent check of the speed work](independent-check-of-the-speed-work.md)
- [The independent check of the final code](independent-check-of-the-final-code.md)
- [Review of the tests that changed after 0.2.0](review-of-changed-tests.md)
- [The documents against the brief](documents-against-the-brief.md)
- [Review against the libraries](library-review.md)
- [The size and the layout of the server](size-of-the-server.md)
