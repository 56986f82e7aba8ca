package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.api.WatchFrame;
import com.dellwyn.skyline.server.gateway.json.JsonFrameWriter;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;

/**
 * Expands one large answer to JSON only as fast as its client reads. At once that would block the event loop for tens of
 * milliseconds, also for a client that reads nothing. See journal/overload-budgets.md.
 */
final class FragmentedFrame implements OutboundMessage.Continuation {
    /** The packed size of a fragment. Its JSON takes about a millisecond. */
    static final int FRAGMENT_BYTES = 16 << 10;

    private final JsonFrameWriter writer;
    private final Function<byte[], OutboundMessage> lastFragmentFactory;
    private final Queue<ByteString> upserts = new ArrayDeque<>();
    private final Queue<ByteString> removals = new ArrayDeque<>();
    private final boolean isReset;
    private final int packedByteCount;
    private ByteString unsortedChanges;
    private boolean hasStartedRemovals;

    /** {@code frame} has the fields of {@code answer} other than its changes. */
    FragmentedFrame(WatchFrame frame, PackedAnswer answer, Function<byte[], OutboundMessage> lastFragmentFactory) {
        writer = new JsonFrameWriter(frame);
        this.lastFragmentFactory = lastFragmentFactory;
        isReset = answer.getReset();
        unsortedChanges = answer.getChanges();
        packedByteCount = unsortedChanges.size();
    }

    /** Returns the fragment that precedes the changes. */
    OutboundMessage encodeFirstFragment() {
        writer.startFrame();
        return OutboundMessage.createFragment(writer.drainFragment(), this);
    }

    @Override
    public int getByteCount() {
        return packedByteCount;
    }

    @Override
    public OutboundMessage encodeNextFragment() {
        sortChanges();
        List<Member> members = new ArrayList<>();
        List<String> truckIds = new ArrayList<>();
        for (int byteCount = 0; byteCount < FRAGMENT_BYTES && hasChanges(); ) {
            ByteString change = (upserts.isEmpty() ? removals : upserts).remove();
            byteCount += change.size();
            PackedChanges.decodeMembers(change, truckIds::add, members::add);
        }
        writer.addElements(members);
        if (upserts.isEmpty() && !hasStartedRemovals) {
            hasStartedRemovals = true;
            writer.startRemovals();
        }
        writer.addElements(truckIds);
        if (hasChanges()) {
            return OutboundMessage.createFragment(writer.drainFragment(), this);
        }
        writer.endFrame();
        return lastFragmentFactory.apply(writer.drainFragment());
    }

    private boolean hasChanges() {
        return !upserts.isEmpty() || !removals.isEmpty();
    }

    private void sortChanges() {
        PackedChanges.splitLastChanges(unsortedChanges, isReset ? _ -> {} : removals::add, upserts::add);
        unsortedChanges = ByteString.EMPTY;
    }
}
