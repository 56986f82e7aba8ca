package com.dellwyn.skyline.engine.model;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Selects the trucks over which a query's skyline is computed: the API's {@code equipment}, {@code require_tags},
 * {@code only_carriers} and {@code exclude_carriers}. Immutable.
 *
 * <p>Other layers carry its canonical text as an opaque key. That is the equipment, which has no space, and then sorted terms such as
 * {@code " +6:hazmat"}: a space, a sign, the name's length, a colon and the name. The sign is + for a tag, = for an only carrier and
 * - for an excluded one. A list of only carriers begins with an empty name. The empty text selects all trucks.
 */
public final class TruckSelector {
    public static final TruckSelector ALL = new TruckSelector("", List.of(), null, List.of());

    /** In the key of a zone, this may precede the text. The zone then covers a cube face, and gets the trucks unpruned. */
    public static final String WHOLE_FACE_PREFIX = " *";

    private static final int FIXED_BYTES = 400;
    private static final int BYTES_PER_NAME = 80;

    /** In the text, the name and its UTF-8. */
    private static final int BYTES_PER_CHARACTER = 5;

    private final String equipment;
    private final byte[] equipmentBytes;
    private final NameSet requiredTags;
    private final @Nullable NameSet onlyCarriers;
    private final NameSet excludedCarriers;
    private final String text;

    /**
     * No tag or carrier may be empty.
     *
     * @param equipment empty for any equipment
     * @param onlyCarriers null for any carrier. An empty collection matches no truck.
     */
    public TruckSelector(
            String equipment,
            Collection<String> requiredTags,
            @Nullable Collection<String> onlyCarriers,
            Collection<String> excludedCarriers) {
        this.equipment = equipment;
        equipmentBytes = equipment.getBytes(StandardCharsets.UTF_8);
        this.requiredTags = new NameSet(requiredTags);
        this.onlyCarriers = onlyCarriers == null ? null : new NameSet(onlyCarriers);
        this.excludedCarriers = new NameSet(excludedCarriers);
        StringBuilder builder = new StringBuilder(equipment);
        appendTerms(builder, " +", this.requiredTags);
        if (this.onlyCarriers != null) {
            appendTerms(builder.append(" =0:"), " =", this.onlyCarriers);
        }
        appendTerms(builder, " -", this.excludedCarriers);
        text = builder.toString();
    }

    /** Returns whether the zone with the selector {@code text} serves filters by tags or carriers. */
    public static boolean hasListTerms(String text) {
        return text.contains(" ");
    }

    /** Throws IllegalArgumentException unless {@code text} is from {@link #getText}. */
    public static TruckSelector parse(String text) {
        if (text.isEmpty()) {
            return ALL;
        }
        if (text.startsWith(WHOLE_FACE_PREFIX)) {
            return parse(text.substring(WHOLE_FACE_PREFIX.length()));
        }
        int offset = text.contains(" ") ? text.indexOf(' ') : text.length();
        String equipment = text.substring(0, offset);
        Map<Character, List<String>> lists =
                Map.of('+', new ArrayList<>(), '=', new ArrayList<>(), '-', new ArrayList<>());
        while (offset < text.length()) {
            int start = text.indexOf(':', offset) + 1;
            List<String> names = start < offset + 4 ? null : lists.get(text.charAt(offset + 1));
            if (names == null) {
                throw new IllegalArgumentException("selector has a malformed term at offset " + offset);
            }
            offset = start + Integer.parseInt(text, offset + 2, start - 1, 10);
            names.add(text.substring(start, offset));
        }
        List<String> only = lists.getOrDefault('=', List.of());
        return new TruckSelector(
                equipment,
                lists.getOrDefault('+', List.of()),
                only.isEmpty() ? null : only.subList(1, only.size()),
                lists.getOrDefault('-', List.of()));
    }

    /** Returns whether a zone with {@code text} in its key gets its trucks without pruning or feedback. */
    public static boolean isUnpruned(String text) {
        return text.equals(NearbyTrucks.SELECTOR) || text.startsWith(WHOLE_FACE_PREFIX);
    }

    /** Returns whether {@code text} names at most an equipment. */
    public static boolean isEquipmentOnly(String text) {
        return text.indexOf(' ') < 0;
    }

    public String getText() {
        return text;
    }

    public boolean selectsAll() {
        return text.isEmpty();
    }

