package com.dellwyn.skyline.bench.transport;

import java.util.Locale;

/** The interfaces through which the load reaches the gateways. */
public enum Protocol {
    /** Everything over gRPC, through the client library. */
    GRPC,
    /** Updates and one-shot queries as JSON over HTTP; standing queries over gRPC. */
    HTTP,
    /** Like {@link #HTTP}, with standing queries as JSON over WebSocket. */
    WEBSOCKET,
    /** Queries as with {@link #WEBSOCKET}, and updates as with {@link #GRPC}. */
    MIXED;

    public Transport openTransport(Endpoints endpoints) {
        return this == GRPC ? new GrpcTransport(endpoints) : new JsonTransport(endpoints, this);
    }

    /** Returns the name on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
