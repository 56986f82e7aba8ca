package com.dellwyn.skyline.server.coordinator.answer;

import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.zone.AnswerSink;
import com.dellwyn.skyline.engine.zone.QueryParameters;
import com.dellwyn.skyline.engine.zone.SharedChanges;
import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.memory.ZoneAccount;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.QueryDelta;
import com.dellwyn.skyline.server.proto.WindowSummary;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Encodes the changes of one query as its client will receive them, and logs those that a cut causes. */
public final class DeltaBuffer implements AnswerSink {
    /** A smaller block costs less to copy than to refer to. */
    private static final int MIN_REFERENCED_BYTES = 192;

    /** A delta with details can have megabytes. In one array it would be copied at each growth, and bypass the young generation. */
    private static final int MAX_BUFFERED_BYTES = 96 << 10;

    /** Larger moves would displace the log's cuts. */
    private static final int MAX_LOGGED_MOVE_BYTES = 32 << 10;

    private static final ThreadLocal<PackedChanges> THREAD_BUFFERS = ThreadLocal.withInitial(PackedChanges::new);

    /** The query's last record in the log. */
    long lastAddress = DeltaLog.NO_RECORD;

    /** The records from this address on follow the last move. */
    long moveEndAddress;

    /** Whether the delta of the last move is in the log, where it leads on from the records of the previous parameters. */
    boolean isMoveLogged;

    /** Null unless the query has a window. */
    final @Nullable WindowDigests digests;

    private int totalCount;
    private int previousDigest;
    private final DeltaLog log;
    private final ZoneAccount budget;
    private @Nullable FrameBuilder output;
    private boolean acceptsBlocks;
    private long queryKey;
    private QueryParameters parameters;
    private boolean includesDetails;
    private int revision;
    private boolean isReset;

    /** What precedes the first delta of a resumed query. */
    private @Nullable ByteString missedChanges;

    /** Whether the next delta answers an opening or a move, and so is no change of the answer for its parameters. */
    private boolean isCommandPending = true;

    private boolean isMovePending;
    private boolean isDeltaStarted;

    /** The changes of the current delta that precede those in the thread's buffer. */
    private @Nullable ByteString drainedChanges;

    /** The blocks that the current delta refers to. */
    private List<SharedBlock> blocks = List.of();

    private long chargedBytes;

    /** The size at which a delta was dropped, or 0. From then on the buffer discards all changes. */
    private long droppedBytes;

    /** For a warm-up, which has no memory limit. */
    public DeltaBuffer(QueryParameters parameters, DeltaLog log) {
        this(parameters, log, new HeapLedger(Long.MAX_VALUE).openZoneAccount());
    }

    /** The buffer begins without an output, and expects an opening. */
    DeltaBuffer(QueryParameters parameters, DeltaLog log, ZoneAccount budget) {
        this.budget = budget;
        this.parameters = parameters;
        this.includesDetails = parameters.includesDetails();
        this.log = log;
        digests = parameters.window() == null ? null : new WindowDigests(log);
    }

    /** The first delta is a reset if {@code newMissedChanges} is null, and otherwise begins with those. */
    public void attachOutput(FrameBuilder newOutput, OpenQuery opening, @Nullable ByteString newMissedChanges) {
        output = newOutput;
        acceptsBlocks = opening.getAcceptsBlocks();
        queryKey = opening.getQueryKey();
        revision = opening.getRevision();
        missedChanges = newMissedChanges;
        isReset = newMissedChanges == null;
        isCommandPending = true;
    }

    /** Returns whether a delta did not fit in the budget. The query must then be closed before the next cut is sent. */
    boolean hasDroppedDelta() {
        return droppedBytes > 0;
    }

    /** Returns why the dropped delta would not fit alone either, or null. */
    @Nullable
    String findRefusal() {
        return droppedBytes <= budget.getMaxDeltaBytes()
                ? null
                : "include_details is true, but the answer then exceeds the limit of %d MB; omit it or narrow the query"
                        .formatted(budget.getMaxDeltaBytes() >> 20);
    }

    void detachOutput() {
        output = null;
    }

    void startMove(QueryParameters newParameters, int newRevision) {
        parameters = newParameters;
        includesDetails = newParameters.includesDetails();
        revision = newRevision;
        isMovePending = true;
        isMoveLogged = false;
        isCommandPending = true;
    }

