# The connectors' records differ from those of the HTTP API

**Found by** an independent tester of 0.7.0, a model. The sink applied a record with `"fixes": []`, which HTTP refuses. The source's export had `available: null` and empty labels, where the feed has `true` and none.

**Cause.** The first check was in the gateway's decoder alone. The source copied an exported update's fields unchanged.

**Fix.** Both decoders call `JsonReader.readUpdate`. A value with a schema may still have an empty list, because some schemas have no absent one. The source gives an exported truck the defaults of the feed.

**Tests.** `RecordConversionTest.emptyListOfFixesIsRefusedAsOverHttp` and `exportedTruckHasTheDefaultsOfTheFeed`.
