package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.SkylineRequest;

/** Standing queries on one connection, each with its current answer. It reconnects and resumes by itself. */
public final class Watcher implements AutoCloseable {
    private final PackedStream stream;

    Watcher(PackedStream stream) {
        this.stream = stream;
    }

    /** Starts a standing query whose answer the caller polls or awaits. */
    public StandingQuery subscribe(SkylineRequest query) {
        return subscribe(query, (answer, change) -> {});
    }

    /** Starts a standing query. The listener can be called before this method returns. */
    public StandingQuery subscribe(SkylineRequest query, AnswerListener listener) {
        return new StandingQuery(stream, query, listener);
    }

    /** Ends every query and closes the connection. The last answers stay readable, and are marked stale. */
    @Override
    public void close() {
        stream.close();
    }
}
