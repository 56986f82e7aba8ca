package com.dellwyn.skyline.cli.output;

import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.Truck;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Formats members that have details as a table. */
public final class AnswerTable {
    private static final MathContext PROBABILITY_PRECISION = new MathContext(4);

    private AnswerTable() {}

    public static List<Member> selectMembers(Collection<Member> members, Comparator<Member> order, int limit) {
        return members.stream().sorted(order).limit(limit).toList();
    }

    public static List<String> formatMembers(List<Member> members, String probabilityHeader) {
        boolean hasTimes = members.stream().allMatch(Member::hasFixesObservedAtMs);
        long nowMs = System.currentTimeMillis();
        var table = new Table(
                "TRUCK",
                ">" + probabilityHeader,
                ">MILES",
                ">$/MILE",
                ">RATING",
                ">HOURS",
                "EQUIPMENT",
                hasTimes ? ">POSITION AGE" : "");
        for (Member member : members) {
            Truck truck = member.getTruck();
            table.addRow(
                    member.getTruckId(),
                    formatProbability(member.getProbability()),
                    "%,.2f".formatted(member.getExpectedDistanceMiles()),
                    "%.3f".formatted(truck.getPricePerMile()),
                    "%.2f".formatted(truck.getRating()),
                    "%.2f".formatted(truck.getHoursLeft()),
                    truck.getEquipment().isEmpty() ? "-" : truck.getEquipment(),
                    hasTimes ? formatAge(nowMs - member.getFixesObservedAtMs()) : "");
        }
        return table.formatLines();
    }

    /** Rounds down to the largest unit that fits twice. A time ahead of this machine's clock has the age 0. */
    static String formatAge(long ageMs) {
        Duration age = Duration.ofMillis(Math.max(0, ageMs));
        if (age.toDays() >= 2) {
            return age.toDays() + " d";
        }
        if (age.toHours() >= 2) {
            return age.toHours() + " h";
        }
        return age.toMinutes() >= 2 ? age.toMinutes() + " min" : age.toSeconds() + " s";
    }

    /** Returns up to four significant digits, so that a small probability is not shown as 0. */
    public static String formatProbability(double probability) {
        return BigDecimal.valueOf(probability)
                .round(PROBABILITY_PRECISION)
                .stripTrailingZeros()
                .toString();
    }

    public static String formatSummary(int shownCount, int memberCount, boolean stale) {
        String count = "%,d %s".formatted(memberCount, memberCount == 1 ? "truck" : "trucks");
        return (shownCount < memberCount ? "%,d of %s".formatted(shownCount, count) : count) + formatStale(stale);
    }

    public static String formatStale(boolean stale) {
        return stale ? ". STALE: recent updates may be missing" : "";
    }
}
