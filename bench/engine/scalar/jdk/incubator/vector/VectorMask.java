package jdk.incubator.vector;

public record VectorMask<E>(boolean isSet) {
    public long toLong() {
        return isSet ? 1 : 0;
    }
}
