package com.dellwyn.skyline.server.control.plan;

/**
 * Paces the moves that only even out the load, of leaders and of zones in use alike. Each costs a burst of CPU time that
 * delays cuts, so a node takes part in one at a time, and the next waits until cuts are timely again. See
 * journal/restarts.md.
 */
final class MovePacer {
    private record MoveKey(int nodeId) {}

    private static final String LATE_CUTS_KEY = "late cuts";
    private static final int COOLDOWN_REPORT_COUNT = 6;

    /** The imbalance itself may make cuts late, so moves then slow down but do not stop. */
    private static final int LATE_COOLDOWN_REPORT_COUNT = 30;

    private final Observation observation;
    private final PlanHistory history;

    MovePacer(Observation observation, PlanHistory history) {
        this.observation = observation;
        this.history = history;
        if (observation.getLiveReports().stream().anyMatch(report -> report.getLateCutShare() > 0)) {
            history.recordAction(LATE_CUTS_KEY);
        }
    }

    /** The cooldown also lets reports reflect the previous move, which would otherwise be repeated. */
    boolean hasCooledDown(int nodeId) {
        long intervalMs = observation.getReportIntervalMs();
        boolean areCutsLate = history.hasActedWithin(LATE_CUTS_KEY, COOLDOWN_REPORT_COUNT * intervalMs);
        int reportCount = areCutsLate ? LATE_COOLDOWN_REPORT_COUNT : COOLDOWN_REPORT_COUNT;
        return !history.hasActedWithin(new MoveKey(nodeId), reportCount * intervalMs);
    }

    void recordMove(int nodeId) {
        history.recordAction(new MoveKey(nodeId));
    }
}
