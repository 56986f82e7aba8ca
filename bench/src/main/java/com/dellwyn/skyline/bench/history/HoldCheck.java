package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.bench.history.History.HoldCall;
import com.dellwyn.skyline.bench.history.History.Read;
import com.dellwyn.skyline.bench.history.HoldHistory.Kind;
import com.dellwyn.skyline.bench.history.HoldHistory.Result;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Checks that the holds, releases and reads of a truck are linearizable, and that its feed has one hold for each winner. */
final class HoldCheck {
    private record Event(long timeNs, boolean isEnd, int callIndex) {}

    private HoldCheck() {}

    /** A truck with {@code calls} must exist and be available from before the first of them on. */
    static void checkTruck(TruckHistory truck, List<HoldCall> calls, Violations violations) {
        checkFeed(truck, calls, violations);
        if (!calls.isEmpty()) {
            List<HoldCall> callsAndReads = new ArrayList<>(calls);
            truck.reads().forEach(read -> callsAndReads.add(toCall(read)));
            checkOrder(callsAndReads, violations);
        }
    }

    private static void checkFeed(TruckHistory truck, List<HoldCall> calls, Violations violations) {
        int holdCount = 0;
        boolean wasHeld = false;
        for (Feed.Entry entry : truck.entries()) {
            Truck record = entry.getRecord();
            boolean isHeld = record != null && record.getHeld();
            holdCount += isHeld && !wasHeld ? 1 : 0;
            wasHeld = isHeld;
        }
        long minCount = countHoldIds(calls, call -> call.result() == Result.OK);
        long maxCount = countHoldIds(calls, call -> call.result() == Result.OK || call.result() == null);
        if (holdCount < minCount || holdCount > maxCount) {
            violations.addViolation(
                    Promise.HOLDS,
                    calls.isEmpty() ? 0 : calls.getLast().endNs(),
                    "the feed of truck %s has %d holds; expected %d to %d, one for each id that has or may have won"
                            .formatted(truck.truckId(), holdCount, minCount, maxCount));
        }
    }

    private static long countHoldIds(List<HoldCall> calls, Predicate<HoldCall> condition) {
        return calls.stream()
                .filter(call -> call.kind() == Kind.HOLD && condition.test(call))
                .mapToInt(HoldCall::holdIndex)
                .distinct()
                .count();
    }

    private static void checkOrder(List<HoldCall> calls, Violations violations) {
        List<Event> events = new ArrayList<>();
        for (int index = 0; index < calls.size(); index++) {
            events.add(new Event(calls.get(index).sentNs(), false, index));
            events.add(new Event(calls.get(index).endNs(), true, index));
        }
        events.sort(Comparator.comparingLong(Event::timeNs).thenComparing(Event::isEnd));
        HoldHistory model = new HoldHistory();
        Map<Integer, HoldHistory.Call> startedCalls = new HashMap<>();
        for (Event event : events) {
            HoldCall call = calls.get(event.callIndex());
            HoldHistory.Call started = startedCalls.computeIfAbsent(
                    event.callIndex(),
                    _ -> model.startCall(call.kind(), call.holdIndex(), call.sentNs(), call.ttlNs()));
            if (!event.isEnd()) {
                continue;
            }
            if (call.result() == null) {
                model.recordUnknownOutcome(started);
            } else if (!model.recordResult(started, call.result(), call.endNs())) {
                violations.addViolation(
                        Promise.HOLDS, call.endNs(), "no order of the truck's calls explains the result of " + call);
                return;
            }
        }
    }

    private static HoldCall toCall(Read read) {
        boolean isHeld = read.response() != null && read.response().getTruck().getHeld();
        return new HoldCall(
                read.truckId(), Kind.READ, 0, 0, read.sentNs(), read.endNs(), isHeld ? Result.HELD : Result.OK);
    }
}
