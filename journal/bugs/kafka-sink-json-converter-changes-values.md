# F18: JsonConverter turns an empty value into a removal, and an absent field into its default

**Found by** an independent tester of 0.7.0, a model. The values ``, ` ` and `null` removed their trucks. A partial update overwrote `hours_left` with its schema's default.

**Cause.** The converter does both before the task sees the record.

**Fix.** For a null value of that converter, the task reads the original bytes from the worker's record. Those methods are not in Connect's API, so if they are missing, the record is invalid.
The sink requires `value.converter` in its own configuration, and with JsonConverter also `replace.null.with.default=false`. Refusing the converter, or all of its null values, would have broken working sinks.

**Cost.** An existing sink may need those settings before it gets the new plugin.

**Tests.** `ConnectorsTest.abortedTransactionAndUnreadableRemovalsChangeNothing`, and `SkylineSinkTaskTest.missingSettingFailsTheValidationAndTheTask`.
