package com.dellwyn.skyline.bench.verify;

import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.MemberOrder;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.bench.measure.Cuts;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The answer of one standing query, maintained through its deltas and moves. It stays encoded: as objects, the members of one mass
 * change would pause the driver's collector for long enough to raise the measured latencies. Thread-safe.
 */
public final class HeldAnswer {
    private static final int MIN_COMPACTED_BYTES = 64 << 10;

    private final Subscribe query;
    /** The pickup of revision r is at index r - 1. */
    private final List<Pickup> pickups = new ArrayList<>();

    /** Changes that lead from no members to the answer. */
    private final PackedChanges changes = new PackedChanges();

    private int compactedByteCount;
    private long[] cut = {};
    private int revision;
    private int totalCount;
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
            changes.clear();
            compactedByteCount = answer.getChanges().size();
        }
        changes.addAll(answer.getChanges());
        if (changes.getByteCount() > 2L * compactedByteCount + MIN_COMPACTED_BYTES) {
            PackedChanges.splitLastChanges(changes.drain(), _ -> {}, changes::addAll);
            compactedByteCount = changes.getByteCount();
        }
        revision = newRevision;
        totalCount = answer.getTotalCount();
        cut = newCut;
    }

    /** Returns the best member of a window. */
    public synchronized Optional<Member> findFirstMember() {
        return decodeMembers().stream()
                .min(MemberOrder.parseName(query.getOrderBy()).createComparator(query.getScoreWeights()));
    }

    private List<Member> decodeMembers() {
        ByteString allChanges = changes.drain();
        changes.addAll(allChanges);
        Map<String, Member> members = new HashMap<>();
        PackedChanges.decodeMembers(allChanges, members::remove, member -> members.put(member.getTruckId(), member));
        return List.copyOf(members.values());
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
                decodeMembers(),
                totalCount));
    }
}
