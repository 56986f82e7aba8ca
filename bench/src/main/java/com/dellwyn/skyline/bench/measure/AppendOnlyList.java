package com.dellwyn.skyline.bench.measure;

import java.util.Arrays;

/** A list for one writer at a time and any number of readers, which take no lock. */
final class AppendOnlyList<T> {
    /** Replaced before {@link #size} exposes an element. */
    private volatile Object[] elements = new Object[256];

    private volatile int size;

    void add(T element) {
        int index = size;
        if (index == elements.length) {
            elements = Arrays.copyOf(elements, 2 * index);
        }
        elements[index] = element;
        size = index + 1;
    }

    int getSize() {
        return size;
    }

    @SuppressWarnings("unchecked") // Only add() stores elements.
    T get(int index) {
        return (T) elements[index];
    }
}
