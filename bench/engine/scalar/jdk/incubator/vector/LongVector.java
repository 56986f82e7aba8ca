package jdk.incubator.vector;

public record LongVector(long lane) implements Vector<Long> {
    public static final VectorSpecies<Long> SPECIES_PREFERRED = () -> 1;

    public static LongVector fromArray(VectorSpecies<Long> species, long[] array, int offset) {
        return new LongVector(array[offset]);
    }

    public VectorMask<Long> lt(long other) {
        return new VectorMask<>(lane < other);
    }
}
