# A hold began after the call that repeated it was refused

**Found by** an independent tester of 0.7.0, a model, in all three clients. I, a model, found the same in `skyline hold --hold-id`, and after a cancelled call in Python.

**How it showed.** A call ended with `UNKNOWN` while its attempts waited in a paused gateway. The caller repeated it, as the error advises, and got `ALREADY_EXISTS`. The other hold ended, the gateway resumed, and the truck was held.

**Cause.** A client released an id before it reported a refusal only if an attempt of the same call had an unknown outcome.

**Fix.** A client remembers such ids across calls, until a hold or release with the id succeeds, or for an hour. The command is a new client each time, so it releases a given id after every refusal.
A browser can repeat a request unnoticed (`browser-repeats-update.md`), so there the client releases after every refusal too, and an overload ends with `UNKNOWN`.

**Rejected.** Releasing after every refusal needs no memory, and would also cover a repetition by another client. But a truck keeps only 2,000 ended ids, or no new one while its node is short of memory, and
then refuses all holds for an hour. Losing dispatchers could block a popular truck.

**Cost.** An id that was refused to the command or in a browser cannot be used again, and counts among the truck's ended ids.

**Limit.** A program that repeats a hold with another client, as after a restart, must release the id itself after a refusal, as with plain HTTP.
`test_refusal_of_a_repetition_by_another_client_ends_the_id` is expected to fail.

**Tests.** `HoldAttemptsTest.refusalMeansThatNoAttemptCanHoldTheTruck`, `HoldsIT.refusalOfACommandWithAGivenIdEndsThatId`, and "a refusal of a call that repeats one with an unknown outcome ends the id" in JavaScript and Python.
