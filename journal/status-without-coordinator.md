# `status` lists no problem without a coordinator

**Found by** a model, as a lead from the project's last round of testing.

**Symptom and cause.** With no running node in the `coordinator` role, no query gets an answer. `status` inspected only Raft groups and memory.

**Fix.** `StatusBuilder` lists it as a problem.

**Test.** `StatusBuilderTest.missingCoordinatorIsAProblem`, for a removed role and for a coordinator that is down. It was not run on real processes.
