package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedChanges;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The members of one answer. A reset repeats most of them, and allocates only for the others. Not thread-safe. */
final class AnswerState {
    private static final class Entry {
        final Member member;

        /** The probability of a member without details, else NaN. It spares a reset the read of {@link #member}. */
        final double plainProbability;

        /** The last reset that named this member. */
        int generation;

        Entry(Member member, int generation) {
            this.member = member;
            this.plainProbability = member.hasTruck() ? Double.NaN : member.getProbability();
            this.generation = generation;
        }
    }

    private final Map<String, Entry> entries = new HashMap<>();
    private int generation;

    Map<String, Member> copyMembers() {
        return entries.entrySet().stream()
                .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, entry -> entry.getValue().member));
    }

    /** Returns a map that iterates in {@code order}. */
    Map<String, Member> copyMembers(Comparator<Member> order) {
        Map<String, Member> members = new LinkedHashMap<>();
        entries.values().stream()
                .map(entry -> entry.member)
                .sorted(order)
                .forEach(member -> members.put(member.getTruckId(), member));
        return Collections.unmodifiableMap(members);
    }

    /** Applies {@code answer} and returns the net change, also for a reset. A malformed answer changes no member. */
    AnswerChange applyAnswer(PackedAnswer answer, int revision, List<Long> cut, boolean stale) {
        ChangeCollector collector = new ChangeCollector();
        generation += answer.getReset() ? 1 : 0;
        PackedChanges.decode(answer.getChanges(), collector);
        if (answer.getReset()) {
            entries.forEach((truckId, entry) -> {
                if (entry.generation != generation) {
                    collector.newValues.put(truckId, null);
                }
            });
        }
        List<Member> upserts = new ArrayList<>();
        List<String> removals = new ArrayList<>();
        collector.newValues.forEach((truckId, member) -> {
            if (member != null) {
                entries.put(truckId, new Entry(member, generation));
                upserts.add(member);
            } else if (entries.remove(truckId) != null) {
                removals.add(truckId);
            }
        });
        return new AnswerChange(
                revision,
                cut,
                stale,
                upserts,
                removals,
                answer.hasTotalCount() ? answer.getTotalCount() : entries.size());
    }

    private final class ChangeCollector implements PackedChanges.Visitor {
        /** The last value of each truck, unless that equals its entry. Null stands for a removal. */
        final Map<String, @Nullable Member> newValues = new LinkedHashMap<>();

        @Override
        public void onRemoval(byte[] bytes, int idOffset, int idLength) {
            newValues.put(new String(bytes, idOffset, idLength, StandardCharsets.UTF_8), null);
        }

        @Override
        public void onUpsert(byte[] bytes, int idOffset, int idLength, double probability) {
            String truckId = new String(bytes, idOffset, idLength, StandardCharsets.UTF_8);
            Entry entry = markEntry(truckId);
            if (entry != null && entry.plainProbability == probability) {
                newValues.remove(truckId);
            } else {
                newValues.put(
                        truckId,
                        Member.newBuilder()
                                .setTruckId(truckId)
                                .setProbability(probability)
                                .build());
            }
        }

        @Override
        public void onDetailedUpsert(Member member) {
            Entry entry = markEntry(member.getTruckId());
            if (entry != null && entry.member.equals(member)) {
                newValues.remove(member.getTruckId());
            } else {
                newValues.put(member.getTruckId(), member);
            }
        }

        private @Nullable Entry markEntry(String truckId) {
            Entry entry = entries.get(truckId);
            if (entry != null) {
                entry.generation = generation;
            }
            return entry;
        }
    }
}
