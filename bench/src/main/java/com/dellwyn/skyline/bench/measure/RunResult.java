package com.dellwyn.skyline.bench.measure;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * The raw result of one or more shards of a run. It is stored as JSON, and merges without loss.
 *
 * @param histograms compressed HdrHistogram encodings, in microseconds
 */
public record RunResult(
        int formatVersion,
        Parameters parameters,
        Set<Integer> shardIndexes,
        Map<Figure, Double> figures,
        Map<Latency, byte[]> histograms,
        Lateness lateness) {
    public static final int FORMAT_VERSION = 2;

    /** The shard index of a process that only verifies answers. */
    public static final int VERIFIER_INDEX = -1;

    /** What all shards of a run have in common. */
    public record Parameters(
            String workload,
            Set<String> variants,
            double scale,
            long seed,
            String protocol,
            double durationSeconds,
            int shardCount) {}

    public RunResult {
        if (formatVersion != FORMAT_VERSION) {
            throw new IllegalArgumentException(
                    "formatVersion is %d, but must be %d".formatted(formatVersion, FORMAT_VERSION));
        }
    }

    public static RunResult readFile(Path file) throws IOException {
        return new ObjectMapper().readValue(file.toFile(), RunResult.class);
    }

    public void writeFile(Path file) throws IOException {
        new ObjectMapper().writeValue(file.toFile(), this);
    }

    public static byte[] encodeHistogram(Histogram histogram) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        return Arrays.copyOf(buffer.array(), histogram.encodeIntoCompressedByteBuffer(buffer));
    }

    public Histogram decodeHistogram(Latency latency) {
        Histogram histogram = LatencyRecorder.createHistogram();
        byte[] encoding = histograms.get(latency);
        if (encoding != null) {
            try {
                histogram.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoding), 0));
            } catch (DataFormatException e) {
                throw new IllegalArgumentException("histogram " + latency + " is malformed", e);
            }
        }
        return histogram;
    }

    public double getFigure(Figure figure) {
        return figures.getOrDefault(figure, 0.0);
    }

    public RunResult mergeWith(RunResult other) {
        if (!parameters.equals(other.parameters)) {
            throw new IllegalArgumentException(
                    "results are of different runs: %s and %s".formatted(parameters, other.parameters));
        }
        if (!Collections.disjoint(shardIndexes, other.shardIndexes)) {
            throw new IllegalArgumentException("shard %s is given twice".formatted(other.shardIndexes));
        }
        Set<Integer> mergedIndexes = new TreeSet<>(shardIndexes);
        mergedIndexes.addAll(other.shardIndexes);
        Map<Figure, Double> mergedFigures = new EnumMap<>(Figure.class);
        for (Figure figure : Figure.values()) {
            mergedFigures.put(figure, figure.combine(getFigure(figure), other.getFigure(figure)));
        }
        Map<Latency, byte[]> mergedHistograms = new EnumMap<>(Latency.class);
        for (Latency latency : Latency.values()) {
            Histogram sum = decodeHistogram(latency);
            sum.add(other.decodeHistogram(latency));
            mergedHistograms.put(latency, encodeHistogram(sum));
        }
        return new RunResult(
                FORMAT_VERSION,
                parameters,
                mergedIndexes,
                mergedFigures,
                mergedHistograms,
                lateness.mergeWith(other.lateness));
    }
}
