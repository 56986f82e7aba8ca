package com.dellwyn.skyline.bench.stress;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Creates the valid updates and queries of a plan. */
record StressRequests(StressPlan plan) {
    private static final int CARRIER_COUNT = 1_000;

    static String formatTruckId(int index) {
        return "T" + index;
    }

    static int parseTruckId(String truckId) {
        return Integer.parseInt(truckId.substring(1));
    }

    /** A truck keeps its home position, labels and size in all of its updates. */
    Update createUpdate(int index, long timeMs, RandomGenerator random) {
        SplittableRandom home = new SplittableRandom(index);
        double lat = drawLat(home);
        double lon = drawLon(home);
        double rating = random.nextInt(300, 501) / 100.0;
        double hours = random.nextInt(100, 1_101) / 100.0;
        Update.Builder update = Update.newBuilder()
                .setTruckId(formatTruckId(index))
                .setObservedAtMs(timeMs)
                // If the price follows the other criteria, few trucks dominate each other, so answers are large.
                .setPricePerMile(plan.isDense() ? (rating + hours) / 4 : random.nextInt(1_000, 5_000) / 1e3)
                .setRating(rating)
                .setHoursLeft(hours)
                .setEquipment("type" + index % 8)
                .setCarrierId("c" + index % CARRIER_COUNT);
        for (int fix = 0; fix < plan.fixCount(); fix++) {
            update.addFixes(Fix.newBuilder()
                    .setLat(lat + random.nextDouble(-0.004, 0.004))
                    .setLon(lon + random.nextDouble(-0.004, 0.004)));
        }
        return update.build();
    }

    /** Protobuf's printer would take more CPU time than the nodes. */
    String formatJson(UpdateRequest batch) {
        return batch.getUpdatesList().stream()
                .map(update -> "{\"truck_id\":\"" + update.getTruckId() + "\",\"observed_at_ms\":"
                        + update.getObservedAtMs()
                        + ",\"price_per_mile\":" + update.getPricePerMile() + ",\"rating\":" + update.getRating()
                        + ",\"hours_left\":" + update.getHoursLeft() + ",\"equipment\":\"" + update.getEquipment()
                        + "\",\"carrier_id\":\"" + update.getCarrierId()
                        + update.getFixesList().stream()
                                .map(fix -> "{\"lat\":" + fix.getLat() + ",\"lon\":" + fix.getLon() + "}")
                                .collect(Collectors.joining(",", "\",\"fixes\":[", "]}")))
                .collect(Collectors.joining(",", "{\"updates\":[", "]}"));
    }

    /** Returns the JSON fields of a query without options. */
    String createQueryFields(RandomGenerator random) {
        return String.format(
                Locale.ROOT,
                "\"pickup\":{\"lat\":%.5f,\"lon\":%.5f},\"threshold\":0.3",
                drawLat(random),
                drawLon(random));
    }

    /** Returns a JSON field that excludes {@code count} random carriers, with the comma before it. */
    static String createCarrierFilter(int count, RandomGenerator random) {
        return random.ints(0, CARRIER_COUNT)
                .distinct()
                .limit(count)
                .mapToObj(carrier -> "\"c" + carrier + "\"")
                .collect(Collectors.joining(",", ",\"exclude_carriers\":[", "]"));
    }

    private double drawLat(RandomGenerator random) {
        return plan.isDense() ? random.nextDouble(33.749, 33.751) : random.nextDouble(30, 45);
    }

    private double drawLon(RandomGenerator random) {
        return plan.isDense() ? random.nextDouble(-118.221, -118.219) : random.nextDouble(-120, -80);
    }
}
