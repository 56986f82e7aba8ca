package com.dellwyn.skyline.engine.certificate;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One value for each worker of a {@link Parallelism}, created at that worker's first task. Calls of {@link #get} for different
 * workers may be concurrent. The other methods require that no task runs.
 *
 * @param <T> the mutable state of a worker
 */
public final class PerWorker<T> {
    private final IntFunction<T> factory;

    @SuppressWarnings("unchecked") // The array does not escape.
    private final @Nullable T[] values = (T[]) new Object[Parallelism.MAX_WORKER_COUNT];

    public PerWorker(IntFunction<T> factory) {
        this.factory = factory;
    }

    public T get(int worker) {
        T value = values[worker];
        if (value == null) {
            value = factory.apply(worker);
            values[worker] = value;
        }
        return value;
    }

    /** Returns the value of worker 0, which the caller of a {@link Parallelism} also uses between steps. */
    public T getFirst() {
        return get(0);
    }

    /** Visits the values that exist. */
    public void forEach(Consumer<T> visitor) {
        for (T value : values) {
            if (value != null) {
                visitor.accept(value);
            }
        }
    }

    /** Returns the values that exist. */
    public Stream<T> stream() {
        return Arrays.stream(values).filter(Objects::nonNull);
    }

    /** Returns a view by worker, in which a read creates a missing value. */
    public List<T> asList() {
        return new AbstractList<>() {
            @Override
            public T get(int worker) {
                return PerWorker.this.get(worker);
            }

            @Override
            public int size() {
                return values.length;
            }
        };
    }

    /** Discards the values of all workers but the first. */
    public void retainFirst() {
        Arrays.fill(values, 1, values.length, null);
    }
}
