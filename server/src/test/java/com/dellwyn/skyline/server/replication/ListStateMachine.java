package com.dellwyn.skyline.server.replication;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Appends the number in each command to a list, and returns the command's index. */
final class ListStateMachine implements StateMachine<Long> {
    private final List<Long> values = new ArrayList<>();
    private final List<Long> ledTerms = new CopyOnWriteArrayList<>();
    private volatile boolean leading;
    volatile @Nullable String historyFailure;

    static byte[] encodeCommand(long value, int sizeBytes) {
        return ByteBuffer.allocate(sizeBytes).putLong(value).array();
    }

    @Override
    public synchronized Long apply(long index, byte[] command) {
        values.add(ByteBuffer.wrap(command).getLong());
        return index;
    }

    @Override
    public Supplier<List<byte[]>> captureSnapshot() {
        List<Long> captured = getValues();
        return () -> captured.stream()
                .gather(java.util.stream.Gatherers.windowFixed(100))
                .map(window -> {
                    ByteBuffer chunk = ByteBuffer.allocate(window.size() * Long.BYTES);
                    window.forEach(chunk::putLong);
                    return chunk.array();
                })
                .toList();
    }

    @Override
    public synchronized void installSnapshot(List<byte[]> chunks) {
        values.clear();
        for (byte[] chunk : chunks) {
            for (ByteBuffer buffer = ByteBuffer.wrap(chunk); buffer.hasRemaining(); ) {
                values.add(buffer.getLong());
            }
        }
    }

    @Override
    public @Nullable String getHistoryFailure() {
        return historyFailure;
    }

    @Override
    public void onLeadershipAcquired(long term) {
        ledTerms.add(term);
        leading = true;
    }

    @Override
    public void onLeadershipLost() {
        leading = false;
    }

    synchronized List<Long> getValues() {
        return List.copyOf(values);
    }

    List<Long> getLedTerms() {
        return ledTerms;
    }

    boolean isLeading() {
        return leading;
    }
}
