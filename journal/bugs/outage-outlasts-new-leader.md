# An outage outlasted the new leader's first answers

**Found by** `LostHandoffTest`, in two cases, after a change of the backlog streams had changed the simulation's draws.

**Cause.** Only a poll ended a partition's unreachable state in a gateway, and only a failed or slow call starts a poll. If the presumed leader answered again, the state lasted for 1.5 s after the last failure. The first update in that time got `UNAVAILABLE`, although an export had just succeeded.

**Fix.** A successful call to the presumed leader, or its confirmation of a sequence, ends that state.

**Tests.** Those two cases failed before. All seven pass with ten seeds each.
