package com.dellwyn.skyline.server.cluster;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.proto.KdEntry;
import com.dellwyn.skyline.server.proto.KdEntry.Axis;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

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

    public record Leaf(Tile tile, List<Integer> values) implements Node {}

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
            return new Leaf(tile, List.copyOf(entry.getValuesList()));
        }
        return new Divider(entry.getAxis(), entry.getBoundary())
                .splitTile(tile, low -> decodeNode(low, entries), high -> decodeNode(high, entries));
    }

    private static void encodeNode(Node node, List<KdEntry> entries) {
        switch (node) {
            case Leaf leaf ->
                entries.add(KdEntry.newBuilder().addAllValues(leaf.values()).build());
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
