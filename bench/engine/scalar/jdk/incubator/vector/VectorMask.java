package jdk.incubator.vector;

public record VectorMask<E>(boolean isSet) {
    public VectorMask<E> and(VectorMask<E> other) {
        return new VectorMask<>(isSet & other.isSet);
    }

    public VectorMask<E> or(VectorMask<E> other) {
        return new VectorMask<>(isSet | other.isSet);
    }

    public <F> VectorMask<F> cast(VectorSpecies<F> species) {
        return new VectorMask<>(isSet);
    }

    public long toLong() {
        return isSet ? 1 : 0;
    }

    public boolean anyTrue() {
        return isSet;
    }

    public int firstTrue() {
        return isSet ? 0 : 1;
    }
}
