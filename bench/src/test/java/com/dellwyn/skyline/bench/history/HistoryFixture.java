package com.dellwyn.skyline.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Change;
import com.dellwyn.skyline.api.ChangesResponse;
import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.GetTruckResponse;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.bench.history.History.Export;
import com.dellwyn.skyline.bench.history.History.Frame;
import com.dellwyn.skyline.bench.history.History.Interval;
import com.dellwyn.skyline.bench.history.History.QueryTrace;
import com.dellwyn.skyline.bench.history.History.Read;
import com.dellwyn.skyline.bench.history.History.Sample;
import com.dellwyn.skyline.bench.history.History.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;

/** A correct history, with builders for the records that a test adds to it. */
abstract class HistoryFixture {
    static final Fix FIX = Fix.newBuilder().setLat(41).setLon(-87).build();
    static final Subscribe QUERY = Subscribe.newBuilder()
            .setPickup(Pickup.newBuilder().setLat(40).setLon(-87))
            .setThreshold(0.1)
            .build();
    static final long[] OLD_CUT = {2, 0};
    static final long[] NEW_CUT = {2, 1};

    final History history = new History(2);
    final List<List<Change>> feeds = List.of(new ArrayList<>(), new ArrayList<>());

    @BeforeEach
    void recordCorrectHistory() {
        addWrite("A", 3, 1, createAck(0, 1, true));
        addChange(0, 1, "A", 1, 3);
        addWrite("B", 2, 1.1, createAck(0, 2, true));
        addChange(0, 2, "B", 1, 2);
        addWrite("A", 1, 5, createAck(1, 1, true));
        addChange(1, 1, "A", 2, 1);
        addRead("A", 2, 1, 3);
        addRead("A", 6, 2, 1);
        addSample(OLD_CUT, createMember("B", 1));
        addSample(NEW_CUT, createMember("A", 1));
        addSample(OLD_CUT, createMember("B", 1));
        addQuery(createFrame(2, OLD_CUT, false), createFrame(5.2, NEW_CUT, false));
        addExport(createUpdate("A", 1, 5), createUpdate("B", 2, 1));
    }

    void assertViolations(Promise... expected) {
        var violations = new Violations();
        new HistoryChecker(history, readFeeds(violations), violations).checkHistory();
        assertThat(violations.getViolatedPromises())
                .as("%s", violations.getDescriptions())
                .containsExactlyInAnyOrder(expected);
    }

    Feed readFeeds(Violations violations) {
        var feed = new Feed(feeds.size(), violations);
        for (int partition = 0; partition < feeds.size(); partition++) {
            feed.addPage(0, partition, 0, createPage(feeds.get(partition)));
        }
        return feed;
    }

    static ChangesResponse createPage(List<Change> changes) {
        return ChangesResponse.newBuilder()
                .addAllChanges(changes)
                .setThrough(10)
                .build();
    }

    void addExport(Update... trucks) {
        history.exports.add(new Export(
                0, NEW_CUT, Stream.of(trucks).map(PackedRecords::packUpdate).toList()));
    }

    /** Adds a query that is listed at {@code frameSeconds}, on streams that end at {@code disconnectSeconds}. */
    void addListings(List<Double> frameSeconds, List<Double> disconnectSeconds) {
        history.queries.add(new QueryTrace(
                "q",
                false,
                new long[0],
                frameSeconds.stream()
                        .map(seconds -> createFrame(seconds, NEW_CUT, true))
                        .toList(),
                disconnectSeconds.stream().map(HistoryCheckerTest::toNanos).toList()));
    }

    void addWrite(String truckId, double price, double seconds, UpdateResult result) {
        addWrite(createUpdate(truckId, price, seconds).toBuilder(), seconds, result);
    }

    void addChange(int partition, long sequence, String truckId, long version, double price) {
        feeds.get(partition)
                .add(Change.newBuilder()
                        .setSequence(sequence)
                        .setTruckId(truckId)
                        .setVersion(version)
                        .setTruck(createTruck(truckId, price))
                        .build());
    }

    void addWrite(Update.Builder update, double seconds, UpdateResult result) {
        history.writes.add(new Write(update.build(), toNanos(seconds - 0.01), toNanos(seconds), result));
    }

    /** Adds a change in partition 0. {@code truck} is null if it is absent. */
    void addChange(long sequence, String truckId, long version, Truck truck) {
        Change.Builder change =
                Change.newBuilder().setSequence(sequence).setTruckId(truckId).setVersion(version);
        feeds.getFirst().add((truck == null ? change : change.setTruck(truck)).build());
    }

    static Update.Builder createEmptyUpdate(String truckId, double seconds) {
        return Update.newBuilder().setTruckId(truckId).setObservedAtMs((long) (1_000 * seconds));
    }

    void addRead(String truckId, double seconds, long version, double price) {
        var response = GetTruckResponse.newBuilder()
                .setTruck(createTruck(truckId, price))
                .setVersion(version)
                .build();
        history.reads.add(new Read(truckId, toNanos(seconds), toNanos(seconds + 0.01), response));
    }

    void addSample(long[] cut, Member... members) {
        history.samples.add(new Sample("q", 0, QUERY, cut, List.of(members), members.length));
    }

    void addQuery(Frame... frames) {
        var list = new FrameList();
        Collections.addAll(list, frames);
        history.queries.add(new QueryTrace("q", true, new long[0], list, List.of()));
    }

    void addHealthyInterval(double startSeconds, double endSeconds) {
        history.healthyIntervals.add(new Interval(toNanos(startSeconds), toNanos(endSeconds)));
    }

    static Frame createFrame(double receivedSeconds, long[] cut, boolean stale) {
        return new Frame(0, toNanos(receivedSeconds), 1, cut, stale);
    }

    static Update createUpdate(String truckId, double price, double seconds) {
        return Update.newBuilder()
                .setTruckId(truckId)
                .setPricePerMile(price)
                .setRating(4)
                .setHoursLeft(8)
                .addFixes(FIX)
                .setObservedAtMs((long) (1_000 * seconds))
                .build();
    }

    static Truck createTruck(String truckId, double price) {
        return Truck.newBuilder()
                .setTruckId(truckId)
                .setPricePerMile(price)
                .setRating(4)
                .setHoursLeft(8)
                .addFixes(FIX)
                .build();
    }

    static Member createMember(String truckId, double probability) {
        return Member.newBuilder()
                .setTruckId(truckId)
                .setProbability(probability)
                .build();
    }

    static UpdateResult createAck(int partition, long sequence, boolean applied) {
        return UpdateResult.newBuilder()
                .setPartition(partition)
                .setSequence(sequence)
                .setApplied(applied)
                .build();
    }

    static UpdateResult createError(String code) {
        return UpdateResult.newBuilder()
                .setError(Error.newBuilder().setCode(code))
                .build();
    }

    static long toNanos(double seconds) {
        return Math.round(seconds * 1e9);
    }
}
