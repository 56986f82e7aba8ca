package com.dellwyn.skyline.bench.oracle;

import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.Subscribe;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The oracle's result for one query, and its comparison with an answer under the API's tolerances. */
public final class ExpectedAnswer {
    private static final double PROBABILITY_TOLERANCE = 1e-9;
    /** The oracle's own relative rounding error: a probability this close to the threshold counts as equal to it. */
    private static final double ROUNDING_ERROR = 1e-13;
    /** About 16 cm, which covers the rounding of coordinates to centimetres. */
    private static final double DISTANCE_TOLERANCE_MILES = 1e-4;

    private record Entry(OracleTruck truck, int classIndex) {}

    /** Trucks that are absent have probability 0. */
    private final Map<String, Entry> entries = new HashMap<>();

    private final Map<String, Double> members = new HashMap<>();
    private final Probabilities probabilities;
    private final int[] pickup;
    private final double threshold;
    private final Subscribe query;

    ExpectedAnswer(Probabilities probabilities, int[] pickup, Subscribe query) {
        this.probabilities = probabilities;
        this.pickup = pickup;
        this.query = query;
        threshold = query.getThreshold();
        double cutoff = threshold * (1 - ROUNDING_ERROR);
        for (int classIndex = 0; classIndex < probabilities.getClasses().size(); classIndex++) {
            double probability = probabilities.computeProbability(classIndex, cutoff);
            for (OracleTruck truck : probabilities.getClasses().get(classIndex).trucks) {
                entries.put(truck.id, new Entry(truck, classIndex));
                if (probability >= cutoff) {
                    members.put(truck.id, probability);
                }
            }
        }
    }

    /** Returns the probability of any truck. That of a truck that is no member is computed by this call. */
    public double getProbability(String truckId) {
        Double memberProbability = members.get(truckId);
        if (memberProbability != null) {
            return memberProbability;
        }
        Entry entry = entries.get(truckId);
        return entry == null ? 0 : probabilities.computeProbability(entry.classIndex(), 0);
    }

    /** Returns whether an answer may either hold or lack a truck, because it is within the tolerance below the threshold. */
    public boolean isBorderline(String truckId) {
        return !members.containsKey(truckId) && getProbability(truckId) >= threshold - PROBABILITY_TOLERANCE;
    }

    /** Returns the probability of each truck that the whole answer must hold, by truck id. */
    public Map<String, Double> getMembers() {
        return new HashMap<>(members);
    }

    /** Returns one message per difference from {@code actual}, probabilities by truck id. Empty means correct. */
    public List<String> findDifferences(Map<String, Double> actual) {
        return findDifferences(actual, members.size());
    }

    private List<String> findDifferences(Map<String, Double> actual, int totalCount) {
        List<String> differences = new ArrayList<>();
        members.forEach((truckId, expected) -> {
            if (!query.hasLimit() && !actual.containsKey(truckId)) {
                differences.add("truck %s is missing, expected probability %s".formatted(truckId, expected));
            }
        });
        actual.forEach((truckId, probability) -> {
            double expected = getProbability(truckId);
            if (expected < threshold * (1 - ROUNDING_ERROR) - PROBABILITY_TOLERANCE) {
                differences.add("truck %s is a member with probability %s, expected %s, below the threshold %s"
                        .formatted(truckId, probability, expected, threshold));
            } else if (probability.isNaN() || Math.abs(probability - expected) > PROBABILITY_TOLERANCE) {
                differences.add("truck %s has probability %s, expected %s".formatted(truckId, probability, expected));
            }
        });
        return query.hasLimit() && differences.isEmpty() ? compareWindow(actual.keySet(), totalCount) : differences;
    }

    private List<String> compareWindow(Set<String> truckIds, int totalCount) {
        long minCount = members.size()
                + truckIds.stream().filter(id -> !members.containsKey(id)).count();
        if (totalCount < minCount || (totalCount > minCount && totalCount > countAllowedMembers())) {
            return List.of("total_count is %d, expected %d".formatted(totalCount, minCount));
        }
        WindowCheck check = new WindowCheck(query, pickup);
        return check.findDifferences(
                rankTrucks(check, truckIds.stream()),
                rankTrucks(check, members.keySet().stream().filter(id -> !truckIds.contains(id))),
                totalCount);
    }

    private List<WindowCheck.Ranked> rankTrucks(WindowCheck check, Stream<String> truckIds) {
        return truckIds.map(id ->
                        check.rankTruck(Objects.requireNonNull(entries.get(id)).truck(), getProbability(id)))
                .toList();
    }

    private long countAllowedMembers() {
        double cutoff = threshold * (1 - ROUNDING_ERROR) - PROBABILITY_TOLERANCE;
        return entries.values().stream()
                .filter(entry -> probabilities.computeProbability(entry.classIndex(), cutoff) >= cutoff)
                .count();
    }

    /** Like {@link #findDifferences(Map)}, and with {@code hasDetails} also compares records and distances. */
    public List<String> findDifferences(Collection<Member> actual, boolean hasDetails) {
        return findDifferences(actual, hasDetails, members.size());
    }

    /** The same with the details that the query has. For a window, it also checks the answer's {@code totalCount}. */
    public List<String> findDifferences(Collection<Member> actual, int totalCount) {
        return findDifferences(actual, query.getIncludeDetails() || query.hasLimit(), totalCount);
    }

    private List<String> findDifferences(Collection<Member> actual, boolean hasDetails, int totalCount) {
        List<String> differences = new ArrayList<>();
        Map<String, Double> actualProbabilities = new HashMap<>();
        for (Member member : actual) {
            if (actualProbabilities.put(member.getTruckId(), member.getProbability()) != null) {
                differences.add("truck %s is listed twice".formatted(member.getTruckId()));
            }
            Entry entry = entries.get(member.getTruckId());
            if (hasDetails && entry != null) {
                compareDetails(member, entry.truck(), differences);
            }
        }
        differences.addAll(findDifferences(actualProbabilities, totalCount));
        return differences;
    }

    private void compareDetails(Member member, OracleTruck expected, List<String> differences) {
        double expectedMiles = expected.getExpectedMiles(pickup);
        double miles = member.getExpectedDistanceMiles();
        if (!OracleTruck.fromMessage(member.getTruck()).hasSameState(expected)) {
            differences.add("truck %s has a record that differs from its state at the cut".formatted(expected.id));
        } else if (Double.isNaN(miles) || Math.abs(miles - expectedMiles) > DISTANCE_TOLERANCE_MILES) {
            differences.add("truck %s has expected_distance_miles %s, expected %s"
                    .formatted(expected.id, miles, expectedMiles));
        }
    }
}
