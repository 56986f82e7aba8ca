package com.dellwyn.skyline.server.partition.candidate;

import com.dellwyn.skyline.server.proto.SealedBatches;
import com.dellwyn.skyline.server.proto.ZoneBatch;
import com.dellwyn.skyline.server.transport.BoundedSender;

/** A zone's subscription to this node, by the stream of its coordinator and the coordinator's number for it. */
record ZoneSubscription(BoundedSender<SealedBatches> sender, long id) {
    /** Returns the batch that ends a stream, and with it the zone, because {@code byteCount} bytes do not fit. */
    ZoneBatch createRefusal(long byteCount) {
        return ZoneBatch.newBuilder()
                .setSubscription(id)
                .setOmittedBytes(byteCount)
                .build();
    }
}
