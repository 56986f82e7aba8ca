package com.dellwyn.skyline.engine.zone;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The half of a {@link Zone} that keeps its answers exact. {@link ZoneEvaluator} documents the methods. */
public interface AnswerEvaluator {
    void putTruck(int slot, byte @Nullable [] truck);

    void updateAnswers();

    void openQueries(List<Query> newQueries);

    void resumeQueries(List<Query> resumedQueries);

    void moveQueries(List<QueryMove> moves);

    void closeQuery(Query query);

    double estimateExtraCores(QueryParameters parameters);

    int getQueryCount();

    /**
     * Between batches, compares what is stored for the queries with a computation from scratch, and throws an IllegalStateException if an
     * invariant of {@link ZoneStates} is violated. Its time grows with the square of the number of trucks, so it is for tests.
     */
    void auditState();

    /** Reports the heap usage, with {@code extraBytes} for the current batch. */
    void checkMemory(long extraBytes);
}
