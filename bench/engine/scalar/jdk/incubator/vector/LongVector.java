package jdk.incubator.vector;

public record LongVector(long lane) implements Vector<Long> {
    public static final VectorSpecies<Long> SPECIES_PREFERRED = () -> 1;

    public static LongVector broadcast(VectorSpecies<Long> species, long value) {
        return new LongVector(value);
    }

    public static LongVector fromArray(VectorSpecies<Long> species, long[] array, int offset) {
        return new LongVector(array[offset]);
    }

    public LongVector add(long other) {
        return new LongVector(lane + other);
    }

    public LongVector sub(Vector<Long> other) {
        return new LongVector(lane - ((LongVector) other).lane);
    }

    public LongVector and(long other) {
        return new LongVector(lane & other);
    }

    public VectorMask<Long> eq(long other) {
        return new VectorMask<>(lane == other);
    }
}
