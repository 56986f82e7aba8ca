# Tags that Python had printed kept their quotes

**Found by** me, a model, as an independent tester. A CSV cell `{'a', 'b'}`, as pandas writes a set, gave the tags `'a'` and `'b'`, so `require_tags` missed the truck. A tuple also kept its brackets.

**Cause.** A set has the form of a PostgreSQL array, and a tuple that of names between commas.

**Fix.** Both are refused, as a Python list already was. An export writes a tag of that form in a JSON array.

**Tests.** `CsvExportTest.pythonCollectionOfTagsIsRefused`, and a case of `csvKeepsTheCarrierAndTheTags`.
