package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.server.gateway.watch.SampledUpdate;
import com.dellwyn.skyline.server.phase.Phase;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.google.common.base.Ticker;
import com.google.common.cache.CacheBuilder;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Times a sample of the updates from their first attempt at this gateway until their acknowledgement. The sample is chosen
 * by content, so the retry of a sampled update is recognized, and a refusal does not restart its delay. Thread-safe.
 */
final class UpdateTimer {
    private static final int SAMPLE_INTERVAL = 128;
    private static final int MAX_FAILED_SAMPLE_COUNT = 10_000;
    private static final Duration MAX_RETRY_INTERVAL = Duration.ofSeconds(30);

    private record Sample(int index, long fingerprint) {}

    private final NodeRuntime runtime;
    private final Consumer<SampledUpdate> deliveryTracker;
    private final Timer admissionHistogram;
    private final Timer writeHistogram;
    /** By fingerprint, the first attempts of the sampled updates that have only failed so far. */
    private final Map<Long, Long> firstAttemptsNs;

    UpdateTimer(NodeRuntime runtime, MeterRegistry registry, Consumer<SampledUpdate> deliveryTracker) {
        this.runtime = runtime;
        this.deliveryTracker = deliveryTracker;
        admissionHistogram = Phase.ADMISSION.registerHistogram(registry);
        writeHistogram = Phase.WRITE.registerHistogram(registry);
        firstAttemptsNs = CacheBuilder.newBuilder()
                .maximumSize(MAX_FAILED_SAMPLE_COUNT)
                .expireAfterWrite(MAX_RETRY_INTERVAL)
                .ticker(new Ticker() {
                    @Override
                    public long read() {
                        return runtime.getMonotonicNs();
                    }
                })
                .<Long, Long>build()
                .asMap();
    }

    Attempt startAttempt(UpdateRequest request) {
        return new Attempt(request);
    }

    /** Leaves out {@code first_sent_at_ms}, which a retry may change. */
    private static long computeFingerprint(Update update) {
        long hash = HashCommon.murmurHash3(update.getUpdateNumber() ^ update.getObservedAtMs() << 20);
        double latitude = update.getFixesCount() == 0 ? 0 : update.getFixes(0).getLat();
        hash = HashCommon.murmurHash3(hash + Double.doubleToRawLongBits(latitude + update.getPricePerMile()));
        return HashCommon.murmurHash3(hash + update.getTruckId().hashCode());
    }

    /** The sampled updates of one request. */
    final class Attempt {
        private final long arrivalNs = runtime.getMonotonicNs();
        private final List<Sample> samples = new ArrayList<>();
        private volatile long admissionNs = arrivalNs;

        private Attempt(UpdateRequest request) {
            for (int index = 0; index < request.getUpdatesCount(); index++) {
                long fingerprint = computeFingerprint(request.getUpdates(index));
                if (fingerprint % SAMPLE_INTERVAL == 0) {
                    samples.add(new Sample(index, fingerprint));
                }
            }
        }

        void onAdmission() {
            admissionNs = runtime.getMonotonicNs();
        }

        /** {@code response} has one result per update of the request, or is null if the request failed. */
        void onResponse(@Nullable UpdateResponse response) {
            long nowNs = runtime.getMonotonicNs();
            for (Sample sample : samples) {
                long firstAttemptNs =
                        Objects.requireNonNullElse(firstAttemptsNs.remove(sample.fingerprint()), arrivalNs);
                UpdateResult result = response == null ? null : response.getResults(sample.index());
                if (result == null || result.hasError()) {
                    firstAttemptsNs.put(sample.fingerprint(), firstAttemptNs);
                } else {
                    admissionHistogram.record(admissionNs - firstAttemptNs, TimeUnit.NANOSECONDS);
                    writeHistogram.record(nowNs - admissionNs, TimeUnit.NANOSECONDS);
                    deliveryTracker.accept(
                            new SampledUpdate(result.getPartition(), result.getSequence(), firstAttemptNs, nowNs));
                }
            }
        }
    }
}
