package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.server.proto.ResumePoint;
import org.jspecify.annotations.Nullable;

/** A query's registration with one zone on one coordinator stream. */
final class Opening {
    final long key;
    final Query query;
    final CoordinatorLink link;
    final OpeningWindow window;

    /** Null until the first delta. */
    @Nullable
    ZoneProgress progress;

    /** The latest revision sent to the coordinator, or 0 while this opening waits in its window. */
    int requestedRevision;

    int answeredRevision;

    /** The query at {@link #requestedRevision}. */
    @Nullable
    QueryDefinition requestedDefinition;

    /** The query at {@link #answeredRevision}. */
    @Nullable
    QueryDefinition answeredDefinition;

    /** The client's answer that the unanswered opening has named, or null. */
    @Nullable
    ResumePoint resumePoint;

    long requestNanos;

    Opening(long key, Query query, CoordinatorLink link, OpeningWindow window) {
        this.key = key;
        this.query = query;
        this.link = link;
        this.window = window;
    }
}
