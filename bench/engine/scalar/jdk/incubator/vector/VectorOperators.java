package jdk.incubator.vector;

public final class VectorOperators {
    public interface Comparison {
        boolean compareLanes(float left, float right);
    }

    public static final Comparison GE = (left, right) -> left >= right;
    public static final Comparison GT = (left, right) -> left > right;
    public static final Comparison LE = (left, right) -> left <= right;

    public record Associative() {}

    public static final Associative MIN = new Associative();

    private VectorOperators() {}
}
