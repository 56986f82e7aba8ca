package com.dellwyn.skyline.bench.workload;

import com.dellwyn.skyline.api.MemberOrder;
import com.dellwyn.skyline.api.ScoreWeights;
import com.dellwyn.skyline.api.Subscribe;
import java.util.List;
import java.util.random.RandomGenerator;

/** Gives queries windows of every order, mostly smaller than their answers. */
public final class RandomWindows {
    /** Leaves every query as it is, and draws nothing. */
    public static final RandomWindows NONE = new RandomWindows(() -> 0, 0);

    private static final List<MemberOrder> ORDERS = List.of(MemberOrder.values());
    private static final double[] WEIGHTS = {0, 0, 0.01, 1, 1, 25};

    private final RandomGenerator random;
    private final double share;

    /** {@code share} of the openings get a window. */
    public RandomWindows(RandomGenerator random, double share) {
        this.random = random;
        this.share = share;
    }

    /** Returns {@code query}, or that with a new window. */
    public Subscribe drawOpening(Subscribe query) {
        return share > 0 && random.nextDouble() < share ? drawWindow(query) : query;
    }

    /** Returns {@code target} with a new window if {@code origin} has one, and otherwise as it is. */
    public Subscribe drawMove(Subscribe origin, Subscribe target) {
        return origin.hasLimit() ? drawWindow(target) : target;
    }

    private Subscribe drawWindow(Subscribe query) {
        MemberOrder order = ORDERS.get(random.nextInt(ORDERS.size()));
        Subscribe.Builder window = query.toBuilder()
                .setOrderBy(order.getName())
                .clearScoreWeights()
                .setLimit(1 + random.nextInt(random.nextInt(4) == 0 ? 40 : 4))
                .setOffset(random.nextBoolean() ? 0 : random.nextInt(random.nextInt(4) == 0 ? 40 : 4));
        if (order == MemberOrder.SCORE) {
            window.setScoreWeights(ScoreWeights.newBuilder()
                    .setPricePerMile(drawWeight())
                    .setRating(drawWeight())
                    .setHoursLeft(drawWeight())
                    .setDistanceMiles(drawWeight()));
        }
        return window.build();
    }

    private double drawWeight() {
        return WEIGHTS[random.nextInt(WEIGHTS.length)];
    }
}
