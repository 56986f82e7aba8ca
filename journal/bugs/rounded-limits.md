# Limits were rounded to the nearest unit

Found by an independent tester, a model. `min_hours_left` 7.3333 admitted a truck with 7.33.

**Cause.** `QueryDefinition` rounded a limit like a truck's value. The benchmark's oracle did the same, so no check could notice.

**Fix.** A maximum becomes the highest stored value that satisfies it, and a minimum the lowest. The oracle compares decimals.

**Cost.** A limit is now strict also where it has a rounding error: `max_price_per_mile` 2.0999999999999996 excludes 2.1.

**Test.** `QueryDefinitionTest`.
