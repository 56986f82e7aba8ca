# A CSV round trip dropped the time of cleared equipment

Found by a model, by reading the code.

**Cause.** An empty cell sets nothing, so the export left that time out. After an import, a delayed update from before the clearing set the equipment again.

**Fix.** `field_times_ms` has `cleared_equipment=TIME`. A separate key is needed, because a time without its value otherwise means that the cell was deleted. It is ignored if the file has no equipment column.

**Cost.** Version 0.3.0 refuses such rows.

**Tests.** `ExportRestoreTest.csvKeepsTheTimeOfClearedEquipment` and `csvKeepsEquipmentThatTheNewestUpdateCleared`.
