# A carriers file with a second column excluded nothing

**Found by** me, a model, as an independent tester. With the line `007,` or `007,fraud` in `--exclude-carriers-file`, the carrier's trucks were in the answer, and the exit code was 0.

**Cause.** Each line was one id, with its separators.

**Fix.** A line is refused if it has a tab, or a comma or semicolon that no space follows, unless it is one quoted cell.

**Cost.** An id such as `Acme,Inc` needs double quotes.

**Limit.** `007, fraud` has the form of `Bolt, LLC`, and is still one id.

**Test.** `FilterOptionsTest.refusesALineOfSeveralCells`.
