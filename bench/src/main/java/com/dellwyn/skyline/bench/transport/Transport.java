package com.dellwyn.skyline.bench.transport;

import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.SkylineResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.client.PackedListener;
import java.util.concurrent.CompletableFuture;

/** Everything that the load sends and receives passes through this interface, so a decorator can record it. */
public interface Transport extends AutoCloseable {
    /**
     * Queues an update. The updates of one truck apply in the order of submission. The future always completes
     * normally, with an error in the result if the update failed.
     */
    CompletableFuture<UpdateResult> submitUpdate(Update update);

    /** Runs a one-shot query. Blocks, and throws a runtime exception on failure. */
    SkylineResponse querySkyline(SkylineRequest request);

    /** Opens a separate TCP connection for standing queries. */
    Connection openConnection();

    /** Waits for the results of the pending updates, and closes every connection. */
    @Override
    void close();

    interface Connection {
        QueryHandle subscribe(SkylineRequest query, PackedListener listener);

        /** Returns the size of the messages received, without transport framing. */
        long getReceivedByteCount();
    }

    /** A listener that may use only the cuts and revisions of its query. A transport then need not decode its changes. */
    interface SelectiveListener extends PackedListener {
        boolean readsChanges();
    }

    interface QueryHandle {
        /** Moves the pickup, which raises the revision by 1. */
        void move(Pickup pickup);

        void unsubscribe();
    }
}
