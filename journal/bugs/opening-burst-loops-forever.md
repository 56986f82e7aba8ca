# A burst of subscriptions made a zone loop forever (F42)

Found by an independent tester of 0.7.0, a model. 2,000 subscriptions beside a yard of 3,000 trucks with outliers stopped the zone on both evaluators. Nothing was logged.

**Causes.**

1. Before a round of openings, the zone ran empty batches while any truck was costly, so that all costly trucks would be delegated. But a batch can make trucks costly again.
2. A truck was adopted whenever any memory was free, at an assumed 300 bytes per lane. These lanes took thousands, so the next batch released the truck, whose new proofs earned it another adoption.
   That went on without any change of a truck. With only the first cause fixed, every tick would still have paid for it.

**Fix.** The loop runs at most as many batches as can delegate every truck. A truck is adopted only if its lanes are expected to fit. A release for lack of memory measures the size of a lane,
and that estimate decays by 1/256 per batch. A zone whose tick still does not end is [rebuilt](../stuck-zones.md).

**Cost.** A truck that becomes costly in the last batch of that loop is delegated one round later. A truck with more lanes than fit keeps its proofs.

**Tests.** `TransitionSimulationTest` bounds the batches of each call, and "batches until no truck is costly" in `PlantedFaultTest` reverts the first fix. `CacheLimitTest` failed without the second, with 0 and 2 kept trucks in turn.
