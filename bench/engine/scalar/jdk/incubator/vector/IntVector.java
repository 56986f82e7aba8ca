package jdk.incubator.vector;

public record IntVector(int lane) implements Vector<Integer> {
    public FloatVector reinterpretAsFloats() {
        return new FloatVector(Float.intBitsToFloat(lane));
    }

    public IntVector add(Vector<Integer> other) {
        return new IntVector(lane + ((IntVector) other).lane);
    }

    public IntVector and(Vector<Integer> other) {
        return and(((IntVector) other).lane);
    }

    public IntVector not() {
        return new IntVector(~lane);
    }

    public VectorMask<Integer> lt(int other) {
        return new VectorMask<>(lane < other);
    }

    public IntVector and(int other) {
        return new IntVector(lane & other);
    }

    public IntVector max(Vector<Integer> other) {
        return new IntVector(Math.max(lane, ((IntVector) other).lane));
    }

    public IntVector lanewise(VectorOperators.Binary operator, int other) {
        return new IntVector(operator.combineLanes(lane, other));
    }

    public int reduceLanes(VectorOperators.Associative operator) {
        return lane;
    }

    public static IntVector broadcast(VectorSpecies<Integer> species, int value) {
        return new IntVector(value);
    }

    public static IntVector zero(VectorSpecies<Integer> species) {
        return new IntVector(0);
    }

    public static IntVector fromArray(VectorSpecies<Integer> species, int[] array, int offset) {
        return new IntVector(array[offset]);
    }

    public static IntVector fromArray(
            VectorSpecies<Integer> species, int[] array, int offset, int[] indexMap, int mapOffset) {
        return new IntVector(array[offset + indexMap[mapOffset]]);
    }

    public IntVector lanewise(VectorOperators.Binary operator, Vector<Integer> other) {
        return lanewise(operator, ((IntVector) other).lane);
    }

    public void intoArray(int[] array, int offset) {
        array[offset] = lane;
    }

    public IntVector sub(Vector<Integer> other) {
        return new IntVector(lane - ((IntVector) other).lane);
    }

    public IntVector or(Vector<Integer> other) {
        return new IntVector(lane | ((IntVector) other).lane);
    }

    public IntVector max(int other) {
        return new IntVector(Math.max(lane, other));
    }

    public VectorMask<Integer> eq(int other) {
        return new VectorMask<>(lane == other);
    }

    /** The engine converts ints only with {@link VectorOperators#I2F}. */
    @SuppressWarnings("unchecked")
    public <F> Vector<F> convert(VectorOperators.Conversion<Integer, F> conversion, int part) {
        return (Vector<F>) new FloatVector(lane);
    }

    public IntVector add(int other) {
        return new IntVector(lane + other);
    }

    public IntVector sub(int other) {
        return new IntVector(lane - other);
    }

    public IntVector mul(int other) {
        return new IntVector(lane * other);
    }

    public IntVector min(int other) {
        return new IntVector(Math.min(lane, other));
    }

    public IntVector min(Vector<Integer> other) {
        return min(((IntVector) other).lane);
    }

    public IntVector blend(int other, VectorMask<Integer> mask) {
        return blend(new IntVector(other), mask);
    }

    public IntVector selectFrom(Vector<Integer> table) {
        return (IntVector) table;
    }

    public IntVector blend(Vector<Integer> other, VectorMask<Integer> mask) {
        return new IntVector(mask.isSet() ? ((IntVector) other).lane : lane);
    }

    public VectorMask<Integer> compare(VectorOperators.Comparison operator, int other) {
        return new VectorMask<>(operator.compareLanes(Integer.compare(lane, other), 0));
    }
}
