# A listener's exception damaged other queries

Found by an independent tester, a model. A checked exception in a Java listener made the watcher's other answers wrong. An `Error` lost a change, or ended the reconnects.

**Cause.** `PackedStream` caught only `RuntimeException`, so the rest of the message was dropped, or the reconnecting thread died. That thread also died if a listener set its interrupt status. In JavaScript, a thrown value without a string form escaped from the handler and dropped the rest of the frame, as did a move with a BigInt. A rejected `async` listener did not end its query.

**Fix.** Any throwable or rejection ends only its query. It has no cost.

**Test.** `AnswerListenerTest`, and `watch.test.js`.

## `canResume`

Another tester, a model, found the one call of a listener outside `callListener`. A `canResume` that threw ended the thread that reconnects the stream. It now ends only its query (`anyThrowableAndAnInterruptInCanResumeEndOnlyTheirQuery`).

Two of that tester's leads were of the same kind, and tests confirmed both. A throwing listener of `UpdateWriter.submit` stopped the truck's later updates and `close`; it is now logged. In JavaScript and Python the queries of a frame shared one `cut`
list, so a caller that edited it changed the others' resume; each has a copy now.
