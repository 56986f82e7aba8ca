package com.dellwyn.skyline.engine.zone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.engine.certificate.BoxBlocks;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Criteria;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class QuerySetTest {
    static final AnswerSink UNUSED_SINK = new AnswerSink() {
        @Override
        public void onUpsert(byte[] truck, double probability) {}

        @Override
        public void onRemoval(byte[] truck) {}

        @Override
        public void onChangesComplete() {}
    };

    private final SplittableRandom random = new SplittableRandom(1);
    private final QuerySet set =
            new QuerySet(Tile.coverFace(FacePoint.fromE7(0, 0).face()));
    private final List<Query> queries = new ArrayList<>();

    @Test
    void treeFollowsMovesOpeningsAndClosings() {
        while (queries.size() < 400) {
            openQuery();
        }
        int keptCount = 0;
        for (int step = 0; step < 300; step++) {
            TileTree previous = set.getTree();
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                changeQuery();
            }
            TileTree tree = set.getTree();
            keptCount += tree.equals(previous) ? 1 : 0;
            assertThat(List.of(tree.queries).containsAll(queries)).isTrue();
            assertThat(tree.queries).hasSameSizeAs(queries);
            verifyTiles(tree);
        }
        assertThat(keptCount).isBetween(100, 290);
    }

    @Test
    void queryThatReturnsAfterANewTreeIsInTheNextTree() {
        while (queries.size() < 10) {
            openQuery();
        }
        for (Query query : queries) {
            set.getTree();
            set.removeQuery(query);
            set.getTree();

            set.addQuery(query);

            assertThat(set.getTree().queries).containsExactlyInAnyOrderElementsOf(queries);
            verifyTiles(set.getTree());
        }
    }

    @Test
    void rejectsASecondRegistrationAndASecondRemoval() {
        openQuery();
        openQuery();
        Query query = queries.getFirst();

        assertThatThrownBy(() -> set.addQuery(query)).hasMessageContaining("already registered");
        set.removeQuery(query);
        assertThatThrownBy(() -> set.removeQuery(query)).hasMessageContaining("not registered");
        assertThat(set.getTree().queries).containsExactly(queries.getLast());
    }

    private void openQuery() {
        queries.add(new Query(drawParameters(), UNUSED_SINK));
        set.addQuery(queries.getLast());
    }

    private void changeQuery() {
        int kind = random.nextInt(30);
        if (kind == 0) {
            openQuery();
            return;
        }
        Query query = queries.get(random.nextInt(queries.size()));
        set.removeQuery(query);
        if (kind == 1) {
            queries.remove(query);
        } else {
            query.setParameters(drawParameters());
            set.addQuery(query);
        }
    }

    /** Some pickups coincide, and some queries are not plain. */
    private QueryParameters drawParameters() {
        Point pickup = Point.fromE7(100_000 * random.nextInt(80), 100_000 * random.nextInt(80));
        return new QueryParameters(pickup, 0.5, Criteria.WORST, Long.MAX_VALUE, random.nextInt(30) == 0);
    }

    private static void verifyTiles(TileTree tree) {
        for (int tile = 0; tile < tree.firstQueries.length; tile++) {
            for (int index = tree.firstQueries[tile]; index < tree.endQueries[tile]; index++) {
                QueryParameters parameters = tree.queries[index].parameters;
                Direction pickup = parameters.pickup().toDirection();
                assertThat(BoxBlocks.containsPoint(
                                tree.boxes, tile, tree.chart.projectOnU(pickup), tree.chart.projectOnV(pickup)))
                        .as("the tile contains the pickup")
                        .isTrue();
                assertThat(tree.getPickup(index)).isEqualTo(parameters.pickup());
                assertThat(tree.nextSpecialQueries[index] != index).isEqualTo(parameters.isPlain());
            }
        }
    }
}
