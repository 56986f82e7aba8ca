# F6: a hold succeeded above its price limit

Found by an independent tester of 0.7.0, a model. A `max_price_per_mile` of 2.09996 held a truck at 2.1.

**Cause.** The limit was rounded to the nearest stored price. The earlier [fix for queries](rounded-limits.md) was private to `QueryDefinition`.

**Fix.** `Quantity` rounds limits inward, for queries and holds. No other caller of `toStored` converts a limit. It has no cost.

**Test.** `HoldsIT.refusalNamesItsCause`.
