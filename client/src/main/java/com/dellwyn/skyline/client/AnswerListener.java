package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.Error;

/** Receives the events of a {@link StandingQuery}. The calls for one {@link Watcher} never overlap, and may block. */
@FunctionalInterface
public interface AnswerListener {
    /**
     * The answer of {@code query} has been updated by {@code change}. Called at least once a second while connected.
     */
    void onChange(StandingQuery query, AnswerChange change);

    /** The query was refused, and has ended. {@link StandingQuery#getAnswer} throws from now on. */
    default void onError(Error error) {}

    /** The connection was lost or could not be made. The answer is stale until the watcher has reconnected. */
    default void onDisconnect(Error cause) {}
}
