package com.dellwyn.skyline.bench.verify;

import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.bench.measure.Cuts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The answer of one standing query, maintained through its deltas and moves. Thread-safe. */
public final class HeldAnswer {
    private final Subscribe query;
    /** The pickup of revision r is at index r - 1. */
    private final List<Pickup> pickups = new ArrayList<>();

    private final Map<String, Member> members = new HashMap<>();
    private long[] cut = {};
    private int revision;
    private int sampledRevision = 1;

    public HeldAnswer(Subscribe query) {
        this.query = query;
        pickups.add(query.getPickup());
    }

    /** Registers the pickup of the next revision, before the move is sent. */
    public synchronized void onMove(Pickup pickup) {
        pickups.add(pickup);
    }

    public synchronized void onAnswer(PackedAnswer answer, int newRevision, long[] newCut) {
        if (answer.getReset()) {
            members.clear();
        }
        if (!answer.getChanges().isEmpty()) {
            PackedChanges.decodeMembers(
                    answer.getChanges(), members::remove, member -> members.put(member.getTruckId(), member));
        }
        revision = newRevision;
        cut = newCut;
    }

    synchronized boolean hasMovedSinceSample() {
        return revision > sampledRevision;
    }

    /** Returns a copy of the answer, unless its cut does not yet include {@code minCut}. */
    public synchronized Optional<AnswerSample> takeSample(long[] minCut) {
        if (revision == 0 || !Cuts.includesCut(cut, minCut)) {
            return Optional.empty();
        }
        sampledRevision = revision;
        return Optional.of(new AnswerSample(
                query.toBuilder().setPickup(pickups.get(revision - 1)).build(),
                revision,
                Arrays.stream(cut).boxed().toList(),
                List.copyOf(members.values())));
    }
}
