package com.dellwyn.skyline.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Change;
import com.dellwyn.skyline.api.ChangePage;
import com.dellwyn.skyline.api.ChangePageRequest;
import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.ExportRequest;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.client.SkylineClient;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.kafka.connect.source.SourceRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class FleetReaderTest {
    private static final long RETENTION_SECONDS = 10;

    /** Also the sequence of the only partition. */
    private final AtomicLong nowSeconds = new AtomicLong(1);

    private volatile int truckCount = 3;
    private volatile List<Change> changesPerPage = List.of();

    @AutoClose
    private final FakeGateway gateway = new FakeGateway() {
        @Override
        public void exportFleet(ExportRequest request, StreamObserver<ExportPage> observer) {
            ExportPage.Builder page =
                    ExportPage.newBuilder().addCut(nowSeconds.get()).setTotalTruckCount(truckCount);
            IntStream.range(0, truckCount)
                    .forEach(index -> page.addTrucks(Update.newBuilder().setTruckId("T" + index)));
            sendResponse(observer, page.build());
        }

        @Override
        public void readChanges(ChangePageRequest request, StreamObserver<ChangePage> observer) {
            if (request.getAfter(0) < nowSeconds.get() - RETENTION_SECONDS) {
                observer.onError(Status.OUT_OF_RANGE.asRuntimeException());
            } else {
                sendResponse(
                        observer,
                        ChangePage.newBuilder()
                                .addAllChanges(changesPerPage)
                                .addThrough(nowSeconds.get())
                                .build());
            }
        }
    };

    @AutoClose
    private final SkylineClient client = new SkylineClient(gateway.startServer());

    @Test
    void anotherTopicGetsAnExportAndTheSameOneContinues() throws InterruptedException {
        Map<String, ?> offset =
                createReader("trucks", null).readPage().getLast().sourceOffset();

        assertThat(createReader("trucks", offset).readPage()).isEmpty();
        assertThat(createReader("trucks", Map.of("after", "1")).readPage()).isEmpty();
        assertThat(createReader("trucks-v2", offset).readPage()).hasSize(truckCount);
    }

    @Test
    void offsetAdvancesWithoutTheTombstones() throws InterruptedException {
        FleetReader reader = createReader("trucks", Map.of("after", "1"));
        for (List<Change> changes : List.of(
                List.<Change>of(), List.of(Change.newBuilder().setTruckId("T0").build()))) {
            changesPerPage = changes;
            nowSeconds.addAndGet(RETENTION_SECONDS);

            assertThat(reader.readPage())
                    .filteredOn(record -> record.value() != null)
                    .map(record -> record.topic() + " " + record.sourceOffset().get("after"))
                    .containsExactly("trucks-heartbeats " + nowSeconds);
        }
    }

    @Test
    void exportThatOutlastsTheRetentionContinuesWithTheFeedAndTakesNoTruckBack() throws InterruptedException {
        truckCount = 2_000;
        String changedId = "T" + (truckCount - 1);
        Change change = Change.newBuilder()
                .setTruckId(changedId)
                .setVersion(2)
                .setTruck(Truck.getDefaultInstance())
                .build();
        changesPerPage = IntStream.range(0, 2_000).mapToObj(_ -> change).toList();
        FleetReader reader = createReader("trucks", null);
        List<SourceRecord> records = new ArrayList<>();
        do {
            List<SourceRecord> page = reader.readPage();
            records.addAll(page);
            nowSeconds.addAndGet(Math.ceilDiv(page.size(), 1_000));
        } while (records.getLast().sourceOffset().get("after").equals(""));
        records.addAll(reader.readPage());

        assertThat(records.stream().map(SourceRecord::key).distinct().count()).isEqualTo(truckCount);
        assertThat(records)
                .filteredOn(record -> record.key().equals(changedId))
                .map(record -> record.headers().lastWithName("skyline.version").value())
                .containsOnly(2L);
    }

    @Test
    @ExpectedToFail(value = "the source cannot read which keys its topic has", withExceptions = AssertionError.class)
    void newExportIntoTheSameTopicRemovesATruckThatTheClusterHasForgotten() throws InterruptedException {
        List<SourceRecord> records =
                new ArrayList<>(createReader("trucks", null).readPage());
        truckCount = 2;

        records.addAll(createReader("trucks", null).readPage());

        assertThat(records)
                .filteredOn(record -> record.key().equals("T2"))
                .last()
                .matches(record -> record.value() == null);
    }

    private FleetReader createReader(String topic, Map<String, ?> offset) {
        return new FleetReader(client, topic, offset, () -> TimeUnit.SECONDS.toNanos(nowSeconds.get()));
    }
}
