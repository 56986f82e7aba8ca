package jdk.incubator.vector;

public record IntVector(int lane) implements Vector<Integer> {
    public FloatVector reinterpretAsFloats() {
        return new FloatVector(Float.intBitsToFloat(lane));
    }

    public IntVector add(Vector<Integer> other) {
        return new IntVector(lane + ((IntVector) other).lane);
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
}
