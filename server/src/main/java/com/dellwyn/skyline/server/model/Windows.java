package com.dellwyn.skyline.server.model;

import com.dellwyn.skyline.api.MemberOrder;
import com.dellwyn.skyline.api.ScoreWeights;
import com.dellwyn.skyline.engine.zone.Window;

/** Converts the API's fields of a window to the engine's. */
public final class Windows {
    private Windows() {}

    public static Window toWindow(String orderBy, ScoreWeights weights, int offset, int limit) {
        return new Window(
                Window.Order.valueOf(MemberOrder.parseName(orderBy).name()),
                new Window.Weights(
                        weights.getPricePerMile(),
                        weights.getRating(),
                        weights.getHoursLeft(),
                        weights.getDistanceMiles()),
                offset,
                limit);
    }
}
