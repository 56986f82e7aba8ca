package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.bench.history.History.HoldCall;
import com.dellwyn.skyline.bench.history.HoldHistory.Kind;
import com.dellwyn.skyline.bench.history.HoldHistory.Result;
import org.junit.jupiter.api.Test;

/** Plants violations among the holds of truck A, which is in version 2 from 5 s on. */
final class HoldCheckTest extends HistoryFixture {
    private int version = 2;

    @Test
    void acceptsARaceWithOneWinnerAndALaterHoldAfterItsExpiry() {
        addHold(0, 7, 2, Result.OK);
        addHold(1, 7, 2, Result.HELD);
        addHold(2, 10, 2, Result.OK);
        addHoldChanges(true, false, true);
        assertViolations();
    }

    @Test
    void findsAnEarlyExpiry() {
        addHold(0, 7, 5, Result.OK);
        addHold(1, 10, 5, Result.OK);
        addHoldChanges(true, false, true);
        assertViolations(Promise.HOLDS);
    }

    @Test
    void findsAWinnerThatIsNotInTheFeed() {
        addHold(0, 7, 5, Result.OK);
        assertViolations(Promise.HOLDS);
    }

    @Test
    void acceptsAHoldInTheFeedOnlyIfACallMayHaveWon() {
        addHoldChanges(true);
        assertViolations(Promise.HOLDS);
        addHold(0, 7, 5, null);
        assertViolations();
    }

    @Test
    void findsAReadThatMissesAHold() {
        addHold(0, 7, 5, Result.OK);
        addHoldChanges(true);
        addRead("A", 8, 2, 1);
        assertViolations(Promise.HOLDS);
    }

    @Test
    void findsAHeldTruckInAnAnswer() {
        addHold(0, 7, 5, Result.OK);
        addHoldChanges(true);
        addSample(new long[] {3, 1}, createMember("B", 1));
        assertViolations();
        addSample(new long[] {3, 1}, createMember("A", 1));
        assertViolations(Promise.EXACTNESS);
    }

    private void addHold(int holdIndex, double seconds, double ttlSeconds, Result result) {
        history.holdCalls.add(new HoldCall(
                "A", Kind.HOLD, holdIndex, toNanos(ttlSeconds), toNanos(seconds), toNanos(seconds + 0.1), result));
    }

    private void addHoldChanges(boolean... heldValues) {
        for (boolean isHeld : heldValues) {
            version++;
            addChange(
                    version,
                    "A",
                    version,
                    createTruck("A", 1).toBuilder().setHeld(isHeld).build());
        }
    }
}
