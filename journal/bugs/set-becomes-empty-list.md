# A JavaScript Set became an empty list

**Found by** an independent tester of 0.7.0, a model. A `Set` in `exclude_carriers` excluded nothing, and one in `tags` deleted the tags.

**Cause.** `JSON.stringify` prints a `Set` or an iterator as `{}`. The gateway read that as protobuf's form of an empty `NameList`.

**Fix.** The client sends any iterable as an array. The gateway refuses an object without `names`, which also protects other programs. An invalid `Date`, which became `null` and so an absent time, is refused too.
Python already refused a `set`.

**Cost.** Protobuf's JSON printers write an empty `NameList` as `{}`, so their users must print `{"names": []}` or `[]`. The manual never had that form. The client encodes a message twice only if it contains `{}` or `null`.

**Tests.** "an iterable is sent as a list, and an invalid Date is refused", and a case in `HttpApiTest`. `JsonReaderFuzzTest` now prints empty lists of names.
