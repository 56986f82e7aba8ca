package com.dellwyn.skyline.bench.workload;

import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Update;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The equipment, carriers and tags of the variants with filters, and the filters of their queries. */
final class FleetLabels {
    static final int SHARED_FILTER_COUNT = 64;

    /** At scale 1.0, 1,000 queries have a private filter. */
    private static final int PRIVATE_INTERVAL = 30;

    /** Their sizes follow Zipf's law, so the largest has 7% of the trucks. */
    private static final int CARRIER_COUNT = 20_000;

    private static final int MAX_LIST_LENGTH = 1_000;
    private static final List<String> TAGS =
            List.of("eld", "team", "twic", "hazmat", "liftgate", "tanker", "canada", "oversize");
    private static final double[] TAG_SHARES = {0.2, 0.15, 0.1, 0.1, 0.05, 0.05, 0.03, 0.02};
    private static final int EQUIPMENT_FILTER_COUNT = 24;
    private static final int TAG_FILTER_COUNT = 48;

    private FleetLabels() {}

    /** The labels depend only on the truck's id. */
    static void setLabels(Update.Builder update) {
        var random = new SplittableRandom(update.getTruckId().hashCode());
        update.setEquipment(Workload.EQUIPMENT_TYPES.get(Math.max(0, random.nextInt(4) - 1)))
                .setCarrierId(drawCarrier(random, 1));
        for (int index = 0; index < TAGS.size(); index++) {
            if (random.nextDouble() < TAG_SHARES[index]) {
                update.getTagsBuilder().addNames(TAGS.get(index));
            }
        }
    }

    /** Gives the query with {@code index} the filter of the workload's variants, if it has one. */
    static void setFilter(Workload workload, long index, Subscribe.Builder query) {
        var random = new SplittableRandom(workload.seed() * 1_000_003 + index);
        if (workload.hasVariant(Variant.PRIVATE_FILTERS) && index % PRIVATE_INTERVAL == 4) {
            int length = (int) Math.round(10 * Math.pow(MAX_LIST_LENGTH / 10.0, random.nextDouble()));
            query.setMaxDistanceMiles(random.nextInt(50, 151))
                    .getExcludeCarriersBuilder()
                    .addAllNames(drawCarriers(random, 1, length));
        } else if (workload.hasVariant(Variant.SHARED_FILTERS) && index % 2 == 1) {
            setSharedFilter(random.nextInt(SHARED_FILTER_COUNT), query);
        }
    }

    /** The filters are an equipment with a tag, two tags, and a shipper's approved carriers. Together they select 1.5 fleets. */
    private static void setSharedFilter(int filter, Subscribe.Builder query) {
        int tag = filter % TAGS.size();
        if (filter < EQUIPMENT_FILTER_COUNT) {
            query.setEquipment(Workload.EQUIPMENT_TYPES.get(filter / TAGS.size()))
                    .getRequireTagsBuilder()
                    .addNames(TAGS.get(tag));
        } else if (filter < TAG_FILTER_COUNT) {
            int offset = 1 + (filter - EQUIPMENT_FILTER_COUNT) / TAGS.size();
            query.getRequireTagsBuilder().addNames(TAGS.get(tag)).addNames(TAGS.get((tag + offset) % TAGS.size()));
        } else {
            var random = new SplittableRandom(filter);
            query.getOnlyCarriersBuilder().addAllNames(drawCarriers(random, 50, random.nextInt(50, 250)));
        }
    }

    private static List<String> drawCarriers(SplittableRandom random, int firstRank, int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> drawCarrier(random, firstRank))
                .distinct()
                .toList();
    }

    private static String drawCarrier(SplittableRandom random, int firstRank) {
        return "MC" + (int) (firstRank * Math.pow((double) CARRIER_COUNT / firstRank, random.nextDouble()));
    }
}
