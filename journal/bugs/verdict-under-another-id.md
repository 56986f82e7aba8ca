# The console showed one truck's verdict under another's id

Found by an independent tester, a model.

**Cause.** The input was the panel's only label, and the selection changed only at Enter.

**Fix.** The panel names its truck, and typing clears the selection.

**Test.** "names the explained truck" in `console.test.js`.
