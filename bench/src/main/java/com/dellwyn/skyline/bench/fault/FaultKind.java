package com.dellwyn.skyline.bench.fault;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SplittableRandom;

/** The faults that a run can inject. docs/dev/fault-tests.md describes each. */
public enum FaultKind {
    KILL(3),
    PAUSE(3),
    RESTART(3),
    PARTITION(3),
    ONE_WAY_PARTITION(3),
    LINK_LOSS(3),
    MAJORITY_LOSS(3),
    EMPTY_DISK(3),
    OLD_DISK(3),
    OLD_DISK_LAGGING(3),
    CORRUPT_DISK(3),
    FULL_DISK(3),
    RESTART_ALL(3),
    OVERLAP(3),
    // The faults from here on need a special cluster or load, and are not part of the random mix.
    CLOCK_JUMP(3),
    SLOW_NODE(3),
    SLOW_DISK(3),
    SITE_LOSS(3),
    UPGRADE(3),
    REGION_LOSS(5),
    NODE_LOSS(4),
    CONTROL_LOSS(6),
    OVERLOAD(1),
    SLOW_CLIENT(1),
    NONE(1),
    EXTERNAL(1);

    private static final String RANDOM_MIX_NAME = "random";

    private final int minNodeCount;

    FaultKind(int minNodeCount) {
        this.minNodeCount = minNodeCount;
    }

    /** Parses the values of {@code --fault}, in which {@code random} stands for the ordinary faults in a seeded order. */
    public static List<FaultKind> parseNames(List<String> names, long seed) {
        List<FaultKind> kinds = new ArrayList<>();
        for (String name : names) {
            if (name.equalsIgnoreCase(RANDOM_MIX_NAME)) {
                List<FaultKind> mix = new ArrayList<>(EnumSet.range(KILL, OVERLAP));
                Collections.shuffle(mix, new SplittableRandom(seed));
                kinds.addAll(mix);
            } else {
                kinds.add(Arrays.stream(values())
                        .filter(kind -> kind.toString().equalsIgnoreCase(name))
                        .findFirst()
                        .orElseThrow(() -> new IllegalArgumentException("--fault is '%s', but must be %s or one of %s"
                                .formatted(name, RANDOM_MIX_NAME, Arrays.toString(values())))));
            }
        }
        return kinds;
    }

    public int getMinNodeCount() {
        return minNodeCount;
    }

    /** Returns the target of a single failure or planned change. A run without a fault has the strictest. */
    public Optional<FaultTarget> findTarget() {
        return switch (this) {
            case KILL, RESTART -> Optional.of(FaultTarget.CRASH);
            case PAUSE, PARTITION, ONE_WAY_PARTITION, LINK_LOSS, SLOW_NODE, SLOW_DISK ->
                Optional.of(FaultTarget.GRAY_FAILURE);
            case SITE_LOSS -> Optional.of(FaultTarget.SITE_LOSS);
            case UPGRADE, NONE -> Optional.of(FaultTarget.PLANNED_CHANGE);
            default -> Optional.empty();
        };
    }

    boolean needsProxies() {
        return EnumSet.of(PARTITION, ONE_WAY_PARTITION, LINK_LOSS, OLD_DISK_LAGGING, OVERLAP, SITE_LOSS)
                .contains(this);
    }

    /** Returns the name on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
