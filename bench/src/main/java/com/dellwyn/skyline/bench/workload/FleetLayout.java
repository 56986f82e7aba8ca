package com.dellwyn.skyline.bench.workload;

/**
 * The ranges of the truck indexes of one shard, in order: trucks on roads, other driving trucks, trucks in depots,
 * trucks at the port, trucks in the yard, identical trucks, dominant trucks.
 */
record FleetLayout(
        int roadTruckCount,
        int firstDepotTruck,
        int firstPortTruck,
        int firstYardTruck,
        int firstIdenticalTruck,
        int firstDominantTruck,
        int truckCount) {
    private static final int YARD_SIZE = 5_000;
    private static final int IDENTICAL_TRUCK_COUNT = 20_000;

    static FleetLayout create(Workload workload, Profile profile) {
        int firstPortTruck = workload.getBaseTruckCount();
        int firstDepotTruck =
                firstPortTruck - (int) (firstPortTruck * profile.depots().parkedShare());
        int firstYardTruck = firstPortTruck + profile.port().truckCount();
        int firstIdenticalTruck =
                firstYardTruck + (workload.hasVariant(Variant.YARD) ? workload.scaleCount(YARD_SIZE) : 0);
        int firstDominantTruck = firstIdenticalTruck
                + (workload.hasVariant(Variant.IDENTICAL) ? workload.divideAmongShards(IDENTICAL_TRUCK_COUNT) : 0);
        return new FleetLayout(
                (int) Math.ceil(firstDepotTruck * profile.roads().truckShare()),
                firstDepotTruck,
                firstPortTruck,
                firstYardTruck,
                firstIdenticalTruck,
                firstDominantTruck,
                firstDominantTruck
                        + (workload.shardIndex() == 0 ? profile.dominants().truckCount() : 0));
    }

    boolean isOnRoad(int truck) {
        return truck < roadTruckCount;
    }

    boolean isInDepot(int truck) {
        return truck >= firstDepotTruck && truck < firstPortTruck;
    }
}
