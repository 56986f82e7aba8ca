package com.dellwyn.skyline.server.gateway.admission;

/** The rate at which one client has sent changes in the last second, and its usual rate. Not thread-safe. */
final class WriterRate {
    private static final double RECENT_TIME_CONSTANT_S = 1;
    private static final double USUAL_TIME_CONSTANT_S = 20;

    /** A client that loses one of three gateways sends 1.5 times as much to the others. */
    private static final double MAX_STEADY_FACTOR = 1.6;

    /** A client that gets a smaller share of its gateway's rate counts as steady, so that it does not starve. */
    private static final double MIN_SURGE_SHARE = 1.0 / 16;

    /** The share of changes covers about this many of the latest updates. */
    private static final double SHARE_MEMORY_COUNT = 200;

    private double recentRate;
    private double usualRate;
    private double appliedRate;
    private double changeShare = 1;
    private long lastUpdateNs;

    WriterRate(long nowNs) {
        lastUpdateNs = nowNs;
    }

    long getLastUpdateNs() {
        return lastUpdateNs;
    }

    boolean isSurging(double gatewayRate) {
        return recentRate > MAX_STEADY_FACTOR * usualRate && appliedRate > MIN_SURGE_SHARE * gatewayRate;
    }

    /** Returns how many of {@code updateCount} updates will probably change a truck. Late and repeated ones do not. */
    int estimateChangeCount(int updateCount) {
        return (int) Math.round(changeShare * updateCount);
    }

    void addResults(int resultCount, int changeCount) {
        changeShare = (SHARE_MEMORY_COUNT * changeShare + changeCount) / (SHARE_MEMORY_COUNT + resultCount);
        appliedRate += changeCount / RECENT_TIME_CONSTANT_S;
    }

    /** The usual rate stays constant while {@code isOverloaded}. */
    void addRequest(int updateCount, boolean isOverloaded, long nowNs) {
        double changeCount = changeShare * updateCount;
        double elapsedS = (nowNs - lastUpdateNs) / 1e9;
        lastUpdateNs = nowNs;
        double decay = Math.exp(-elapsedS / RECENT_TIME_CONSTANT_S);
        appliedRate *= decay;
        recentRate = recentRate * decay + changeCount / RECENT_TIME_CONSTANT_S;
        if (!isOverloaded) {
            usualRate = usualRate * Math.exp(-elapsedS / USUAL_TIME_CONSTANT_S) + changeCount / USUAL_TIME_CONSTANT_S;
        }
    }
}
