package jdk.incubator.vector;

public final class VectorOperators {
    public interface Comparison {
        boolean compareLanes(float left, float right);
    }

    public static final Comparison GE = (left, right) -> left >= right;
    public static final Comparison GT = (left, right) -> left > right;
    public static final Comparison LE = (left, right) -> left <= right;

    public interface Binary {
        int combineLanes(int left, int right);
    }

    public static final Binary ASHR = (left, right) -> left >> right;
    public static final Binary LSHL = (left, right) -> left << right;
    public static final Binary LSHR = (left, right) -> left >>> right;

    public interface Associative extends Binary {}

    public static final Associative XOR = (left, right) -> left ^ right;
    public static final Associative ADD = Integer::sum;
    public static final Associative MAX = Math::max;
    public static final Associative MIN = Math::min;

    public record Conversion<E, F>() {}

    public static final Conversion<Integer, Float> I2F = new Conversion<>();

    private VectorOperators() {}
}
