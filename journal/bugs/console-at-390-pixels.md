# The console cut its badge, numbers and ids at 390 px

Found by an independent tester, a model. A distance of 41.6 read as "4".

**Cause.** The top bar did not wrap, the table's edge ran through a right-aligned number, and a rival's id had one line.

**Fix.** The bar and the ids wrap, and the columns are narrower on a phone. A long id can still push any column across the edge, so a cut column shows "…" at every width.

**Test.** "cuts neither the badge" in `console.test.js`.
