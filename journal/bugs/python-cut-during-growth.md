# The Python client computed wrong cuts while partitions were added

**Cause.** During a growth, one stream alternates between longer and shorter cuts. The client kept the tail of its cut at a shorter `cut_delta`, and added the next longer one to it.
Its answers then claimed sequences that they lacked, and a reconnect ended the query with `OUT_OF_RANGE`.

**Fix.** A delta that is not empty sets the length of the cut, as in the other clients. The API's manual now says so.

**Test.** `CutDeltaTest` in `test_watch.py`.
