package com.dellwyn.skyline.server.model;

import com.dellwyn.skyline.engine.model.TruckLabels;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** The names of equipment and of tags. "Dry Van", "dry-van" and "dry_van" are the same equipment. */
public final class Equipment {
    private static final int MAX_BYTE_COUNT = 32;

    /** Normalization takes quadratic time in a run of combining marks. */
    private static final int MAX_INPUT_LENGTH = 256;

    private static final Pattern SEPARATORS = Pattern.compile("[\\s_-]+");

    private Equipment() {}

    /** Returns the stored form of {@code name}, or throws INVALID_ARGUMENT. The empty string means no equipment. */
    public static String normalize(String name) {
        return normalize("equipment", name);
    }

    /** Returns the distinct stored forms of {@code tags} in their order, or throws INVALID_ARGUMENT. */
    public static List<String> normalizeTags(String field, List<String> tags) {
        if (tags.size() > TruckLabels.MAX_TAG_COUNT) {
            throw Statuses.createInvalidArgument("%s has %d entries, but must have at most %d"
                    .formatted(field, tags.size(), TruckLabels.MAX_TAG_COUNT));
        }
        Set<String> normalized = new LinkedHashSet<>();
        for (int index = 0; index < tags.size(); index++) {
            normalized.add(normalize(field + "[" + index + "]", tags.get(index)));
            if (normalized.contains("")) {
                throw Statuses.createInvalidArgument("%s[%d] is empty, but must be a name".formatted(field, index));
            }
        }
        return List.copyOf(normalized);
    }

    private static String normalize(String field, String name) {
        if (name.codePoints().anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)) {
            throw Statuses.createInvalidArgument(field + " has an unpaired surrogate, but must be valid UTF-8");
        }
        String normalized = toStoredForm(name);
        int byteCount = normalized.getBytes(StandardCharsets.UTF_8).length;
        if (byteCount > MAX_BYTE_COUNT) {
            throw Statuses.createInvalidArgument(
                    "%s has %d bytes of UTF-8, but must have at most %d".formatted(field, byteCount, MAX_BYTE_COUNT));
        }
        return normalized;
    }

    public static boolean isSame(String left, String right) {
        return left.equals(right) || toStoredForm(left).equals(toStoredForm(right));
    }

    /** Returns a name of over {@link #MAX_INPUT_LENGTH} characters as it is, which {@link #normalize} refuses. */
    public static String toStoredForm(String name) {
        if (name.length() > MAX_INPUT_LENGTH) {
            return name;
        }
        // NFKC also turns a no-break space into a space.
        String composed = Normalizer.normalize(name, Normalizer.Form.NFKC);
        // Some letters compose with a mark only in lower case, such as j with a caron.
        String lowerCase = Normalizer.normalize(composed.toLowerCase(Locale.ROOT), Normalizer.Form.NFKC);
        return SEPARATORS.matcher(lowerCase.strip()).replaceAll("_");
    }
}
