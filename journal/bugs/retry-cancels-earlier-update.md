# JavaScript and Python reported success for an update that never applied

**Found by** an independent tester of 0.7.0, a model.

**How it showed.** A truck had three pending updates: a position with a time, a price and hours. An outage ended near their timeout. The price was acknowledged, and was not stored.

**Cause.** Each update drew its own backoff, and failed if that passed its deadline. The hours could thus be abandoned while the two earlier updates were retried. The position then carried the number of the
abandoned update, which marks all lower numbers of the truck as executed. The price got `applied: false`, as for a repeated attempt.

**Fix.** A truck's updates complete in order, as they already did in Java: those after the first retried one are repeated with it. One backoff for the whole batch would not do, because the updates of a truck can
also get different errors.

**Cost.** An invalid update behind a retried one of its truck gets its result later.

**Tests.** "no update is acknowledged that the retry of an earlier one has cancelled", in JavaScript and Python.
