# F16: the sink applies aborted transactions

**Found by** an independent tester of 0.7.0, a model. With `sink.json`, an aborted transaction changed a price, removed a truck and created another.

**Cause.** A worker's consumers read uncommitted records by default, and nothing set another level.

**Fix.** `sink.json` sets `consumer.override.isolation.level=read_committed`. A connector cannot set that itself, so the validation and the task refuse a configuration without it.
`skyline.allow.uncommitted` is for a worker that forbids overrides.

**Cost.** An existing sink needs the setting before it gets the new plugin. An open transaction delays the records after it.

**Tests.** `SkylineSinkTaskTest.missingSettingFailsTheValidationAndTheTask`, and `ConnectorsTest.abortedTransactionAndUnreadableRemovalsChangeNothing`.
