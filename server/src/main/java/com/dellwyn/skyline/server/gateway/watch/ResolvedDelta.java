package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.server.proto.QueryDelta;
import com.dellwyn.skyline.server.proto.ZoneFrame;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** All changes of a delta, and which parts of them are blocks. Queries share the bytes of those until they are written. */
record ResolvedDelta(ByteString changes, List<BlockTable.Span> spans) {
    static ResolvedDelta resolveBlocks(QueryDelta delta, ZoneFrame frame) {
        if (delta.getLeadingBlocksCount() + delta.getTrailingBlocksCount() == 0) {
            return new ResolvedDelta(delta.getChanges(), List.of());
        }
        List<BlockTable.Span> spans = new ArrayList<>();
        ByteString changes = appendBlocks(ByteString.EMPTY, delta.getLeadingBlocksList(), frame, spans)
                .concat(delta.getChanges());
        return new ResolvedDelta(appendBlocks(changes, delta.getTrailingBlocksList(), frame, spans), spans);
    }

    private static ByteString appendBlocks(
            ByteString prefix, List<Integer> indices, ZoneFrame frame, List<BlockTable.Span> spans) {
        ByteString changes = prefix;
        for (int index : indices) {
            spans.add(new BlockTable.Span(changes.size(), frame.getBlocks(index)));
            changes = changes.concat(frame.getBlocks(index));
        }
        return changes;
    }
}
