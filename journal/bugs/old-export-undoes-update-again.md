# K2: `import` of an old export undid a later update again

Found by a reviewer of 0.7.0, a model. That release had removed [the check of 0.6.0](first-release-backup-undoes-updates.md).

**Fix.** `must_be_newest` is back with its old number and meaning, as a rule of format 8. So are the patterns of `LegacyExports`, from 0.6.0, and `--no-old-export`. `restore --only-missing` replaces `--old-export`.

**Considered.** `import` could compare the rows with an export of the cluster. That needs no format, but reads the whole fleet, and a writer's token may not do that.

**Cost.** A user's own late row in exactly that form is reported instead of merged. A gateway of 0.7.0 refuses the field, so such files need `--no-old-export` there. Before `finalize`, the field has no effect.

**Tests.** `RestoredStateTest.updateThatMustBeNewestUndoesNoLaterValue` and `BackupIT.oldExportUndoesAnUpdateOnlyIfItIsStatedToBeNone`.
