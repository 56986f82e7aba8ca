# F30, F31, F35, K20: names, units and numbers that the command line misread

Found by an independent tester of 0.7.0, a model.

| Input | Cause | Now |
| --- | --- | --- |
| A `carrier_id` of `123456.0` | Only `truck_id` was checked. | Refused in every text column, in JSON and in a list of carriers |
| `NULL`, `\N` and `#N/A` as names | They were text. | Refused. An export escapes such a name. |
| `Price (€)`, `Rating %` | Symbols were deleted from a name. | An unknown column that resembles the field |
| `EUR` in a column `Währung` | Qualifiers were found by English names. | Common currencies are refused under any name. Units and time zones under foreign names are still only listed as ignored. |
| `1.500` before the first decimal comma | The check looked only at earlier rows. | Refused wherever it stands in a CSV file |
| `{hazmat,twic}` | It was split at the comma. | Read as a PostgreSQL array |
| An export's quotes in a list of carriers | Lines were literal. | Unquoted, also in the options |
| A tag that ends in U+0085, after an export | The import trimmed it. | Exported as a JSON array |
| A truncated gzip file | The exception had no message. | "is truncated" |
| `--offset` or `--order-by score` without `--limit` | The gateway named its own fields. | The error names the options. |
| A proxy without HTTP/2 | Netty's hex dump | The error names HTTP/2. |

**Rejected.** Reading a placeholder as an empty cell would be a guess between "keep" and "clear". `NA` and `None` stay names, because fleets use them.

**Cost.** A fleet whose names really are such values needs the apostrophe.

**Tests.** All 16 cases of `MisreadValueTest` failed. `FilterOptionsTest`, `MainTest` and `WindowsIT` cover the options and messages.
