package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedChanges;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The members of one answer. Not thread-safe. */
final class AnswerState {
    private final Map<String, Member> members = new HashMap<>();

    Map<String, Member> copyMembers() {
        return Map.copyOf(members);
    }

    /** Applies {@code answer} and returns the net change, also for a reset. A malformed answer changes nothing. */
    AnswerChange applyAnswer(PackedAnswer answer, int revision, List<Long> cut, boolean stale) {
        // The last value of each truck that the answer names; null stands for a removal.
        Map<String, @Nullable Member> newValues = new LinkedHashMap<>();
        if (answer.getReset()) {
            members.keySet().forEach(truckId -> newValues.put(truckId, null));
        }
        PackedChanges.decodeMembers(
                answer.getChanges(),
                truckId -> newValues.put(truckId, null),
                member -> newValues.put(member.getTruckId(), member));
        List<Member> upserts = new ArrayList<>();
        List<String> removals = new ArrayList<>();
        newValues.forEach((truckId, member) -> {
            if (member == null) {
                if (members.remove(truckId) != null) {
                    removals.add(truckId);
                }
            } else if (!member.equals(members.put(truckId, member))) {
                upserts.add(member);
            }
        });
        return new AnswerChange(revision, cut, stale, upserts, removals);
    }
}
