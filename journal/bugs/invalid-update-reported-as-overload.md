# An invalid update got `RESOURCE_EXHAUSTED`

**Found by** a model. While a partition was limited, an invalid update for it was refused as overload, so clients retried it until the limit ended.

**Cause.** Admission precedes validation. The writers' limits, the burst window and the limit on pending updates hid invalid updates in the same way.

**Fix.** After any such refusal the gateway validates the request, and an invalid update gets `INVALID_ARGUMENT`. A refused request that has one gets a result per update instead of one status.
Validating before admission was not built: it would validate each accepted update twice. A request that is refused before its body is decoded still gets one status.

**Cost.** A refused request is validated, like an accepted one. An invalid update waits for its refusal like the others.

**Test.** `RefusedUpdateTest`, on virtual time.
