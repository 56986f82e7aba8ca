package com.dellwyn.skyline.server.partition.handoff;

import com.dellwyn.skyline.server.proto.ControlPolicy;
import java.time.Duration;

/**
 * When a leader expires positions, and frees the rows of removed and incomplete trucks. Zero means never.
 *
 * @param tombstoneRetention counted from a row's last applied update
 * @param feedRetention for how long every replica keeps a change, which is positive
 */
public record RowLifetimes(Duration positionTtl, Duration tombstoneRetention, Duration feedRetention) {
    public static RowLifetimes fromPolicy(ControlPolicy policy) {
        return new RowLifetimes(
                Duration.ofSeconds(policy.getPositionTtlSeconds()),
                Duration.ofSeconds(policy.getTombstoneRetentionSeconds()),
                Duration.ofSeconds(policy.getFeedRetentionSeconds()));
    }
}
