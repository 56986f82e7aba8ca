package jdk.incubator.vector;

public record LongVector(long lane) implements Vector<Long> {
    public static final VectorSpecies<Long> SPECIES_PREFERRED = () -> 1;
    public static final VectorSpecies<Long> SPECIES_512 = SPECIES_PREFERRED;

    public static LongVector broadcast(VectorSpecies<Long> species, long value) {
        return new LongVector(value);
    }

    public static LongVector fromArray(VectorSpecies<Long> species, long[] array, int offset) {
        return new LongVector(array[offset]);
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

    public VectorMask<Long> lt(long other) {
        return new VectorMask<>(lane < other);
    }

    public LongVector add(long other) {
        return new LongVector(lane + other);
    }

    public LongVector sub(Vector<Long> other, VectorMask<Long> mask) {
        return mask.isSet() ? sub(other) : this;
    }

    public VectorMask<Long> lt(Vector<Long> other) {
        return lt(((LongVector) other).lane);
    }

    public DoubleVector reinterpretAsDoubles() {
        return new DoubleVector(Double.longBitsToDouble(lane));
    }

    public void intoArray(long[] array, int offset) {
        array[offset] = lane;
    }

    public LongVector sub(long other) {
        return new LongVector(lane - other);
    }

    public LongVector add(Vector<Long> other) {
        return add(((LongVector) other).lane);
    }

    public LongVector mul(long other) {
        return new LongVector(lane * other);
    }

    public LongVector mul(Vector<Long> other) {
        return new LongVector(lane * ((LongVector) other).lane);
    }

    public LongVector min(Vector<Long> other) {
        return new LongVector(Math.min(lane, ((LongVector) other).lane));
    }

    public LongVector max(Vector<Long> other) {
        return new LongVector(Math.max(lane, ((LongVector) other).lane));
    }

    public LongVector blend(long other, VectorMask<Long> mask) {
        return new LongVector(mask.isSet() ? other : lane);
    }

    public long reduceLanes(VectorOperators.Associative operator) {
        return lane;
    }

    public VectorMask<Long> compare(VectorOperators.Comparison operator, long other) {
        return new VectorMask<>(operator.compareLanes(Long.compare(lane, other), 0));
    }

    public LongVector lanewise(VectorOperators.Binary operator, long other) {
        long shiftedRight = operator == VectorOperators.ASHR ? lane >> other : lane >>> other;
        return new LongVector(operator == VectorOperators.LSHL ? lane << other : shiftedRight);
    }
}
