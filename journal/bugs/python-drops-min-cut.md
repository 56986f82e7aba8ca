# Python ignored `min_cut` and `include_details` in a query

Found by an independent tester, a model. Answers were below the `min_cut` in the query's dictionary.

**Cause.** The defaults of the keyword arguments overwrote both fields. In both JavaScript and Python, a move with one of them was refused while connected, and lost it otherwise.

**Fix.** Either form applies, and two different values are refused. A move with one of these fields throws and changes nothing.

**Test.** `test_min_cut_and_include_details_apply_in_the_query_too`, and `watch.test.js`.
