package com.dellwyn.skyline.engine.zone;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Either removals or upserts that one cut makes to the answers of several queries without details. */
public final class SharedChanges {
    private final List<byte[]> ids = new ArrayList<>();
    private final DoubleArrayList values = new DoubleArrayList();
    private @Nullable Object encoding;

    /** {@code id} is a truck that is valid up to the end of its id. A {@code value} of 0 is a removal. */
    public void addChange(byte[] id, double value) {
        ids.add(id);
        values.add(value);
    }

    public int getChangeCount() {
        return ids.size();
    }

    public byte[] getId(int index) {
        return ids.get(index);
    }

    public double getProbability(int index) {
        return values.getDouble(index);
    }

    public boolean hasRemovals() {
        return values.getDouble(0) == 0;
    }

    /** Returns the result of {@code encoder}, which runs only for the first sink that asks for this {@code type}. */
    public synchronized <T> T encodeOnce(Class<T> type, Function<SharedChanges, T> encoder) {
        T result = type.isInstance(encoding) ? type.cast(encoding) : encoder.apply(this);
        encoding = result;
        return result;
    }
}
