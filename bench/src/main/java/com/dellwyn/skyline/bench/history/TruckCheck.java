package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.bench.history.ReplayRules.Problem;
import com.dellwyn.skyline.bench.history.ReplayRules.Replay;
import com.dellwyn.skyline.bench.history.ReplayRules.Step;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;

/**
 * Checks one truck by a complete backtracking search for a replay of its feed that obeys the {@link ReplayRules}.
 * Updates that differ only in their time, or that leave a truck absent, explain the same change, and a wrong match may
 * fail much later. Matches that lead to equal {@link Replay}s are explored once, so independent choices add to the cost
 * instead of multiplying it.
 */
public final class TruckCheck {
    /** Bounds the memory of one search to about 100 MB for a truck with 1,000 updates. */
    private static final int MAX_BACKTRACK_COUNT = 200_000;

    private record Choice(Replay replay, Iterator<Replay> successors) {}

    private final ReplayRules rules;
    private int remainingBacktrackCount;

    private TruckCheck(TruckHistory truck, int maxBacktrackCount) {
        rules = new ReplayRules(truck);
        remainingBacktrackCount = maxBacktrackCount;
    }

    /** Returns whether the truck is proved correct. Otherwise it adds at least one violation. */
    public static boolean checkTruck(TruckHistory truck, Violations violations) {
        return checkTruck(truck, MAX_BACKTRACK_COUNT, violations);
    }

    /**
     * Without a valid replay, reports the problems that end the longest one, and continues after them. That a violation
     * exists is then proved; its kind and the later reports are the likeliest explanation.
     */
    static boolean checkTruck(TruckHistory truck, int maxBacktrackCount, Violations violations) {
        var check = new TruckCheck(truck, maxBacktrackCount);
        Replay start = check.rules.startReplay();
        for (boolean isCorrect = true; ; isCorrect = false) {
            Replay longest = check.searchLongestReplay(start);
            if (check.rules.isComplete(longest)) {
                return isCorrect;
            }
            if (check.remainingBacktrackCount < 0) {
                violations.addViolation(
                        Promise.UNDECIDED,
                        Math.max(0, longest.latestSentNs()),
                        "the search for a replay of truck %s exhausted its budget of %d backtracks after %d of %d changes"
                                .formatted(
                                        truck.truckId(),
                                        maxBacktrackCount,
                                        longest.entryCount(),
                                        truck.entries().size()));
                return false;
            }
            Step step = check.rules.findInvalidStep(longest);
            for (Problem problem : step.problems()) {
                violations.addViolation(problem.promise(), problem.timeNs(), problem.description());
            }
            if (step.replay().entryCount() == longest.entryCount()) {
                return false;
            }
            start = step.replay();
        }
    }

    /** Returns a complete replay that extends {@code start}, or else the longest valid one that the budget reaches. */
    private Replay searchLongestReplay(Replay start) {
        Replay longest = start;
        Set<Replay> failedReplays = new HashSet<>();
        Deque<Choice> stack = new ArrayDeque<>();
        stack.push(new Choice(start, rules.iterateSuccessors(start)));
        while (!stack.isEmpty() && remainingBacktrackCount >= 0) {
            Choice choice = stack.element();
            if (rules.isComplete(choice.replay())) {
                return choice.replay();
            }
            if (!choice.successors().hasNext()) {
                failedReplays.add(stack.pop().replay());
                remainingBacktrackCount--;
                continue;
            }
            Replay next = choice.successors().next();
            if (failedReplays.isEmpty() || !failedReplays.contains(next)) {
                stack.push(new Choice(next, rules.iterateSuccessors(next)));
                longest = next.entryCount() > longest.entryCount() ? next : longest;
            }
        }
        return longest;
    }
}
