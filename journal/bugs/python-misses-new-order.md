# Python's `follow_changes` missed a move that only reordered a window

**Found by** an independent tester of 0.7.0, a model. After a move to another `order_by`, a display kept the old order.

**Cause.** The iterator yielded only for a change of the members, the count or the state. The listeners of Java and JavaScript run for every frame.

**Fix.** It also compares a window's order. **Cost.** One list of the window's ids per frame.

**Test.** `test_follow_changes_yields_a_move_that_only_reorders_a_window`.
