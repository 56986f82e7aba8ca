# The console did not learn that an admin had released a hold

**Found by** the board's author, a model, as a limit (K21).

**How it showed.** The list said "Booked." for a truck that anyone could hold, or that someone else had held since.

**Cause.** The page stored the outcome of its last request, and never asked again.

**Fix.** A visible page reads each held truck every 2 s. `held` does not say by whom, so after a change of the version the page repeats its hold with `ttl_seconds` 0.001 and `max_price_per_mile` 0.
That extends nothing and begins nothing, and is refused unless the id holds the truck. Only this refusal marks a hold as ended.

**Cost.** One read per hold every 2 s. A truck that keeps changing also costs one hold request, with its audit line, every 30 s. A release and a new hold between two polls are noticed up to that much later.

**Tests.** "learns that someone has released a booking" and "learns that a released truck is held under another id, and leaves that hold". Both fail on 0.7.0.
