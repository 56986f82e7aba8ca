# F17: a null value under a serialized key removes another id

**Found by** an independent tester of 0.7.0, a model. Under the keys `"T1"`, `{"truck_id":"T2"}` and an 8-byte 17, the sink stored tombstones for those bytes, and the trucks stayed.

**Cause.** Every key of valid UTF-8 counted as an id.

**Fix.** A key that must give the id is invalid if it is enclosed in quotes, braces or brackets, or has a control character or U+FFFD. Parsing it was rejected, because `"T1"` is also a valid id.

**Cost.** A truck with such an id needs `truck_id` in the value, also for its removal.

**Test.** `RecordConversionTest.serializedKeyIsNoTruckId`.
