# `status` lists no problem without a coordinator

**Found by** a model, as a lead from the project's last round of testing.

**Symptom and cause.** With no running node in the `coordinator` role, no query gets an answer. `status` inspected only Raft groups and memory.

**Fix.** `StatusBuilder` lists it as a problem.

**Cost.** One pass over the members per status. `status` now reports a problem for a cluster that runs without a coordinator on purpose.

**Test.** `StatusBuilderTest.missingCoordinatorIsAProblem`, for a removed role and for a coordinator that is down. It was not run on real processes.
