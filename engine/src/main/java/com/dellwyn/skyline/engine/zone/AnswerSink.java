package com.dellwyn.skyline.engine.zone;

/** Receives the changes to the answer of one query. A truck is a {@link com.dellwyn.skyline.engine.model.Candidate}. */
public interface AnswerSink {
    void onUpsert(byte[] truck, double probability);

    void onRemoval(byte[] truck);
}
