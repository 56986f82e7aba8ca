package com.dellwyn.skyline.engine.stream;

/**
 * Names the candidate stream from one replica of a partition to one subscription of a zone. A coordinator numbers both
 * in rising order, so a higher number, and then a higher subscription, marks a newer stream.
 */
public record StreamId(int partition, long number, long subscription) {
    public boolean isNewerThan(StreamId other) {
        return number != other.number ? number > other.number : subscription > other.subscription;
    }
}
