package com.dellwyn.skyline.server.cluster;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.proto.KdEntry;
import com.dellwyn.skyline.server.proto.KdEntry.Axis;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An immutable subdivision of the globe, with one root per cube face. It serves as the region map and the zone map. */
public record KdTree(List<Node> faces) {
    public sealed interface Node {
        Tile tile();

        /** Returns the leaves from low to high. */
        default List<Leaf> getLeaves() {
            List<Leaf> leaves = new ArrayList<>();
            collectLeaves(this, leaves);
            return leaves;
        }
    }

    /**
     * A region or a zone.
     *
     * @param values the partition of a region, or the first evaluator of each shard of a zone
     * @param secondValues the second evaluator of each shard, or {@link #NO_NODE}
     */
    public record Leaf(Tile tile, List<Integer> values, List<Integer> secondValues) implements Node {
        public static final int NO_NODE = -1;

        public Leaf(Tile tile, List<Integer> values) {
            this(tile, values, Collections.nCopies(values.size(), NO_NODE));
        }

        /** Creates a zone from the evaluators of each shard, of which there are at most two. */
        public static Leaf createZone(Tile tile, List<List<Integer>> evaluatorIdsByShard) {
            return new Leaf(
                    tile,
                    evaluatorIdsByShard.stream()
                            .map(ids -> ids.isEmpty() ? NO_NODE : ids.getFirst())
                            .toList(),
                    evaluatorIdsByShard.stream()
                            .map(ids -> ids.size() < 2 ? NO_NODE : ids.get(1))
                            .toList());
        }

        public List<Integer> getEvaluatorIds(int shard) {
            return Stream.of(values.get(shard), secondValues.get(shard))
                    .filter(id -> id != NO_NODE)
                    .toList();
        }
    }

    public record Split(Tile tile, Divider divider, Node low, Node high) implements Node {}

    /** A line across a tile. A point on the line belongs to the high side. */
    public record Divider(Axis axis, double boundary) {
        public static double getCoordinate(Axis axis, FacePoint point) {
            return axis == Axis.AXIS_U ? point.u() : point.v();
        }

        public boolean isLow(FacePoint point) {
            return getCoordinate(axis, point) < boundary;
        }

        public Tile getLowTile(Tile tile) {
            return axis == Axis.AXIS_U
                    ? new Tile(tile.face(), tile.minU(), boundary, tile.minV(), tile.maxV())
                    : new Tile(tile.face(), tile.minU(), tile.maxU(), tile.minV(), boundary);
        }

        public Tile getHighTile(Tile tile) {
            return axis == Axis.AXIS_U
                    ? new Tile(tile.face(), boundary, tile.maxU(), tile.minV(), tile.maxV())
                    : new Tile(tile.face(), tile.minU(), tile.maxU(), boundary, tile.maxV());
        }

        /** Returns a split of {@code tile} whose children the two functions create, the low one first. */
        public Split splitTile(Tile tile, Function<Tile, Node> createLow, Function<Tile, Node> createHigh) {
            return new Split(tile, this, createLow.apply(getLowTile(tile)), createHigh.apply(getHighTile(tile)));
        }
    }

    public static KdTree create(Function<Tile, Node> createFace) {
        return new KdTree(IntStream.range(0, FacePoint.FACE_COUNT)
                .mapToObj(Tile::coverFace)
                .map(createFace)
                .toList());
    }

    public static KdTree decode(List<KdEntry> entries) {
        Iterator<KdEntry> iterator = entries.iterator();
        return create(tile -> decodeNode(tile, iterator));
    }

    public List<KdEntry> encode() {
        List<KdEntry> entries = new ArrayList<>();
        faces.forEach(face -> encodeNode(face, entries));
        return entries;
    }

    public Leaf findLeaf(FacePoint point) {
        Node node = faces.get(point.face());
        while (node instanceof Split split) {
            node = split.divider().isLow(point) ? split.low() : split.high();
        }
        return (Leaf) node;
    }

    public List<Leaf> getLeaves() {
        return faces.stream().flatMap(face -> face.getLeaves().stream()).toList();
    }

    /** Returns a tree in which {@code replacer} has replaced each leaf, in the order of {@link #getLeaves}. */
    public KdTree replaceLeaves(Function<Leaf, Node> replacer) {
        return create(tile -> replaceLeaves(faces.get(tile.face()), replacer));
    }

    /** Returns a tree in which each of {@code subtrees} has replaced the node with its tile. */
    public KdTree replaceSubtrees(Collection<Node> subtrees) {
        Map<Tile, Node> subtreesByTile = Maps.uniqueIndex(subtrees, Node::tile);
        return create(tile -> replaceSubtrees(faces.get(tile.face()), subtreesByTile));
    }

    private static Node replaceSubtrees(Node node, Map<Tile, Node> subtreesByTile) {
        Node replacement = subtreesByTile.get(node.tile());
        if (replacement != null) {
            return replacement;
        }
        return node instanceof Split(Tile tile, Divider divider, Node low, Node high)
                ? new Split(tile, divider, replaceSubtrees(low, subtreesByTile), replaceSubtrees(high, subtreesByTile))
                : node;
    }

    private static Node replaceLeaves(Node node, Function<Leaf, Node> replacer) {
        return switch (node) {
            case Leaf leaf -> replacer.apply(leaf);
            case Split(Tile tile, Divider divider, Node low, Node high) ->
                new Split(tile, divider, replaceLeaves(low, replacer), replaceLeaves(high, replacer));
        };
    }

    private static void collectLeaves(Node node, List<Leaf> leaves) {
        switch (node) {
            case Leaf leaf -> leaves.add(leaf);
            case Split split -> {
                collectLeaves(split.low(), leaves);
                collectLeaves(split.high(), leaves);
            }
        }
    }

    private static Node decodeNode(Tile tile, Iterator<KdEntry> entries) {
        KdEntry entry = entries.next();
        if (entry.getAxis() == Axis.AXIS_NONE) {
            List<Integer> values = List.copyOf(entry.getValuesList());
            return entry.getSecondValuesCount() == 0
                    ? new Leaf(tile, values)
                    : new Leaf(tile, values, List.copyOf(entry.getSecondValuesList()));
        }
        return new Divider(entry.getAxis(), entry.getBoundary())
                .splitTile(tile, low -> decodeNode(low, entries), high -> decodeNode(high, entries));
    }

    private static void encodeNode(Node node, List<KdEntry> entries) {
        switch (node) {
            case Leaf leaf ->
                entries.add(KdEntry.newBuilder()
                        .addAllValues(leaf.values())
                        .addAllSecondValues(
                                leaf.secondValues().stream().allMatch(id -> id == Leaf.NO_NODE)
                                        ? List.of()
                                        : leaf.secondValues())
                        .build());
            case Split split -> {
                entries.add(KdEntry.newBuilder()
                        .setAxis(split.divider().axis())
                        .setBoundary(split.divider().boundary())
                        .build());
                encodeNode(split.low(), entries);
                encodeNode(split.high(), entries);
            }
        }
    }
}
