package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Update;
import java.util.List;
import java.util.SplittableRandom;

/** Gives a workload's trucks equipment, carriers and tags, and makes some positions uncertain enough for the threshold to matter. */
final class DemoTrucks {
    private static final List<String> EQUIPMENT = List.of("dry_van", "dry_van", "reefer", "flatbed");

    static final List<String> CARRIERS = List.of("acme", "blue-line", "cardinal", "delta-haul", "eagle", "frontier");
    static final List<String> TAGS = List.of("hazmat", "team", "liftgate");

    /** Turns a cloud of 20 to 300 m into one of 8 to 120 km, as of a tracker that last reported an hour ago. */
    private static final double CLOUD_MAGNIFICATION = 400;

    private DemoTrucks() {}

    /** The changes depend only on the truck's id, so all of its updates agree. */
    static Update adaptUpdate(Update update) {
        var random = new SplittableRandom(update.getTruckId().hashCode());
        String equipment = EQUIPMENT.get(random.nextInt(EQUIPMENT.size()));
        Update.Builder adapted = update.toBuilder();
        boolean isUncertain = random.nextBoolean();
        if (update.getFixesCount() > 0 && update.hasPricePerMile()) {
            adapted.setEquipment(equipment).setCarrierId(CARRIERS.get(random.nextInt(CARRIERS.size())));
            TAGS.stream()
                    .filter(_ -> random.nextInt(4) == 0)
                    .forEach(tag -> adapted.getTagsBuilder().addNames(tag));
        }
        if (isUncertain) {
            for (Fix.Builder fix : adapted.getFixesBuilderList()) {
                Fix first = update.getFixes(0);
                fix.setLat(first.getLat() + CLOUD_MAGNIFICATION * (fix.getLat() - first.getLat()));
                fix.setLon(first.getLon() + CLOUD_MAGNIFICATION * (fix.getLon() - first.getLon()));
            }
        }
        return adapted.build();
    }
}
