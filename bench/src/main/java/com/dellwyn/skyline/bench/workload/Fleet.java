package com.dellwyn.skyline.bench.workload;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.workload.CriteriaColumns.Criterion;
import java.util.SplittableRandom;

/** The positions and criteria of the trucks of one shard, and the updates that change them. Times are virtual. */
final class Fleet {
    private static final double METRO_RANGE_METERS = 8_000;
    private static final double RURAL_RANGE_METERS = 50_000;
    private static final double HIGHWAY_RANGE_METERS = 10_000;
    private static final float IDENTICAL_COST = 0.5f;

    private final Workload workload;
    private final Profile profile;
    private final FleetLayout layout;
    private final Geography geography;
    private final SplittableRandom random;
    private final CriteriaColumns criteria;
    /** By carrier, the criteria of its parked trucks. All shards have the same. */
    private final CriteriaColumns carriers;

    private final MotionColumns motion;

    Fleet(Workload workload, Profile profile, FleetLayout layout, SplittableRandom random) {
        this.workload = workload;
        this.profile = profile;
        this.layout = layout;
        this.random = random;
        geography = new Geography(workload.seed(), profile);
        criteria = new CriteriaColumns(profile.criteria(), layout.truckCount(), random);
        motion = new MotionColumns(layout.truckCount(), profile.updates().maxStepMeters());
        carriers = new CriteriaColumns(
                profile.criteria(), profile.depots().carrierCount(), new SplittableRandom(workload.seed()).split());
        for (int truck = layout.roadTruckCount(); truck < layout.truckCount(); truck++) {
            initializeTruck(truck);
            if (hasCarrier(truck)) {
                criteria.copyCosts(truck, carriers, getCarrier(truck));
            }
        }
    }

    float getCostSum(int truck) {
        return criteria.getCostSum(truck);
    }

    /** Returns the price cost of a carrier's truck without a discount. */
    float getListPriceCost(int truck) {
        return carriers.getPriceCost(getCarrier(truck));
    }

    private int getCarrier(int truck) {
        return (truck - layout.firstDepotTruck()) % profile.depots().carrierCount();
    }

    /** Returns whether {@code truck} is in the area of the surge at {@code seconds}. */
    boolean isInSurge(int truck, double seconds) {
        Profile.Surge surge = profile.surge();
        return surge.updateShare() > 0
                && geography.getMetroCenter(surge.getMetroRank(seconds)).getMetersTo(getPosition(truck, seconds))
                        < surge.radiusMeters();
    }

    Update createFullUpdate(int truck, double seconds) {
        Update.Builder update = createBuilder(truck);
        writeFixes(truck, seconds, update);
        writeCriteria(truck, update, Criterion.values());
        if (workload.hasVariant(Variant.LIMITS)) {
            update.setEquipment(Workload.EQUIPMENT_TYPES.get(truck % Workload.EQUIPMENT_TYPES.size()));
        }
        if (workload.hasVariant(Variant.SHARED_FILTERS) || workload.hasVariant(Variant.PRIVATE_FILTERS)) {
            FleetLabels.setLabels(update);
        }
        return update.build();
    }

    Update createRemoval(int truck) {
        return createBuilder(truck).setRemove(true).build();
    }

    /** Moves {@code truck}, and returns an update with only its fixes. */
    Update.Builder moveTruck(int truck, double seconds) {
        if (!layout.isOnRoad(truck)) {
            double jumpShare = profile.updates().jumpShare();
            if (truck < layout.firstDepotTruck() && jumpShare > 0 && random.nextDouble() < jumpShare) {
                drawHome(truck);
            } else {
                motion.driveTruck(truck, random);
            }
        }
        Update.Builder update = createBuilder(truck);
        writeFixes(truck, seconds, update);
        return update;
    }

    /** Lowers the hours of a truck that drives, if the profile says so, and adds the changed fields to {@code update}. */
    Update.Builder consumeHours(int truck, Update.Builder update) {
        if (profile.updates().changesHours()
                && !(layout.isOnRoad(truck) ? getRoute(truck).isParked() : motion.isParked(truck))) {
            if (criteria.consumeHours(truck)) {
                writeCriteria(truck, update, Criterion.PRICE, Criterion.RATING);
            }
            writeCriteria(truck, update, Criterion.HOURS);
        }
        return update;
    }

    Update redrawCriterion(int truck, Criterion criterion) {
        return redrawCriterion(truck, criterion, createBuilder(truck)).build();
    }

    /** An identical truck or that of a carrier keeps its value, so that its update changes only a time. */
    Update.Builder redrawCriterion(int truck, Criterion criterion, Update.Builder update) {
        if (truck < layout.firstIdenticalTruck() && !hasCarrier(truck)) {
            criteria.redrawCost(truck, criterion);
        }
        writeCriteria(truck, update, criterion);
        return update;
    }

