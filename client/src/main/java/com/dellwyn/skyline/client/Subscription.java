package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.MessageFields;
import com.dellwyn.skyline.api.Move;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Resume;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Unsubscribe;
import com.dellwyn.skyline.api.WatchCommand;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;

/** One standing query of a {@link PackedStream}. Thread-safe. */
public final class Subscription {
    private static final double MIN_THRESHOLD = 1e-6;

    final PackedListener listener;

    /** Runs when the stream is closed or the listener has thrown. It can overlap a call of the listener. */
    final Runnable closeHandler;

    private final PackedStream stream;

    /** The query of each revision whose order differs from that of the one before, from the answered revision on. */
    private final NavigableMap<Integer, SkylineRequest> ordersByRevision = new ConcurrentSkipListMap<>();

    // Guarded by the stream's command lock.
    private SkylineRequest query;
    private int revision = 1;
    private String wireId = "";

    // Guarded by the stream's delivery lock.
    long[] lastCut = {};
    int revisionOffset;
    private int answeredRevision;

    /** The time of the stream's {@link ElapsedClock} after which the next frame is overdue. */
    long nextFrameDeadlineMs;

    /** Whether a command has failed since the last subscribe, so that the gateway's revisions may lack a move. */
    boolean isInterrupted;

    /** Names the query of the listener's answer. Empty if that answer is absent or unknown. */
    String resumeToken = "";

    /** Whether the next subscribe may resume. A move clears it, because the listener may have discarded its answer since. */
    volatile boolean canResume;

    Subscription(PackedStream stream, SkylineRequest query, PackedListener listener, Runnable closeHandler) {
        Utf8Fields.requireEncodable(query);
        this.stream = stream;
        this.query = query;
        ordersByRevision.put(revision, query);
        this.listener = listener;
        this.closeHandler = closeHandler;
    }

    /** Moves the pickup, and returns the revision of the answers for the new pickup. */
    public int move(Pickup pickup) {
        synchronized (stream.commandLock) {
            return move(pickup, query.getThreshold());
        }
    }

    /** Moves the pickup and sets the threshold, and returns the revision of the answers for them. */
    public int move(Pickup pickup, double threshold) {
        synchronized (stream.commandLock) {
            return sendMove(
                    query.toBuilder().setPickup(pickup).setThreshold(threshold).build(),
                    Move.newBuilder().setPickup(pickup).setThreshold(threshold));
        }
    }

    /**
     * Replaces the pickup, the threshold, the limits, the filters and the window with those of {@code newQuery}, and returns the
     * revision of the answers for them. Its {@code min_cut} and {@code include_details} are ignored. If the gateway
     * refuses a limit, a filter or the window as invalid, the query ends.
     */
    public int move(SkylineRequest newQuery) {
        Utf8Fields.requireEncodable(newQuery);
        return sendMove(
                newQuery,
                MessageFields.copyCommonFields(newQuery, Move.newBuilder())
                        .setClearLimits(true)
                        .setClearWindow(true));
    }

    private int sendMove(SkylineRequest newQuery, Move.Builder move) {
        Pickup pickup = newQuery.getPickup();
        requireInRange("pickup.lat", pickup.hasLat() ? pickup.getLat() : Double.NaN, -90, 90);
        requireInRange("pickup.lon", pickup.hasLon() ? pickup.getLon() : Double.NaN, -180, 180);
        requireInRange("threshold", newQuery.getThreshold(), MIN_THRESHOLD, 1);
        synchronized (stream.commandLock) {
            canResume = false;
            if (!newQuery.getOrderBy().equals(query.getOrderBy())
                    || !newQuery.getScoreWeights().equals(query.getScoreWeights())) {
                ordersByRevision.put(revision + 1, newQuery);
            }
            query = newQuery.toBuilder()
                    .setIncludeDetails(query.getIncludeDetails())
                    .clearMinCut()
                    .addAllMinCut(query.getMinCutList())
                    .build();
            if (isSubscribed()) {
                stream.sendQueryCommand(
                        this,
                        WatchCommand.newBuilder()
                                .setMove(move.setQueryId(wireId))
                                .build());
            }
            return ++revision;
        }
    }

    /** Returns a query with the order of the answers of {@code answerRevision}. */
    SkylineRequest getOrder(int answerRevision) {
        return Objects.requireNonNull(ordersByRevision.floorEntry(answerRevision))
                .getValue();
    }

    /** The caller holds the delivery lock. */
    void setAnsweredRevision(int newRevision) {
        if (newRevision != answeredRevision) {
            answeredRevision = newRevision;
            ordersByRevision
                    .headMap(Objects.requireNonNullElse(ordersByRevision.floorKey(newRevision), 0))
                    .clear();
        }
    }

    /** Returns whether the listener has had any answer. The caller holds the delivery lock. */
    boolean isAnswered() {
        return answeredRevision > 0;
    }

    /** Returns the query with its latest pickup, for a one-shot call whose limit leaves the cluster almost no work. */
    SkylineRequest createProbe() {
        synchronized (stream.commandLock) {
            return query.toBuilder()
                    .clearIncludeDetails()
                    .clearMinCut()
                    .setMaxDistanceMiles(0)
                    .build();
        }
    }

    /** Ends the query. A listener call that is in progress on another thread still completes. */
    public void unsubscribe() {
        synchronized (stream.commandLock) {
            if (stream.subscriptions.remove(wireId) != null) {
                sendUnsubscribe();
            }
        }
    }

    /** The caller holds the command lock. */
    void sendUnsubscribe() {
        stream.sendCommand(WatchCommand.newBuilder()
                .setUnsubscribe(Unsubscribe.newBuilder().setQueryId(wireId))
                .build());
    }

    /** The caller holds the command lock. */
    boolean isSubscribed() {
        return stream.subscriptions.containsKey(wireId);
    }

    /**
     * Subscribes with the latest pickup and the last cut. Each subscription takes a new id, so frames and errors of an
     * earlier one are never mistaken for its own. The caller holds the command lock.
     */
    void sendSubscribe(String newWireId) {
        stream.subscriptions.remove(wireId);
        wireId = newWireId;
        revisionOffset = revision - 1;
        isInterrupted = false;
        stream.subscriptions.put(wireId, this);

        Subscribe.Builder subscribe =
                MessageFields.copyCommonFields(query, Subscribe.newBuilder()).setQueryId(wireId);
        if (lastCut.length > 0) {
            List<Long> cut = Arrays.stream(lastCut).boxed().toList();
            subscribe.clearMinCut();
            if (canResume) {
                subscribe.setResume(Resume.newBuilder().setToken(resumeToken).addAllCut(cut));
            } else {
                subscribe.addAllMinCut(cut);
            }
        }
        stream.sendQueryCommand(
                this, WatchCommand.newBuilder().setSubscribe(subscribe).build());
    }

    private static void requireInRange(String field, double value, double min, double max) {
        if (!(value >= min && value <= max)) {
            throw new IllegalArgumentException(
                    field + " is " + value + "; expected a number in [" + min + ", " + max + "]");
        }
    }
}
