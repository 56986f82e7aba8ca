# An exception's message could forge a log entry

**Found by** a model, from the log's pattern. No request is known that puts a client's line break into a logged exception.

**Cause.** Stack traces kept every line break, also those within a message.

**Fix.** A line break stays only before a tab or `Caused by: `, so no text can look like the start of an entry.

**Cost.** One pattern replacement per logged exception. A message of several lines is logged on one.

**Test.** `NodeLogTest.lineBreakInAnExceptionMessageStartsNoEntry`.