    public String getEquipment() {
        return equipment;
    }

    public List<String> getRequiredTags() {
        return requiredTags.getNames();
    }

    public @Nullable List<String> getOnlyCarriers() {
        return onlyCarriers == null ? null : onlyCarriers.getNames();
    }

    public List<String> getExcludedCarriers() {
        return excludedCarriers.getNames();
    }

    public boolean hasCarrierList() {
        return onlyCarriers != null || !excludedCarriers.getNames().isEmpty();
    }

    /** Returns the approximate heap usage. */
    public long countBytes() {
        int nameCount = getRequiredTags().size()
                + getExcludedCarriers().size()
                + (onlyCarriers == null ? 0 : onlyCarriers.getNames().size());
        return FIXED_BYTES + (long) BYTES_PER_NAME * nameCount + (long) BYTES_PER_CHARACTER * text.length();
    }

    /** Returns a short description in the API's terms, for a message. */
    public String formatFields() {
        List<String> parts = new ArrayList<>();
        if (!equipment.isEmpty()) {
            parts.add("equipment \"" + equipment + "\"");
        }
        if (!getRequiredTags().isEmpty()) {
            parts.add("require_tags " + getRequiredTags());
        }
        if (onlyCarriers != null) {
            parts.add(onlyCarriers.getNames().size() + " only_carriers");
        }
        if (!getExcludedCarriers().isEmpty()) {
            parts.add(getExcludedCarriers().size() + " exclude_carriers");
        }
        return String.join(", ", parts);
    }

    /** Tests a {@link TruckRecord}. */
    public boolean matchesTruck(byte[] truck) {
        return selectsAll()
                || (hasEquipment(truck) && hasRequiredTags(truck) && isOfOnlyCarriers(truck) && !isExcluded(truck));
    }

    /** Returns the API's names of the fields that exclude {@code truck}. */
    public List<String> listExcludingFields(byte[] truck) {
        List<String> fields = new ArrayList<>();
        if (!hasEquipment(truck)) {
            fields.add("equipment");
        }
        if (!hasRequiredTags(truck)) {
            fields.add("require_tags");
        }
        if (!isOfOnlyCarriers(truck)) {
            fields.add("only_carriers");
        }
        if (isExcluded(truck)) {
            fields.add("exclude_carriers");
        }
        return fields;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TruckSelector selector && text.equals(selector.text);
    }

    @Override
    public int hashCode() {
        return text.hashCode();
    }

    @Override
    public String toString() {
        return text;
    }

    private boolean hasEquipment(byte[] truck) {
        if (equipmentBytes.length == 0) {
            return true;
        }
        int offset = TruckRecord.getEquipmentOffset(truck);
        int end = offset + TruckRecord.getEquipmentLength(truck);
        return Arrays.equals(equipmentBytes, 0, equipmentBytes.length, truck, offset, end);
    }

    /** The tags of a truck are distinct, so it suffices to count those that are required. */
    private boolean hasRequiredTags(byte[] truck) {
        int missingCount = requiredTags.getNames().size();
        if (missingCount > 0 && TruckRecord.hasLabels(truck)) {
            int end = TruckRecord.getFixOffset(truck, 0);
            int offset = TruckRecord.getLabelOffset(truck);
            for (offset += 1 + truck[offset]; offset < end && truck[offset] != 0; offset += 1 + truck[offset]) {
                missingCount -= requiredTags.contains(truck, offset + 1, truck[offset]) ? 1 : 0;
            }
        }
        return missingCount == 0;
    }

    private boolean isOfOnlyCarriers(byte[] truck) {
        return onlyCarriers == null || hasCarrierIn(onlyCarriers, truck);
    }

    private boolean isExcluded(byte[] truck) {
        return !excludedCarriers.getNames().isEmpty() && hasCarrierIn(excludedCarriers, truck);
    }

    private static boolean hasCarrierIn(NameSet carriers, byte[] truck) {
        int offset = TruckRecord.getLabelOffset(truck);
        return TruckRecord.hasLabels(truck) && carriers.contains(truck, offset + 1, truck[offset]);
    }

    private static void appendTerms(StringBuilder builder, String prefix, NameSet names) {
        for (String name : names.getNames()) {
            builder.append(prefix).append(name.length()).append(':').append(name);
        }
    }
}
