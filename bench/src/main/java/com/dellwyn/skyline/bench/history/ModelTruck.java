package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.oracle.Units;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The reference model of the update rules for one truck. Immutable. It shares no code with the server. */
final class ModelTruck {
    private static final int PRICE = 0;
    private static final int RATING = 1;
    private static final int HOURS = 2;
    private static final int FIXES = 3;
    private static final int EQUIPMENT = 4;
    private static final int AVAILABLE = 5;
    private static final int CARRIER = 6;
    private static final int TAGS = 7;
    private static final int FIELD_COUNT = 8;
    private static final long NEVER_MS = Long.MIN_VALUE;
    private static final double WEIGHT_TOLERANCE = 1e-12;

    static final ModelTruck ABSENT = new ModelTruck(new Update[FIELD_COUNT], NEVER_MS, NEVER_MS, false, false, 0);

    /** By field, the update whose value counts. */
    private final @Nullable Update[] sources;

    private final long fullUpdateTimeMs;
    private final long removalTimeMs;
    private final boolean isExpired;
    private final boolean isHeld;
    private final int appliedCount;

    private ModelTruck(
            @Nullable Update[] sources,
            long fullUpdateTimeMs,
            long removalTimeMs,
            boolean isExpired,
            boolean isHeld,
            int appliedCount) {
        this.sources = sources;
        this.fullUpdateTimeMs = fullUpdateTimeMs;
        this.removalTimeMs = removalTimeMs;
        this.isExpired = isExpired;
        this.isHeld = isHeld;
        this.appliedCount = appliedCount;
    }

    static boolean isFullUpdate(Update update) {
        return update.hasPricePerMile() && update.hasRating() && update.hasHoursLeft() && update.getFixesCount() > 0;
    }

    /** Returns the state after {@code update}. An update that is not applied may still change what later ones do. */
    ModelTruck applyUpdate(Update update) {
        long timeMs = update.getObservedAtMs();
        if (timeMs <= removalTimeMs) {
            return this;
        }
        @Nullable Update[] nextSources = sources.clone();
        boolean changesField = false;
        for (int field = 0; field < FIELD_COUNT; field++) {
            Update source = sources[field];
            boolean isDropped = update.getRemove() && source != null && source.getObservedAtMs() <= timeMs;
            if (isDropped || (hasField(update, field) && (source == null || source.getObservedAtMs() < timeMs))) {
                nextSources[field] = isDropped ? null : update;
                changesField = true;
            }
        }
        long nextFullUpdateMs = isFullUpdate(update) ? Math.max(fullUpdateTimeMs, timeMs) : fullUpdateTimeMs;
        long nextRemovalMs = update.getRemove() ? timeMs : removalTimeMs;
        boolean willExist = exists(nextSources, nextFullUpdateMs, nextRemovalMs);
        boolean isApplied = changesField || willExist != exists() || (update.getRemove() && !willExist);
        @SuppressWarnings("ReferenceEquality")
        boolean keepsFixes = nextSources[FIXES] == sources[FIXES];
        return new ModelTruck(
                nextSources,
                nextFullUpdateMs,
                nextRemovalMs,
                keepsFixes ? isExpired : update.getExpired(),
                isHeld,
                appliedCount + (isApplied ? 1 : 0));
    }

    /** Returns the state after an expiry, which is a change only for a truck that is not yet expired. */
    ModelTruck markExpired() {
        return exists() && !isExpired
                ? new ModelTruck(sources, fullUpdateTimeMs, removalTimeMs, true, isHeld, appliedCount + 1)
                : this;
    }

    /** Returns the state after the start or the end of a hold. */
    ModelTruck toggleHold() {
        return exists()
                ? new ModelTruck(sources, fullUpdateTimeMs, removalTimeMs, isExpired, !isHeld, appliedCount + 1)
                : this;
    }

    /** Returns whether the step from {@code previous} to this state appears in the feed. */
    boolean isChangeOf(ModelTruck previous) {
        return appliedCount > previous.appliedCount;
    }

    boolean supersedes(Update update) {
        return !applyUpdate(update).isChangeOf(this);
    }

