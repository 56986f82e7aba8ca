package com.dellwyn.skyline.engine.certificate;

import com.dellwyn.skyline.engine.index.TruckIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds the certificates of a whole fleet from scratch, in parallel. This is most of the time that a failover takes.
 */
final class BulkBuilder {
    private static final int SLOTS_PER_TASK = 512;

    /** Bounds the certificates that exist twice. */
    private static final int TASKS_PER_WAVE = 64;

    private BulkBuilder() {}

    /** Passes each new certificate and its slot to {@code consumer}, on the calling thread and in a fixed order. */
    static void buildAll(
            Scope scope,
            TruckIndex index,
            byte[] @Nullable [] trucks,
            Parallelism parallelism,
            ObjIntConsumer<float[]> consumer) {
        IntArrayList slots = new IntArrayList();
        index.collectAll(slots);
        for (int waveStart = 0; waveStart < slots.size(); waveStart += TASKS_PER_WAVE * SLOTS_PER_TASK) {
            int first = waveStart;
            float[][] built = new float[Math.min(slots.size() - first, TASKS_PER_WAVE * SLOTS_PER_TASK)][];
            parallelism.runAll(Math.ceilDiv(built.length, SLOTS_PER_TASK), task -> {
                CertificateBuilder builder = new CertificateBuilder(scope);
                Certificate certificate = new Certificate();
                for (int position = task * SLOTS_PER_TASK;
                        position < Math.min(built.length, (task + 1) * SLOTS_PER_TASK);
                        position++) {
                    int slot = slots.getInt(first + position);
                    builder.build(
                            index,
                            slot,
                            Objects.requireNonNull(trucks[slot]),
                            null,
                            false,
                            Certificate.ABSENT,
                            certificate);
                    built[position] = certificate.getData();
                }
            });
            for (int position = 0; position < built.length; position++) {
                consumer.accept(built[position], slots.getInt(first + position));
            }
        }
    }
}
