package jdk.incubator.vector;

public record DoubleVector(double lane) implements Vector<Double> {
    public static final VectorSpecies<Double> SPECIES_PREFERRED = () -> 1;

    public static DoubleVector zero(VectorSpecies<Double> species) {
        return new DoubleVector(0);
    }

    public static DoubleVector fromArray(VectorSpecies<Double> species, double[] array, int offset) {
        return new DoubleVector(array[offset]);
    }

    public void intoArray(double[] array, int offset) {
        array[offset] = lane;
    }

    public DoubleVector add(double other, VectorMask<Double> mask) {
        return new DoubleVector(mask.isSet() ? lane + other : lane);
    }

    public DoubleVector div(double other) {
        return new DoubleVector(lane / other);
    }

    public DoubleVector mul(Vector<Double> other) {
        return new DoubleVector(lane * ((DoubleVector) other).lane);
    }

    public DoubleVector add(double other) {
        return new DoubleVector(lane + other);
    }

    public DoubleVector sub(double other) {
        return new DoubleVector(lane - other);
    }

    public DoubleVector div(Vector<Double> other) {
        return div(((DoubleVector) other).lane);
    }

    public static DoubleVector broadcast(VectorSpecies<Double> species, double value) {
        return new DoubleVector(value);
    }

    public DoubleVector add(Vector<Double> other) {
        return add(((DoubleVector) other).lane);
    }

    public DoubleVector add(Vector<Double> other, VectorMask<Double> mask) {
        return add(((DoubleVector) other).lane, mask);
    }

    public DoubleVector mul(double other) {
        return new DoubleVector(lane * other);
    }

    public VectorMask<Double> lt(Vector<Double> other) {
        return lt(((DoubleVector) other).lane);
    }

    public DoubleVector abs() {
        return new DoubleVector(Math.abs(lane));
    }

    public VectorMask<Double> lt(double other) {
        return new VectorMask<>(lane < other);
    }

    public DoubleVector blend(double other, VectorMask<Double> mask) {
        return new DoubleVector(mask.isSet() ? other : lane);
    }
}