    @Override
    public void onChangesComplete() {
        ByteString changes = drainChanges();
        if (includesDetails) {
            chargeDelta(changes);
        }
        chargedBytes = 0;
        if (!isCommandPending && !hasDroppedDelta() && !(changes.isEmpty() && blocks.isEmpty())) {
            lastAddress = log.appendDelta(lastAddress, changes, blocks);
        }
        if (isMovePending) {
            logMove(SharedBlock.concatenateChanges(changes, blocks));
        }
        if (output != null && !hasDroppedDelta()) {
            sendDelta(output, changes);
        }
        if (!blocks.isEmpty()) {
            blocks = List.of();
        }
        missedChanges = null;
        isReset = false;
        isCommandPending = false;
        isDeltaStarted = false;
    }

    @Override
    public void onWindowSummary(int newTotalCount, int digest) {
        totalCount = newTotalCount;
        if (isCommandPending) {
            Objects.requireNonNull(digests).current = digest;
        } else {
            previousDigest = Objects.requireNonNull(digests).current;
            digests.appendDigest(digest);
        }
    }

    @Override
    public boolean tryResumeWindow(int digest) {
        if (output != null && digest != Objects.requireNonNull(digests).current) {
            missedChanges = null;
            isReset = true;
        }
        return !isReset;
    }

    @Override
    public void onUpsert(byte[] truck, double probability) {
        // The answer to the opening of a shadow is neither sent nor logged.
        if (hasDroppedDelta() || (isCommandPending && output == null)) {
            return;
        }
        PackedChanges buffer = borrowBuffer();
        MemberEncoder.addUpsert(buffer, truck, probability, parameters);
        if (includesDetails && buffer.getByteCount() > MAX_BUFFERED_BYTES) {
            ByteString changes = drainChanges();
            chargeDelta(changes);
            drainedChanges = hasDroppedDelta() ? null : changes;
        }
    }

    @Override
    public void onRemoval(byte[] truck) {
        borrowBuffer().addRemoval(truck, TruckRecord.ID_OFFSET, TruckRecord.getIdLength(truck));
    }

    @Override
    public void onSharedChanges(SharedChanges changes) {
        SharedBlock block = changes.encodeOnce(SharedBlock.class, SharedBlock::new);
        if (block.bytes.size() < MIN_REFERENCED_BYTES) {
            borrowBuffer().addAll(block.bytes);
            return;
        }
        if (blocks.isEmpty()) {
            blocks = new ArrayList<>();
        }
        blocks.add(block);
    }

    private void logMove(ByteString changes) {
        isMovePending = false;
        isMoveLogged =
                output != null && digests == null && !hasDroppedDelta() && changes.size() <= MAX_LOGGED_MOVE_BYTES;
        lastAddress = isMoveLogged ? log.appendDelta(lastAddress, changes, List.of()) : DeltaLog.NO_RECORD;
        moveEndAddress = isMoveLogged ? lastAddress + 1 : 0;
    }

    private void chargeDelta(ByteString changes) {
        if (!hasDroppedDelta() && changes.size() > chargedBytes) {
            droppedBytes = budget.tryChargeDelta(chargedBytes, changes.size()) ? 0 : changes.size();
            chargedBytes = changes.size();
        }
    }

    private void sendDelta(FrameBuilder target, ByteString ownChanges) {
        boolean refersToBlocks = acceptsBlocks && !isCommandPending;
        ByteString changes = refersToBlocks ? ownChanges : SharedBlock.concatenateChanges(ownChanges, blocks);
        QueryDelta.Builder delta = QueryDelta.newBuilder()
                .setQueryKey(queryKey)
                .setRevision(revision)
                .setReset(isReset)
                .setResumed(missedChanges != null)
                .setChanges(missedChanges == null ? changes : missedChanges.concat(changes));
        if (digests != null) {
            delta.setWindowSummary(WindowSummary.newBuilder()
                    .setTotalCount(totalCount)
                    .setDigest(digests.current)
                    .setPreviousDigest(previousDigest));
        }
        target.addDelta(delta, refersToBlocks ? blocks : List.of());
    }

    private ByteString drainChanges() {
        ByteString changes = borrowBuffer().drain();
        if (drainedChanges != null) {
            changes = drainedChanges.concat(changes);
            drainedChanges = null;
        }
        return changes;
    }

    /**
     * Returns the calling thread's buffer. Storing it in a field would dirty one card of the garbage collector for each
     * delta.
     */
    private PackedChanges borrowBuffer() {
        PackedChanges buffer = THREAD_BUFFERS.get();
        if (!isDeltaStarted) {
            isDeltaStarted = true;
            // Discards what a zone that failed in the middle of a delta has left.
            buffer.clear();
        }
        return buffer;
    }
}
