package com.dellwyn.skyline.engine.stream;

/**
 * Names the candidate stream from one leadership of a partition to one subscription of a zone. A coordinator numbers
 * its subscriptions in rising order, so a higher term, and then a higher subscription, marks a newer stream.
 */
public record StreamId(int partition, long term, long subscription) {
    public boolean isNewerThan(StreamId other) {
        return term != other.term ? term > other.term : subscription > other.subscription;
    }
}