    /** Returns whether the truck's fixes are those of {@code update}. */
    boolean hasFixesOf(Update update) {
        return update.equals(sources[FIXES]);
    }

    /** Compares with a record from the cluster, which is null for an absent truck. */
    boolean matchesRecord(@Nullable Truck other) {
        if (!exists() || other == null) {
            return !exists() && other == null;
        }
        return isEqual(getSource(PRICE).getPricePerMile(), other.getPricePerMile(), Units.PRICE_DECIMALS)
                && isEqual(getSource(RATING).getRating(), other.getRating(), Units.RATING_DECIMALS)
                && isEqual(getSource(HOURS).getHoursLeft(), other.getHoursLeft(), Units.HOURS_DECIMALS)
                && getSource(EQUIPMENT).getEquipment().equals(other.getEquipment())
                && getSource(CARRIER).getCarrierId().equals(other.getCarrierId())
                && getSource(TAGS).getTags().equals(other.getTags())
                && (sources[AVAILABLE] == null || getSource(AVAILABLE).getAvailable())
                        == (!other.hasAvailable() || other.getAvailable())
                && isExpired == other.getExpired()
                && isHeld == other.getHeld()
                && areFixesEqual(getSource(FIXES).getFixesList(), other.getFixesList());
    }

    @Override
    public boolean equals(@Nullable Object object) {
        return object instanceof ModelTruck other
                && fullUpdateTimeMs == other.fullUpdateTimeMs
                && removalTimeMs == other.removalTimeMs
                && isExpired == other.isExpired
                && isHeld == other.isHeld
                && appliedCount == other.appliedCount
                && Arrays.equals(sources, other.sources);
    }

    @Override
    public int hashCode() {
        return Objects.hash(Arrays.hashCode(sources), fullUpdateTimeMs, removalTimeMs, isExpired, isHeld, appliedCount);
    }

    private boolean exists() {
        return exists(sources, fullUpdateTimeMs, removalTimeMs);
    }

    private static boolean exists(@Nullable Update[] sources, long fullUpdateTimeMs, long removalTimeMs) {
        return removalTimeMs == NEVER_MS
                ? !Arrays.asList(sources).subList(PRICE, FIXES + 1).contains(null)
                : fullUpdateTimeMs > removalTimeMs;
    }

    private Update getSource(int field) {
        Update source = sources[field];
        return source == null ? Update.getDefaultInstance() : source;
    }

    private static boolean hasField(Update update, int field) {
        return switch (field) {
            case PRICE -> update.hasPricePerMile();
            case RATING -> update.hasRating();
            case HOURS -> update.hasHoursLeft();
            case FIXES -> update.getFixesCount() > 0;
            case EQUIPMENT -> update.hasEquipment();
            case AVAILABLE -> update.hasAvailable();
            case CARRIER -> update.hasCarrierId();
            case TAGS -> update.hasTags();
            default -> throw new IllegalArgumentException("field is " + field + "; expected 0 to 7");
        };
    }

    private static boolean areFixesEqual(List<Fix> fixes, List<Fix> others) {
        if (fixes.size() != others.size()) {
            return false;
        }
        double total = fixes.stream().mapToDouble(ModelTruck::getWeight).sum();
        double otherTotal = others.stream().mapToDouble(ModelTruck::getWeight).sum();
        for (int index = 0; index < fixes.size(); index++) {
            Fix fix = fixes.get(index);
            Fix other = others.get(index);
            if (!isEqual(fix.getLat(), other.getLat(), Units.DEGREE_DECIMALS)
                    || !isEqual(fix.getLon(), other.getLon(), Units.DEGREE_DECIMALS)
                    || Math.abs(getWeight(fix) / total - getWeight(other) / otherTotal) > WEIGHT_TOLERANCE) {
                return false;
            }
        }
        return true;
    }

    private static double getWeight(Fix fix) {
        return fix.hasWeight() ? fix.getWeight() : 1;
    }

    private static boolean isEqual(double value, double other, int decimalCount) {
        return Units.round(value, decimalCount) == Units.round(other, decimalCount);
    }
}
