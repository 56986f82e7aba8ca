# `explain` said that no truck beats one whose rivals it had omitted

A lead of an independent tester of 0.7.0, a model. A model confirmed it by reading.

**Cause.** A query with a filter and a radius of at most 150 miles can be served by a nearby zone, which has no distant trucks. The probability is exact, because a truck beyond the radius dominates no fix within it.
But the list of rivals covers all fixes, so for a truck with distant fixes it could be empty, and the command line and the console then said "No truck that matches the filters beats it".

**Fix.** With a filter and a radius they say "beats it from within the radius", and the note below a list says that distant rivals may be missing. So does the manual; only the developers' docs did.
Listing the distant rivals would load a whole zone for the filter, which is what nearby zones exist to avoid, for trucks that change no answer.

**Cost.** None.

**Tests.** "the note on rivals claims nothing beyond the radius" in `model.test.js`, which failed without the fix, and `CommandsIT`.
