# N19: equipment normalization was not idempotent

**Found by.** An independent tester, a model.

**How it showed.** A restore changed `J` with a combining caron, and a query for the stored name omitted the truck.

**Cause.** Lower-casing came after NFKC, and some letters compose with a mark only in lower case.

**Fix.** NFKC runs again afterwards. Rows of formats 1 and 2 are normalized as they are read, or queries would no longer have matched them.

**Cost.** Feed entries from before the upgrade keep the old spelling.

**Tests.** `EquipmentTest.storedFormIsItsOwnStoredForm`, `FormatMigrationTest.storedEquipmentGetsTheFormThatQueriesHave`.
