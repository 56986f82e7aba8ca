package com.dellwyn.skyline.bench.verify;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.bench.history.History;
import com.google.protobuf.InvalidProtocolBufferException;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.concurrent.CancellationException;

/**
 * Consecutive updates and their results, in a few reusable arrays. As objects they would outlive collections while an
 * answer is verified, and the collector's pauses would count toward every latency. Thread-safe.
 */
final class UpdateChunk {
    static final int CAPACITY = 1024;

    enum Outcome {
        PENDING,
        APPLIED,
        NOT_APPLIED,
        REFUSED,
        UNKNOWN,
        /** The reader has finished with the update. */
        CONSUMED
    }

    record Result(Outcome outcome, int partition, long sequence) {}

    private final int[] offsets = new int[CAPACITY + 1];
    private final Outcome[] outcomes = new Outcome[CAPACITY];
    private final int[] partitions = new int[CAPACITY];
    private final long[] sequences = new long[CAPACITY];
    private byte[] bytes = {};
    private int size;
    private int consumedCount;

    synchronized int getSize() {
        return size;
    }

    /** Returns the index of {@code update}. */
    synchronized int addUpdate(Update update) {
        byte[] encoded = update.toByteArray();
        offsets[size + 1] = offsets[size] + encoded.length;
        bytes = ByteArrays.grow(bytes, offsets[size + 1]);
        System.arraycopy(encoded, 0, bytes, offsets[size], encoded.length);
        outcomes[size] = Outcome.PENDING;
        return size++;
    }

    synchronized void setResult(int index, UpdateResult result) {
        if (result.hasError()) {
            outcomes[index] =
                    History.REFUSAL_CODES.contains(result.getError().getCode()) ? Outcome.REFUSED : Outcome.UNKNOWN;
        } else {
            outcomes[index] = result.getApplied() ? Outcome.APPLIED : Outcome.NOT_APPLIED;
        }
        partitions[index] = result.getPartition();
        sequences[index] = result.getSequence();
        notifyAll();
    }

    synchronized Result awaitResult(int index) {
        try {
            while (outcomes[index] == Outcome.PENDING) {
                wait();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("the wait for the result of an update was interrupted");
        }
        return new Result(outcomes[index], partitions[index], sequences[index]);
    }

    /** Returns an update that has its result, and marks it as consumed. */
    synchronized Update takeUpdate(int index) {
        outcomes[index] = Outcome.CONSUMED;
        consumedCount++;
        try {
            return Update.parser().parseFrom(bytes, offsets[index], offsets[index + 1] - offsets[index]);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("update " + index + " of a chunk cannot be parsed", e);
        }
    }

    /** Empties the chunk and returns true, if it is full and every update is consumed. */
    synchronized boolean tryClear() {
        if (consumedCount < CAPACITY) {
            return false;
        }
        size = 0;
        consumedCount = 0;
        return true;
    }
}
