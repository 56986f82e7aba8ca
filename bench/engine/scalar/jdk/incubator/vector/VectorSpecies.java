package jdk.incubator.vector;

public interface VectorSpecies<E> {
    int length();

    default <F> VectorSpecies<F> withLanes(Class<F> type) {
        return () -> 1;
    }
}
