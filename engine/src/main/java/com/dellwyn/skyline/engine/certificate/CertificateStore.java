package com.dellwyn.skyline.engine.certificate;

import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.storage.BlockStore;
import com.dellwyn.skyline.engine.storage.Prefetcher;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** The certificates of a fleet by slot. A {@link Certificate} is a copy of one. */
public final class CertificateStore {
    final BlockStore<float[]> blocks = new BlockStore<>(float[]::new, Float.BYTES);

    void reserveSlots(int slotLimit) {
        blocks.reserveSlots(slotLimit);
    }

    long countBytes() {
        return blocks.countBytes();
    }

    public boolean contains(int slot) {
        return blocks.getLength(slot) > 0;
    }

    /** Loads the certificate of a present truck. */
    public void load(int slot, Certificate result) {
        result.load(blocks.getArray(slot), blocks.getOffset(slot), blocks.getLength(slot));
    }

    /** Makes {@code result} a read-only view of a present truck's certificate, which is valid until that is replaced. */
    public void view(int slot, Certificate result) {
        result.view(blocks.getArray(slot), blocks.getOffset(slot), blocks.getLength(slot));
    }

    /** Returns the ordinal of {@link Certificate#classify} for the certificate of a present truck, without loading it. */
    public int classify(int slot, Direction pickup) {
        return Certificate.classify(
                blocks.getArray(slot), blocks.getOffset(slot), blocks.getLength(slot), pickup, null);
    }

    /**
     * Records that a bound depends on the rival at {@code listIndex} of {@code copy}, which is the certificate of {@code slot} with any
     * added rivals. Calls may be concurrent with each other and with reads.
     */
    public void markProof(int slot, Certificate copy, int listIndex) {
        if (!copy.isProof(listIndex)) {
            copy.markProof(listIndex);
            Certificate.markProof(blocks.getArray(slot), blocks.getOffset(slot), blocks.getLength(slot), listIndex);
        }
    }

    /** Prepares {@link #load} for {@code slots}. */
    public void prefetch(Prefetcher prefetcher, IntArrayList slots, int position) {
        prefetcher.prefetchFloats(blocks, slots, position, 0);
    }

    /** Prepares {@link #classify} for {@code slots}. */
    public void prefetchCurves(Prefetcher prefetcher, IntArrayList slots, int position) {
        prefetcher.prefetchFloats(blocks, slots, position, Certificate.TRAILER_SIZE + BlockStore.UNIT / 4);
    }
}
