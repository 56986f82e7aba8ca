package jdk.incubator.vector;

/**
 * The scalar variant of the engine's scans. This package replaces the JDK's Vector API with vectors of one lane, which
 * the compiler reduces to scalar arithmetic, so the engine's own loops run one element at a time. It has only the
 * methods that the engine calls. It is slower, and exists to measure by how much; see journal/comparisons.md.
 */
public interface Vector<E> {}
