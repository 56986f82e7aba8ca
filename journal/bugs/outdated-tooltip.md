# The tooltip kept an old price

Found by an independent tester, a model.

**Cause.** Only a pointer move rendered it.

**Fix.** Each change of the answer and each redraw renders it again, at the cost of one hit test while the pointer is over a canvas.

**Test.** "updates the tooltip under a resting pointer" in `console.test.js`.
