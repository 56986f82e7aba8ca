# Stalled peers could exhaust direct memory

Admitted by the repository. `BoundedSender` allowed an eighth of the heap per stream, with no total.

**Fix.** The candidate streams of a node share a `BacklogBudget` of a quarter of the heap, and its answer streams another. A stream may take half of what the others
leave, and at least 1 MB. A closed stream stays charged until its call ends, because gRPC queues the trailers behind the unread messages.

**Cost.** Streams that fall behind together are closed sooner. A single one keeps its eighth. The message that makes a ready stream unready is charged, but never refused.

**Test.** `BoundedSenderTest`, on a model of a call. No run with stalled sockets was made.