    Update changePriceCost(int truck, float cost) {
        criteria.setPriceCost(truck, cost);
        Update.Builder update = createBuilder(truck);
        writeCriteria(truck, update, Criterion.PRICE);
        return update.build();
    }

    boolean hasCarrier(int truck) {
        return layout.isInDepot(truck) && profile.depots().carrierCount() > 0;
    }

    private RoadNetwork.Route getRoute(int truck) {
        return geography.getRoads().getRoute(workload.toGlobalIndex(truck));
    }

    private Position getPosition(int truck, double seconds) {
        return layout.isOnRoad(truck) ? getRoute(truck).getPosition(seconds, 0) : motion.getPosition(truck);
    }

    private void initializeTruck(int truck) {
        if (truck >= layout.firstDominantTruck()) {
            motion.initializeTruck(truck, geography.getMetroCenter(truck - layout.firstDominantTruck()), 0, random);
            criteria.setAllCosts(truck, profile.dominants().cost());
        } else if (truck >= layout.firstIdenticalTruck()) {
            motion.initializeTruck(truck, geography.getIdenticalSite(), 0, random);
            criteria.setAllCosts(truck, IDENTICAL_COST);
        } else if (truck >= layout.firstYardTruck()) {
            motion.initializeTruck(truck, geography.getYard(), 0, random);
        } else if (truck >= layout.firstPortTruck()) {
            motion.initializeTruck(truck, geography.getPort(), profile.port().radiusMeters(), random);
        } else if (truck >= layout.firstDepotTruck()) {
            motion.initializeTruck(truck, geography.drawDepotYard(random), 0, random);
        } else {
            drawHome(truck);
        }
    }

    private void drawHome(int truck) {
        Profile.Terrain terrain = profile.terrain();
        double draw = random.nextDouble();
        if (draw < terrain.metroShare()) {
            double range = METRO_RANGE_METERS * terrain.sizeFactor();
            motion.initializeTruck(truck, geography.drawMetroPosition(random), range, random);
        } else if (draw < terrain.metroShare() + terrain.highwayShare()) {
            motion.initializeHighwayTruck(truck, geography.drawHighwayPoint(random), HIGHWAY_RANGE_METERS);
        } else {
            motion.initializeTruck(truck, geography.getLand().drawPosition(random), RURAL_RANGE_METERS, random);
        }
    }

    private void writeCriteria(int truck, Update.Builder update, Criterion... fields) {
        int tariffCount =
                layout.isInDepot(truck) && !hasCarrier(truck) ? profile.depots().tariffCount() : 0;
        double priceFactor = profile.terrain().countries().isEmpty()
                ? 1
                : geography.getLand().findPriceFactor(getPosition(truck, 0));
        for (Criterion criterion : fields) {
            criteria.writeField(truck, criterion, tariffCount, priceFactor, update);
        }
    }

    /** A truck that drives or is at a truck stop gets a new cloud each time. Other parked trucks get the same one. */
    private void writeFixes(int truck, double seconds, Update.Builder update) {
        Position center = getPosition(truck, seconds);
        if (layout.isInDepot(truck)) {
            SplittableRandom truckRandom = new SplittableRandom(workload.toGlobalIndex(truck));
            CloudWriter.writeYardCloud(
                    center, truckRandom.nextInt(profile.depots().cloudCount()), update);
            CloudWriter.drawStray(center, profile.clouds(), truckRandom, update);
        } else if (truck >= layout.firstIdenticalTruck() && truck < layout.firstDominantTruck()) {
            CloudWriter.writeFix(center, new SplittableRandom(0), update);
        } else if (!layout.isOnRoad(truck) && motion.isParked(truck)) {
            CloudWriter.writeCloud(center, profile.clouds(), new SplittableRandom(0), update);
        } else if (truck >= layout.firstPortTruck()) {
            CloudWriter.writeCloud(center, profile.port().clouds(), random, update);
        } else if (isInSurge(truck, seconds)) {
            CloudWriter.writeCloud(center, profile.surge().clouds(), random, update);
        } else if (layout.isOnRoad(truck)
                && profile.roads().trailMeters().max() > 0
                && !getRoute(truck).isParked()) {
            double trailMeters = profile.roads().trailMeters().drawUniform(random);
            CloudWriter.writeTrail(getRoute(truck), seconds, trailMeters, profile.clouds(), random, update);
        } else {
            CloudWriter.writeCloud(center, profile.clouds(), random, update);
        }
    }

    private Update.Builder createBuilder(int truck) {
        return Update.newBuilder().setTruckId("T" + workload.toGlobalIndex(truck));
    }
}
