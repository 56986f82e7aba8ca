package com.dellwyn.skyline.bench.workload;

import com.dellwyn.skyline.api.Update;

/**
 * An update as its writer sends it.
 *
 * @param isObsolete whether the update is late or repeated, so that by its {@code observed_at_ms} it changes nothing
 */
public record Delivery(Update update, boolean isObsolete) {}
