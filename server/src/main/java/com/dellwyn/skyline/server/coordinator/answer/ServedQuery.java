package com.dellwyn.skyline.server.coordinator.answer;

import com.dellwyn.skyline.engine.zone.Query;
import com.dellwyn.skyline.engine.zone.QueryParameters;
import com.dellwyn.skyline.server.memory.ZoneAccount;
import com.dellwyn.skyline.server.proto.QuerySpec;
import org.jspecify.annotations.Nullable;

/** A query of a zone, with the position of its recent deltas. Used on the zone's thread. */
final class ServedQuery {
    /** The spec before the last move, and from which cut and address on the log has its changes. They end at {@link #firstCutNumber}. */
    record Origin(QuerySpec spec, long firstCutNumber, long firstAddress) {}

    final Query query;
    final DeltaBuffer buffer;
    QuerySpec spec;

    /** The number of the first cut since which the log has every change of the answer for {@link #spec}. */
    long firstCutNumber;

    @Nullable
    Origin origin;

    /** When this query closes, once it is detached. */
    long expiryNs;

    ServedQuery(QuerySpec spec, DeltaLog log, ZoneAccount details, long firstCutNumber) {
        QueryParameters parameters = GatewayQueries.toParameters(spec);
        this.buffer = new DeltaBuffer(parameters, log, details);
        this.query = new Query(parameters, buffer);
        this.spec = spec;
        this.firstCutNumber = firstCutNumber;
    }
}
