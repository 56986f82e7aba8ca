# Small messages could cause large allocations

Admitted by the repository: values from peers and gateways were checked for range only.

**Fix.** A standby refuses an entry whose slot or announced truck count exceeds one per 512 bytes of its heap, before it allocates. A node could not
take over a zone of that size. `BlockDecoder` lets an answer refer to at most the 32 MB of its table, since a gateway names each block once per answer.

**Cost.** One more pass over an entry's slots.

**Tests.** `StandbyTest` and `BlockTableTest.answerCannotExpandBeyondTheSizeOfATable`.
