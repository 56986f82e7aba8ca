package com.dellwyn.skyline.engine.zone;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The half of a {@link Zone} that keeps its answers exact. {@link ZoneEvaluator} documents the methods. */
interface AnswerEvaluator {
    void putTruck(int slot, byte @Nullable [] truck);

    void updateAnswers();

    void openQueries(List<Query> newQueries);

    void resumeQueries(List<Query> resumedQueries);

    void moveQueries(List<QueryMove> moves);

    void closeQuery(Query query);

    double estimateExtraCores(QueryParameters parameters);

    int getQueryCount();

    /** Reports the heap usage, with {@code extraBytes} for the current batch. */
    void checkMemory(long extraBytes);
}
