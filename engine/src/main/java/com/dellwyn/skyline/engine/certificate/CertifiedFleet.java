package com.dellwyn.skyline.engine.certificate;

import com.dellwyn.skyline.engine.index.TruckIndex;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Trucks by slot, each with a {@link Certificate} that is kept valid as trucks change. Partitions and zones both use
 * it.
 *
 * <p>A batch is any number of {@link #put} calls, {@link #recertify} and {@link #endBatch}. A changed truck fires an
 * event at each certificate that lists it or must now list it. Most events only replace one curve; a certificate is
 * built again only if its own truck changed or a sector lost its witness. A closed truck need not be listed, since its
 * witnesses are, so it looks for the certificates that must list it only when it opens.
 */
public final class CertifiedFleet {
    /** Certificates hold slots as floats. */
    private static final int MAX_SLOT_COUNT = 1 << 24;

    private static final int PREFETCH_COUNT = 32;
    private static final int FLOATS_PER_CACHE_LINE = 16;

    /** Observes a batch. The certificates are valid only during the call, and null where the truck is absent. */
    public interface Listener {
        /** The truck in {@code slot} changed, or its certificate was built again for a reason that is not recorded. */
        void onReplaced(int slot, @Nullable Certificate before, @Nullable Certificate after);

        /** Only rivals of the truck in {@code slot} changed. Its bounds are the same unless {@code isRebuilt}. */
        void onRivalsChanged(int slot, Certificate before, Certificate after, Events events, boolean isRebuilt);
    }

    /** Each worker takes at least this many trucks, so a zone that keeps up uses one thread and its cache. */
    private static final int MIN_CHANGES_PER_WORKER = 8 * PREFETCH_COUNT;

    private static final int MIN_AFFECTED_PER_WORKER = 48 * PREFETCH_COUNT;

    final BitSet isChanged = new BitSet();
    private final Scope scope;
    private final Parallelism parallelism;
    private final List<Recertifier> workers = new ArrayList<>();
    private final EventQueue queue = new EventQueue();
    private final IntArrayList changedSlots = new IntArrayList();
    private final IntArrayList unindexedSlots = new IntArrayList();
    private final BitSet isUnindexed = new BitSet();

    private byte[] @Nullable [] trucks = new byte[0][];
    private byte[] @Nullable [] previousTrucks = new byte[0][];
    float[][] certificates = new float[0][];

    /** By slot, whether some certificate may list the truck. */
    private boolean[] isListed = {};

    private TruckIndex index = new TruckIndex(trucks, 0, null);
    private int truckCount;

    /** Keeps the compiler from removing the prefetching reads. */
    int prefetchedSum;

    public CertifiedFleet(Scope scope, Parallelism parallelism) {
        this.scope = scope;
        this.parallelism = parallelism;
        workers.add(new Recertifier(this, scope));
    }

    public int getTruckCount() {
        return truckCount;
    }

    /** Returns a number above every slot in use. */
    public int getSlotLimit() {
        return trucks.length;
    }

    public byte @Nullable [] getTruck(int slot) {
        return slot < trucks.length ? trucks[slot] : null;
    }

    /** Returns the truck as it was before the current batch. */
    public byte @Nullable [] getPreviousTruck(int slot) {
        return isChanged.get(slot) ? previousTrucks[slot] : trucks[slot];
    }

    /** Loads the certificate of a present truck. Valid between batches. */
    public void loadCertificate(int slot, Certificate result) {
        result.load(certificates[slot]);
    }

    /**
     * Call this for each position of a loop over {@code slots}. Every so often it reads the next certificates in a
     * tight loop, so that their cache misses overlap: on a large heap, one miss costs as much as 20 overlapping ones.
     */
    public void prefetchCertificates(IntArrayList slots, int position) {
        prefetchCertificateEnds(slots, position, 6);
    }

    void prefetchCertificateEnds(IntArrayList slots, int position, int lineCount) {
        if (position % PREFETCH_COUNT == 0) {
            int[] elements = slots.elements();
            int end = Math.min(slots.size(), position + PREFETCH_COUNT);
            int sum = 0;
            for (int next = position; next < end; next++) {
                sum += certificates[elements[next]].length;
            }
            for (int next = position; next < end; next++) {
                float[] data = certificates[elements[next]];
                for (int line = 0; line < lineCount; line++) {
                    sum += Float.floatToRawIntBits(data[Math.max(0, data.length - 1 - line * FLOATS_PER_CACHE_LINE)]);
                }
            }
            prefetchedSum = sum;
        }
    }

    /** Like {@link #prefetchCertificates}, for the trucks. */
    public void prefetchTrucks(IntArrayList slots, int position) {
        if (position % PREFETCH_COUNT == 0) {
            int[] elements = slots.elements();
            int sum = 0;
            for (int next = position; next < Math.min(slots.size(), position + PREFETCH_COUNT); next++) {
                byte[] truck = trucks[elements[next]];
                sum += truck == null
                        ? 0
                        : truck[TruckRecord.ID_OFFSET + 8] + truck[truck.length / 2] + truck[truck.length - 1];
            }
            prefetchedSum = sum;
        }
    }

    /** Sets the {@link Candidate} in {@code slot}, or removes it if {@code truck} is null. */
    public void put(int slot, byte @Nullable [] truck) {
        if (slot >= trucks.length) {
            growColumns(slot);
        }
        markChanged(slot);
        truckCount += (truck != null ? 1 : 0) - (trucks[slot] != null ? 1 : 0);
        trucks[slot] = truck;
        if (!isUnindexed.get(slot)) {
            isUnindexed.set(slot);
            unindexedSlots.add(slot);
        }
    }

    /** Returns the index of the current trucks. Its influences are valid between batches. */
    public TruckIndex getIndex() {
        if (!unindexedSlots.isEmpty()) {
            if (index.isDegradedBy(unindexedSlots.size(), truckCount)) {
                index = new TruckIndex(trucks, truckCount, index);
            } else {
                for (int position = 0; position < unindexedSlots.size(); position++) {
                    int slot = unindexedSlots.getInt(position);
                    index.put(slot, trucks[slot]);
                }
            }
            unindexedSlots.clear();
            isUnindexed.clear();
        }
        return index;
    }

    /**
     * Makes every certificate valid again, and reports those that changed or, with {@code rebuildsAll}, all. A large
     * batch is shared among the {@code listeners}, which may be called concurrently, each by one thread at a time.
     */
    public void recertify(List<? extends Listener> listeners, boolean rebuildsAll) {
        TruckIndex current = getIndex();
        Recertifier worker = workers.getFirst();
        Listener listener = listeners.getFirst();
        // Events cost several times a build each, so a large batch is cheaper from scratch.
        if (rebuildsAll || 3 * changedSlots.size() > truckCount + 64) {
            changedSlots
                    .intStream()
                    .filter(slot -> trucks[slot] == null)
                    .forEach(slot -> worker.replaceCertificate(slot, listener));
            BulkBuilder.buildAll(
                    scope,
                    current,
                    trucks,
                    parallelism,
                    (data, slot) -> worker.installCertificate(slot, data, listener));
            worker.flush(current, queue);
            return;
        }
        applyChanges(listeners);
        // Closed trucks go first: one that opens must reach the others before they are evaluated.
        for (int position = 0; position < queue.closedSlots.size(); position++) {
            int slot = queue.closedSlots.getInt(position);
            if (worker.applyEvents(slot, queue, listener)) {
                markChanged(slot);
                worker.fireEvents(slot, null, trucks[slot]);
            }
            worker.flush(current, queue);
        }
        shareWork(queue.openSlots.size(), MIN_AFFECTED_PER_WORKER, listeners, (sharer, share, position) -> {
            prefetchCertificates(queue.openSlots, position);
            sharer.applyEvents(queue.openSlots.getInt(position), queue, share);
        });
        queue.clear();
    }

    /** Forgets the previous trucks, after {@link #recertify}. */
    public void endBatch() {
        for (int position = 0; position < changedSlots.size(); position++) {
            previousTrucks[changedSlots.getInt(position)] = null;
        }
        isChanged.clear();
        changedSlots.clear();
    }

    /** Between batches, builds the certificate of {@code slot} again, which tightens its bounds. */
    public void tightenCertificate(int slot, Listener listener) {
        workers.getFirst().replaceCertificate(slot, listener);
        workers.getFirst().flush(index, queue);
    }

    /** Workers may call this concurrently. */
    void markListed(int slot) {
        isListed[slot] = true;
    }

    private void markChanged(int slot) {
        if (!isChanged.get(slot)) {
            isChanged.set(slot);
            changedSlots.add(slot);
            previousTrucks[slot] = trucks[slot];
        }
    }

    private void applyChanges(List<? extends Listener> listeners) {
        index.sortByLocality(changedSlots);
        boolean[] wasListed = new boolean[changedSlots.size()];
        for (int position = 0; position < wasListed.length; position++) {
            wasListed[position] = isListed[changedSlots.getInt(position)];
            isListed[changedSlots.getInt(position)] = false;
        }
        shareWork(wasListed.length, MIN_CHANGES_PER_WORKER, listeners, (worker, listener, position) -> {
            prefetchCertificates(changedSlots, position);
            prefetchTrucks(changedSlots, position);
            worker.applyChange(changedSlots.getInt(position), wasListed[position], listener);
        });
    }

    private interface Step {
        void run(Recertifier worker, Listener listener, int position);
    }

    /** Runs {@code step} for each position below {@code size}, in one contiguous range per worker. */
    private void shareWork(int size, int minShare, List<? extends Listener> listeners, Step step) {
        int workerCount = Math.clamp(size / minShare, 1, listeners.size());
        int share = Math.ceilDiv(size, workerCount * PREFETCH_COUNT) * PREFETCH_COUNT;
        while (workers.size() < workerCount) {
            workers.add(new Recertifier(this, scope));
        }
        parallelism.runAll(workerCount, task -> {
            for (int position = task * share; position < Math.min(size, (task + 1) * share); position++) {
                step.run(workers.get(task), listeners.get(task), position);
            }
        });
        workers.forEach(worker -> worker.flush(index, queue));
    }

    private void growColumns(int slot) {
        if (slot >= MAX_SLOT_COUNT) {
            throw new IllegalArgumentException("slot is " + slot + ", but must be below " + MAX_SLOT_COUNT);
        }
        int oldLength = trucks.length;
        int length = slot + slot / 4 + 16;
        trucks = Arrays.copyOf(trucks, length);
        previousTrucks = Arrays.copyOf(previousTrucks, length);
        isListed = Arrays.copyOf(isListed, length);
        certificates = Arrays.copyOf(certificates, length);
        Arrays.fill(certificates, oldLength, length, Certificate.ABSENT);
    }
}
