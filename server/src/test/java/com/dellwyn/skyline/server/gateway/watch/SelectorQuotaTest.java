package com.dellwyn.skyline.server.gateway.watch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.Move;
import com.dellwyn.skyline.api.NameList;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.engine.model.NearbyTrucks;
import com.dellwyn.skyline.server.cluster.FixedZones;
import com.dellwyn.skyline.server.model.LabelSamples;
import com.dellwyn.skyline.server.model.Messages;
import com.dellwyn.skyline.server.proto.ClusterLoad;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SelectorQuotaTest {
    private long nowNs;
    private final ClusterLoad.Builder load = ClusterLoad.newBuilder().addEquipmentNames("dry_van");
    private final SelectorQuota quota = new SelectorQuota(load::build, () -> nowNs, 1 << 20);

    @Test
    void selectorCountsWhileAQueryUsesItAndForTheRetentionAfterwards() {
        List<QueryDefinition> queries = fillQuota();
        acquireQuery(createQuery());
        quota.releaseSelector(acquireQuery(createQuery().setEquipment("type_0")));
        nowNs += SelectorQuota.RETENTION.toNanos() + 1;
        assertRefused(createQuery().setEquipment("reefer"), "reefer", "64");

        quota.releaseSelector(queries.getFirst());
        assertRefused(createQuery().setEquipment("reefer"), "reefer", "64");

        nowNs += SelectorQuota.RETENTION.toNanos() + 1;
        acquireQuery(createQuery().setEquipment("reefer"));
        assertRefused(createQuery().setRequireTags(createList("Hazmat")), "require_tags [hazmat]", "64");
    }

    @Test
    void unusedNamesDoNotLockOutThoseOfTheFleet() {
        fillQuota();

        assertThat(acquireQuery(createQuery().setEquipment("dry_van")).getZoneSelector())
                .isEqualTo("dry_van");
    }

    @Test
    void selectorThatCannotBeSharedIsPrivateWithinTheRadius() {
        Subscribe.Builder query = createQuery().setRequireTags(createList("hazmat"));
        fillQuota();

        assertRefused(query.setMaxDistanceMiles(150.1), "set max_distance_miles to at most 150");
        assertThat(acquireQuery(query.setMaxDistanceMiles(150)).getZoneSelector())
                .isEqualTo(NearbyTrucks.SELECTOR);
    }

    @Test
    void sharedSelectorsSelectAtMostTwiceTheFleet() {
        load.setTruckCount(2_000_000);
        for (String carrier : List.of("A", "B", "C", "D")) {
            load.addSampleLabels(LabelSamples.extractLabels(
                    Messages.toRecord(Truck.newBuilder().setCarrierId(carrier).build())));
        }
        acquireQuery(createQuery().setExcludeCarriers(createList("A")));
        acquireQuery(createQuery().setExcludeCarriers(createList("B")));

        assertRefused(createQuery().setExcludeCarriers(createList("C")), "1,500,000", "3,000,000 of the 4,000,000");
        assertThat(acquireQuery(createQuery().setOnlyCarriers(createList("C", "D")))
                        .isPrivate())
                .isFalse();
    }

    @Test
    void onlyASelectorOfManyTrucksUsesTheZoneMap() {
        load.setTruckCount(FixedZones.MAX_TRUCK_COUNT + 1);

        assertThat(acquireQuery(createQuery().setExcludeCarriers(createList("A")))
                        .getZoneSelector())
                .doesNotMatch(" \\*.*");
        assertThat(acquireQuery(createQuery().setOnlyCarriers(createList("A"))).getZoneSelector())
                .matches(FixedZones::isFixed);
    }

    @Test
    void listOfCarriersIsPrivateUntilManyQueriesUseIt() {
        Subscribe.Builder query = createQuery().setMaxDistanceMiles(100).setExcludeCarriers(createList("A"));
        List<QueryDefinition> queries = IntStream.range(0, SelectorQuota.MAX_PRIVATE_QUERY_COUNT)
                .mapToObj(_ -> acquireQuery(query))
                .toList();

        assertThat(queries).allMatch(QueryDefinition::isPrivate);
        assertThat(acquireQuery(query).isPrivate()).isFalse();
        Move.Builder move = Move.newBuilder().setThreshold(0.1);
        assertThat(quota.acquireSelector(queries.getFirst().applyMove(move.build()))
                        .isPrivate())
                .isTrue();
        move.setMaxDistanceMiles(200);
        assertThat(quota.acquireSelector(queries.getFirst().applyMove(move.build()))
                        .isPrivate())
                .isFalse();
    }

    @Test
    void selectorsTakeBoundedMemory() {
        Subscribe.Builder query = createQuery().setMaxDistanceMiles(100);
        IntStream.range(0, 999)
                .forEach(index -> query.getExcludeCarriersBuilder().addNames("%064d".formatted(index)));
        QueryDefinition first = acquireQuery(query);
        query.getExcludeCarriersBuilder().addNames("second");
        acquireQuery(query);
        assertThat(acquireQuery(query).selector()).isSameAs(acquireQuery(query).selector());

        query.getExcludeCarriersBuilder().setNames(0, "third");
        assertRefused(query, "1000 exclude_carriers", "use shorter lists");
        quota.releaseSelector(first);
        assertThat(acquireQuery(query).isPrivate()).isTrue();
    }

    private List<QueryDefinition> fillQuota() {
        return IntStream.range(0, SelectorQuota.MAX_SHARED_COUNT)
                .mapToObj(index -> acquireQuery(createQuery().setEquipment("type_" + index)))
                .toList();
    }

    private QueryDefinition acquireQuery(Subscribe.Builder query) {
        return quota.acquireSelector(QueryDefinition.parse(query.build()));
    }

    private void assertRefused(Subscribe.Builder query, String... texts) {
        assertThatThrownBy(() -> acquireQuery(query))
                .hasMessageStartingWith("RESOURCE_EXHAUSTED")
                .hasMessageContainingAll(texts);
    }

    private static Subscribe.Builder createQuery() {
        return Subscribe.newBuilder()
                .setPickup(Pickup.newBuilder().setLat(40).setLon(-90))
                .setThreshold(0.5);
    }

    private static NameList createList(String... names) {
        return NameList.newBuilder().addAllNames(List.of(names)).build();
    }
}
