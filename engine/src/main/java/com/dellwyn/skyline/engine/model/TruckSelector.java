package com.dellwyn.skyline.engine.model;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the trucks over which a query's skyline is computed: the API's {@code equipment}, {@code require_tags},
 * {@code only_carriers} and {@code exclude_carriers}. Immutable.
 *
 * <p>Other layers carry its canonical text as an opaque key. That is the equipment, which has no space, and then terms that each
 * begin with a space: {@code +tag}, {@code =} if there is a list of only carriers, {@code =carrier} and {@code -carrier}. The names
 * in terms are URL-encoded and sorted. The empty text selects all trucks.
 */
public final class TruckSelector {
    public static final TruckSelector ALL = new TruckSelector("", List.of(), null, List.of());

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
            appendTerms(builder.append(" ="), " =", this.onlyCarriers);
        }
        appendTerms(builder, " -", this.excludedCarriers);
        text = builder.toString();
    }

    /** Throws IllegalArgumentException unless {@code text} is from {@link #getText}. */
    public static TruckSelector parse(String text) {
        if (text.isEmpty()) {
            return ALL;
        }
        String[] terms = text.split(" ", -1);
        List<String> tags = new ArrayList<>();
        List<String> only = new ArrayList<>();
        List<String> excluded = new ArrayList<>();
        boolean hasOnlyCarriers = false;
        for (String term : Arrays.asList(terms).subList(1, terms.length)) {
            if (term.equals("=")) {
                hasOnlyCarriers = true;
            } else if (term.length() > 1 && "+=-".indexOf(term.charAt(0)) >= 0) {
                List<String> names = term.charAt(0) == '+' ? tags : term.charAt(0) == '=' ? only : excluded;
                names.add(URLDecoder.decode(term.substring(1), StandardCharsets.UTF_8));
            } else {
                throw new IllegalArgumentException("selector has the malformed term \"" + term + "\"");
            }
        }
        return new TruckSelector(terms[0], tags, hasOnlyCarriers ? only : null, excluded);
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
            builder.append(prefix).append(URLEncoder.encode(name, StandardCharsets.UTF_8));
        }
    }
}
