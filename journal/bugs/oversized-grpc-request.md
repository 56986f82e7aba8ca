# N41: one gRPC request below 32 MiB ended a node

**Found by** an independent tester, a model, with 16 million empty updates, and with 6.5 million unknown fields and a read token.

**Cause.** The budget counted wire bytes, and the checks followed the parser, which turns two bytes into an object of about a hundred. JSON had
the same fault: by calculation, each of three decoders could build a tree of 270 MB from 4 million tokens.

**Fix.** `MeteredMarshaller` walks the wire format with the descriptor, and reserves an estimate before it parses. JSON updates are read one tree at a
time, and charged as they are decoded. A request may decode to 32 MiB, and all together to an eighth of the heap.

Reserving a whole JSON tree was rejected: the largest valid request would need about 130 MB for it, and small heaps would always refuse it.

**Cost.** One more copy and one more pass over each unary gRPC request; not measured. A single update of over 100,000 JSON tokens, or with a string of over a
million characters, fails its whole request. A valid one has under 400 tokens.

**Tests.** `RequestMemoryTest.refusesAMessageThatWouldExpandBeforeItIsParsed` and `refusesJsonBeforeItsTreeIsComplete`.
