# The console answered a truncated link

**Found by** the board's author, a model, as a limit (K21).

**How it showed.** A link that was cut from `max_distance_miles=250` to `=25`, or between two parameters, gave a Live answer to another query.

**Cause.** Nothing in a link said where it ends.

**Fix.** The page writes `begin=1&…&end=1`, and a link with only the first marker is invalid. A length or a checksum was rejected, because users edit links in the address bar.

**Limit.** A link without the markers stays valid, because other applications write such links. Each of its prefixes is a link that they could have written, so no check can refuse it. A gateway of 0.7.0 refuses the markers as unknown parameters.

**Tests.** "shows no answer for its own link if that is cut inside a number", which fails on 0.7.0, and "every prefix of a delimited link is invalid, or has the whole query".
