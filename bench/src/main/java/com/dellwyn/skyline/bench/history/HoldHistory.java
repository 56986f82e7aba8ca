package com.dellwyn.skyline.bench.history;

import com.google.common.math.LongMath;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The holds, releases and reads of one existing truck, and a check that they are linearizable. It follows every state that the
 * calls so far allow (Lowe's just-in-time linearization). A call whose outcome is unknown may take effect at any later time.
 */
public final class HoldHistory {
    public static final long NO_TTL = Long.MAX_VALUE;
    private static final int NO_HOLDER = -1;

    public enum Kind {
        HOLD,
        RELEASE,
        READ
    }

    public enum Result {
        /** For a read: the truck is not held. */
        OK,
        HELD,
        ID_ENDED
    }

    /** {@code number} is unique. */
    public record Call(int number, Kind kind, int holdIndex, long sentNs, long ttlNs) {}

    /**
     * @param minEndNs the hold may not expire before this time
     * @param results the pending calls that have taken effect
     */
    private record State(int holder, long minEndNs, BitSet endedIndices, Map<Call, Result> results) {
        State endHold(int holdIndex) {
            BitSet ended = (BitSet) endedIndices.clone();
            ended.set(holdIndex);
            return holder == holdIndex
                    ? new State(NO_HOLDER, 0, ended, results)
                    : new State(holder, minEndNs, ended, results);
        }

        Result predictResult(Call call) {
            if (call.kind() == Kind.HOLD && endedIndices.get(call.holdIndex())) {
                return Result.ID_ENDED;
            }
            boolean isOwnHold = call.kind() == Kind.HOLD && holder == call.holdIndex();
            return call.kind() == Kind.RELEASE || holder == NO_HOLDER || isOwnHold ? Result.OK : Result.HELD;
        }

        State applyCall(Call call) {
            if (call.kind() == Kind.RELEASE) {
                return endHold(call.holdIndex());
            }
            long endNs = LongMath.saturatedAdd(call.sentNs(), call.ttlNs());
            return call.kind() == Kind.HOLD && predictResult(call) == Result.OK
                    ? new State(call.holdIndex(), Math.max(minEndNs, endNs), endedIndices, results)
                    : this;
        }

        State replaceResult(Call call, @Nullable Result result) {
            Map<Call, Result> next = new HashMap<>(results);
            next.compute(call, (_, _) -> result);
            return new State(holder, minEndNs, endedIndices, next);
        }
    }

    private final Set<Call> pendingCalls = new LinkedHashSet<>();
    private final List<Call> unknownCalls = new ArrayList<>();
    private Set<State> states = Set.of(new State(NO_HOLDER, 0, new BitSet(), Map.of()));
    private int callCount;

    public Call startCall(Kind kind, int holdIndex, long sentNs, long ttlNs) {
        Call call = new Call(callCount++, kind, holdIndex, sentNs, ttlNs);
        pendingCalls.add(call);
        return call;
    }

    public void recordUnknownOutcome(Call call) {
        pendingCalls.remove(call);
        if (call.kind() != Kind.READ) {
            unknownCalls.add(call);
        }
        states = states.stream().map(state -> state.replaceResult(call, null)).collect(Collectors.toSet());
    }

    /** Returns false if no order of the calls explains {@code result}. */
    public boolean recordResult(Call call, Result result, long nowNs) {
        states = findReachableStates(nowNs).stream()
                .filter(state -> state.results().get(call) == result)
                .map(state -> state.replaceResult(call, null))
                .collect(Collectors.toSet());
        pendingCalls.remove(call);
        unknownCalls.removeIf(unknown ->
                states.stream().allMatch(state -> state.endedIndices().get(unknown.holdIndex())));
        return !states.isEmpty();
    }

    private Set<State> findReachableStates(long nowNs) {
        Set<State> reached = new HashSet<>();
        Deque<State> queue = new ArrayDeque<>(states);
        while (!queue.isEmpty()) {
            State state = queue.remove();
            if (!reached.add(state)) {
                continue;
            }
            if (state.holder() != NO_HOLDER && state.minEndNs() <= nowNs) {
                queue.add(state.endHold(state.holder()));
            }
            unknownCalls.forEach(call -> queue.add(state.applyCall(call)));
            pendingCalls.stream()
                    .filter(call -> !state.results().containsKey(call))
                    .forEach(call -> queue.add(state.applyCall(call).replaceResult(call, state.predictResult(call))));
        }
        return reached;
    }
}
