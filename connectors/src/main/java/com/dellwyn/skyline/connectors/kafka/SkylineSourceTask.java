package com.dellwyn.skyline.connectors.kafka;

import com.dellwyn.skyline.client.SkylineClient;
import com.google.common.base.Throwables;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;

/** Returns one page per poll, and reads the next while the worker converts and commits that one. */
@SuppressWarnings("NullAway.Init")
public final class SkylineSourceTask extends SourceTask {
    private static final long POLL_TIMEOUT_MS = 1_000;

    private final ExecutorService executor = Executors.newSingleThreadExecutor();
    private SkylineClient client;
    private FleetReader reader;
    private Future<List<SourceRecord>> nextPage;

    @Override
    public String version() {
        return ConnectionSettings.getVersion();
    }

    @Override
    public void start(Map<String, String> properties) {
        client = ConnectionSettings.createClient(properties, ConnectionSettings.CALL_TIMEOUT);
        reader = new FleetReader(
                client,
                Objects.requireNonNull(properties.get(SkylineSourceConnector.TOPIC)),
                context.offsetStorageReader().offset(FleetReader.SOURCE_PARTITION),
                System::nanoTime);
        nextPage = executor.submit(reader::readPage);
    }

    @Override
    public List<SourceRecord> poll() throws InterruptedException {
        try {
            List<SourceRecord> records = nextPage.get(POLL_TIMEOUT_MS, TimeUnit.MILLISECONDS);
            nextPage = executor.submit(reader::readPage);
            return records;
        } catch (TimeoutException e) {
            return List.of();
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
            throw new ConnectException(e);
        }
    }

    @Override
    public void stop() {
        executor.shutdownNow();
        if (client != null) {
            client.close();
        }
    }
}
