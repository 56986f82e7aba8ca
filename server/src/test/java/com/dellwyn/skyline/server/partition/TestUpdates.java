package com.dellwyn.skyline.server.partition;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import com.dellwyn.skyline.server.proto.partition.UpdateBatches;
import com.dellwyn.skyline.server.runtime.VersionRange;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Builds the updates, positions and views of the partition tests. */
public final class TestUpdates {
    private TestUpdates() {}

    /** Returns a longitude in the middle of {@code region} in a {@link #createView} view. */
    public static double getLongitude(int region) {
        return -96 + 5 * region + 2.5;
    }

    /** Returns a view whose regions are strips of about 5 degrees of longitude, eastwards from 96 W at latitude 39. */
    public static ClusterView createView(List<List<Integer>> placement, int regionShift) {
        double[] borders = IntStream.range(1, placement.size())
                .mapToDouble(region -> FacePoint.fromE7(390_000_000, (-96 + 5 * region) * 10_000_000)
                        .u())
                .toArray();
        return (ClusterView) java.lang.reflect.Proxy.newProxyInstance(
                ClusterView.class.getClassLoader(),
                new Class<?>[] {ClusterView.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "getPartitionCount", "getDirectoryCount", "getProbedPartitionCount" -> placement.size();
                    case "isLinkDue", "isGrowing" -> false;
                    case "checkPartitionKnown" -> null;
                    case "getNodeCount" -> 3;
                    case "getActiveVersion" -> VersionRange.BUILD.max();
                    case "getClusterId" -> "test-cluster";
                    case "getReplicaNodeIds" -> placement.get((int) arguments[0]);
                    case "findRegion" -> {
                        double u = ((FacePoint) arguments[0]).u();
                        yield ((int) Arrays.stream(borders)
                                                .filter(border -> border <= u)
                                                .count()
                                        + regionShift)
                                % placement.size();
                    }
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }

    public static Update.Builder createPosition(String truckId, int region) {
        return Update.newBuilder()
                .setTruckId(truckId)
                .addFixes(Fix.newBuilder().setLat(39).setLon(getLongitude(region)));
    }

    public static Update.Builder createTruck(String truckId, int region) {
        return createPosition(truckId, region).setPricePerMile(2).setRating(4).setHoursLeft(8);
    }

    public static Update.Builder createPrice(String truckId, double price) {
        return Update.newBuilder().setTruckId(truckId).setPricePerMile(price);
    }

    public static Update.Builder createRemoval(String truckId) {
        return Update.newBuilder().setTruckId(truckId).setRemove(true);
    }

    /** Returns a command with one update, under a grant. {@code batchNumber} must rise from one command to the next. */
    static Command.Builder createCommand(int formatVersion, long batchNumber, ByteString id, FieldUpdate update) {
        UpdateBatch.Builder batch = UpdateBatch.newBuilder()
                .setNumber(batchNumber)
                .setFirstPendingNumber(batchNumber)
                .addOperations(Operation.newBuilder()
                        .setTruckId(id)
                        .setGrant(Grant.newBuilder().setOwnershipNumber(1))
                        .addUpdates(update));
        return Command.newBuilder()
                .setFormatVersion(formatVersion)
                .setUpdates(UpdateBatches.newBuilder().addBatches(batch));
    }

    public static ByteString encodeFixes(int fixCount, double longitude) {
        ByteBuffer fixes = ByteBuffer.allocate(fixCount * Rows.FIX_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (int index = 0; index < fixCount; index++) {
            fixes.putInt(390_000_000).putInt((int) (longitude * 1e7)).putDouble(1 + index);
        }
        return ByteString.copyFrom(fixes.array());
    }

    public static FieldUpdate createStoredTruck(double longitude) {
        return FieldUpdate.newBuilder()
                .setPrice(1)
                .setRating(2)
                .setHours(3)
                .setFixes(encodeFixes(1, longitude))
                .build();
    }

    /** Returns {@code update}, often with a carrier or tags of any length, which may be empty or its only fields. */
    public static FieldUpdate addRandomLabels(FieldUpdate update, Random random) {
        if (update.getRemove() || random.nextBoolean()) {
            return update;
        }
        FieldUpdate.Builder labelled = update.toBuilder();
        if (random.nextBoolean()) {
            labelled.clearPrice()
                    .clearRating()
                    .clearHours()
                    .clearFixes()
                    .clearEquipment()
                    .clearAvailable();
        }
        int labelMask = random.nextInt(1, 4);
        if ((labelMask & 1) != 0) {
            labelled.setCarrierId("c".repeat(random.nextInt(5) * 16));
        }
        if ((labelMask & 2) != 0) {
            int tagCount = random.nextInt(3) * 8;
            String prefix = "t".repeat(random.nextInt(3) * 15);
            labelled.getTagsBuilder()
                    .addAllNames(IntStream.range(0, tagCount)
                            .mapToObj(index -> prefix + (10 + index))
                            .toList());
        }
        return labelled.build();
    }

    /** Returns a valid update. Its time, if it has one, is close to {@code nowMs}, so that ties are common. */
    public static FieldUpdate createRandomUpdate(Random random, long nowMs) {
        FieldUpdate.Builder update = FieldUpdate.newBuilder();
        if (random.nextInt(8) > 0) {
            update.setTimeMs(Math.max(0, nowMs + random.nextInt(-6, 4)));
        }
        if (random.nextInt(5) == 0) {
            return update.setRemove(true).build();
        }
        int fieldMask = random.nextInt(3) == 0 ? 15 + 16 * random.nextInt(4) : random.nextInt(1, 64);
        if ((fieldMask & 1) != 0) {
            update.setPrice(random.nextInt(Criteria.MAX_PRICE + 1));
        }
        if ((fieldMask & 2) != 0) {
            update.setRating(random.nextInt(Criteria.MAX_RATING + 1));
        }
        if ((fieldMask & 4) != 0) {
            update.setHours(random.nextInt(Criteria.MAX_HOURS + 1));
        }
        if ((fieldMask & 8) != 0) {
            update.setFixes(encodeFixes(random.nextInt(1, TruckRecord.MAX_FIX_COUNT + 1), random.nextDouble(-96, -76)));
        }
        if ((fieldMask & 16) != 0) {
            update.setEquipment(ByteString.copyFromUtf8("e".repeat(random.nextInt(33))));
        }
        if ((fieldMask & 32) != 0) {
            update.setAvailable(random.nextBoolean());
        }
        return update.build();
    }
}
