package com.dellwyn.skyline.server.coordinator.answer;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.model.TruckSelector;
import com.dellwyn.skyline.engine.zone.QueryParameters;
import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.QuerySpec;
import com.dellwyn.skyline.server.proto.ZoneFrames;
import com.dellwyn.skyline.server.transport.BoundedSender;
import com.dellwyn.skyline.server.transport.WindowedCall;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueryBudgetTest {
    private static final QueryParameters ORDINARY = createParameters(0.5);
    private static final QueryParameters COSTLY = createParameters(1e-3);
    private static final QueryParameters OVERSIZED = createParameters(1e-6);

    private final QueryBudget budget = new QueryBudget(
            parameters -> QueryBudget.MAX_EXTRA_CORES
                    * (parameters.equals(ORDINARY) ? 0 : parameters.equals(COSTLY) ? 0.4 : 2),
            new HeapLedger(Long.MAX_VALUE).openZoneAccount(),
            new QueryBudget.NodeShare(1));
    private final ServedQuery first = createQuery();
    private final ServedQuery second = createQuery();

    @Test
    void refusesOnlyACostlyQueryPastTheLimit() {
        budget.chargeQuery(first, COSTLY);
        assertThat(budget.findRefusal(COSTLY, null)).isNull();
        budget.chargeQuery(second, COSTLY);

        assertThat(budget.findRefusal(COSTLY, null)).contains("threshold is 0.001", "0.60 cores", "1.20");
        assertThat(budget.findRefusal(ORDINARY, null)).isNull();
        assertThat(budget.findRefusal(COSTLY, second)).isNull();
    }

    @Test
    void zonesShareTheirNodesLimitOnPrivateFiltersAndLetAdmittedOnesMove() {
        QueryParameters filtered = GatewayQueries.toParameters(QuerySpec.newBuilder()
                .setSelector(new TruckSelector("", List.of(), null, List.of("blocked")).getText())
                .build());
        QueryBudget.NodeShare node = new QueryBudget.NodeShare(4);
        List<QueryBudget> zones = Stream.generate(
                        () -> new QueryBudget(_ -> 0.9, new HeapLedger(Long.MAX_VALUE).openZoneAccount(), node))
                .limit(3)
                .toList();
        zones.get(0).chargeQuery(first, filtered);
        zones.get(0).chargeQuery(first, filtered);
        assertThat(zones.get(0).findRefusal(filtered, null)).contains("0.90 of the 1.5 cores that this area");
        assertThat(zones.get(1).findRefusal(filtered, null)).isNull();
        zones.get(1).chargeQuery(second, filtered);

        assertThat(zones.get(2).findRefusal(filtered, null)).contains("1.80 of the 2.0 cores that the node");
        // A shadow is charged without an admission.
        zones.get(2).chargeQuery(createQuery(), filtered);
        assertThat(zones.get(0).findRefusal(filtered, first)).isNull();

        zones.get(1).releaseQuery(second);
        zones.get(2).releaseAllQueries();
        assertThat(zones.get(2).findRefusal(filtered, null)).isNull();
    }

    @Test
    void aMoveOrACloseFreesTheShare() {
        budget.chargeQuery(first, COSTLY);
        budget.chargeQuery(second, COSTLY);
        budget.chargeQuery(second, ORDINARY);
        assertThat(budget.findRefusal(COSTLY, null)).isNull();
        assertThat(budget.findRefusal(OVERSIZED, null)).isNotNull();

        budget.releaseQuery(first);
        assertThat(budget.findRefusal(OVERSIZED, null)).isNull();
    }

    @Test
    void relocationOfAnAdmittedQueryIsNotRefusedPastTheLimit() {
        budget.chargeQuery(first, OVERSIZED);
        var call = new WindowedCall<ZoneFrames>();
        var history = new AnswerHistory(_ -> {}, () -> 0, new HeapLedger(Long.MAX_VALUE).openZoneAccount());
        history.addCut(new long[] {0});
        var queries = new GatewayQueries(
                history, budget, new BoundedSender<>(call, BoundedSender.createPool(Long.MAX_VALUE)));
        OpenQuery.Builder command =
                OpenQuery.newBuilder().setSpec(QuerySpec.newBuilder().setThreshold(1e-6));
        queries.addCommand(command.setQueryKey(1).build());
        queries.takeOpenings(new OpeningGroup(), _ -> true);
        assertThat(queries.isEmpty()).isTrue();

        queries.addCommand(command.setQueryKey(2).setWasAdmitted(true).build());
        queries.takeOpenings(new OpeningGroup(), _ -> true);
        assertThat(queries.isEmpty()).isFalse();
    }

    private static QueryParameters createParameters(double threshold) {
        return GatewayQueries.toParameters(
                QuerySpec.newBuilder().setThreshold(threshold).build());
    }

    private static ServedQuery createQuery() {
        return new ServedQuery(
                QuerySpec.getDefaultInstance(), new DeltaLog(), new HeapLedger(Long.MAX_VALUE).openZoneAccount(), 0);
    }
}
