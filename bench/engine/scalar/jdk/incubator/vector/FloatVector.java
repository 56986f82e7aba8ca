package jdk.incubator.vector;

public record FloatVector(float lane) implements Vector<Float> {
    public static final VectorSpecies<Float> SPECIES_PREFERRED = () -> 1;
    public static final VectorSpecies<Float> SPECIES_512 = SPECIES_PREFERRED;

    public static FloatVector fromArray(VectorSpecies<Float> species, float[] array, int offset) {
        return new FloatVector(array[offset]);
    }

    public static FloatVector broadcast(VectorSpecies<Float> species, float value) {
        return new FloatVector(value);
    }

    public static FloatVector zero(VectorSpecies<Float> species) {
        return new FloatVector(0);
    }

    public void intoArray(float[] array, int offset) {
        array[offset] = lane;
    }

    public IntVector reinterpretAsInts() {
        return new IntVector(Float.floatToRawIntBits(lane));
    }

    public FloatVector add(float other) {
        return new FloatVector(lane + other);
    }

    public FloatVector add(Vector<Float> other) {
        return new FloatVector(lane + ((FloatVector) other).lane);
    }

    public FloatVector sub(float other) {
        return new FloatVector(lane - other);
    }

    public FloatVector sub(Vector<Float> other) {
        return new FloatVector(lane - ((FloatVector) other).lane);
    }

    public FloatVector mul(float other) {
        return new FloatVector(lane * other);
    }

    public FloatVector mul(Vector<Float> other) {
        return new FloatVector(lane * ((FloatVector) other).lane);
    }

    public FloatVector div(Vector<Float> other) {
        return new FloatVector(lane / ((FloatVector) other).lane);
    }

    public FloatVector abs() {
        return new FloatVector(Math.abs(lane));
    }

    public FloatVector neg() {
        return new FloatVector(-lane);
    }

    public FloatVector sqrt() {
        return new FloatVector((float) Math.sqrt(lane));
    }

    public FloatVector blend(Vector<Float> other, VectorMask<Float> mask) {
        return new FloatVector(mask.isSet() ? ((FloatVector) other).lane : lane);
    }

    public FloatVector blend(long other, VectorMask<Float> mask) {
        return blend((float) other, mask);
    }

    public FloatVector blend(float other, VectorMask<Float> mask) {
        return new FloatVector(mask.isSet() ? other : lane);
    }

    public VectorMask<Float> eq(float other) {
        return new VectorMask<>(lane == other);
    }

    public VectorMask<Float> lt(float other) {
        return new VectorMask<>(lane < other);
    }

    public VectorMask<Float> lt(Vector<Float> other) {
        return new VectorMask<>(lane < ((FloatVector) other).lane);
    }

    public VectorMask<Float> compare(VectorOperators.Comparison comparison, long other) {
        return compare(comparison, (float) other);
    }

    public VectorMask<Float> compare(VectorOperators.Comparison comparison, float other) {
        return new VectorMask<>(comparison.compareLanes(lane, other));
    }

    public VectorMask<Float> compare(VectorOperators.Comparison comparison, Vector<Float> other) {
        return new VectorMask<>(comparison.compareLanes(lane, ((FloatVector) other).lane));
    }

    public FloatVector add(float other, VectorMask<Float> mask) {
        return mask.isSet() ? add(other) : this;
    }

    public FloatVector add(Vector<Float> other, VectorMask<Float> mask) {
        return mask.isSet() ? add(other) : this;
    }

    public FloatVector mul(Vector<Float> other, VectorMask<Float> mask) {
        return mask.isSet() ? mul(other) : this;
    }

    public float reduceLanes(VectorOperators.Associative operator) {
        return lane;
    }
}
