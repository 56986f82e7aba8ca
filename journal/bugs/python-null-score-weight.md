# A score weight of `None` left a Python window in a wrong order

**Found by** an independent tester of 0.7.0, a model. The query stayed live with a new truck in the last row, and each change of the window dropped the client's WebSocket.

**Cause.** The API takes `null` as absent, and a number as a string. Python's sort key multiplied the raw value, and the `TypeError` counted as a failed connection after the cut had advanced.
JavaScript converts both forms, and Java has typed fields.

**Fix.** The sort key converts the weights as the gateway does.

**Test.** `test_score_weight_may_be_none_or_a_string`.
