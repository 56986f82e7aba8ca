package com.dellwyn.skyline.engine.certificate;

import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.storage.BlockStore;
import com.dellwyn.skyline.engine.storage.Prefetcher;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** The certificates of a fleet by slot. A {@link Certificate} is a copy of one. */
public final class CertificateStore {
    private static final int SIGNATURE_WORD_COUNT = 4;
    final BlockStore<float[]> blocks = new BlockStore<>(float[]::new);

    /** By slot, a Bloom filter of the listed rivals. Most trucks that a departing rival may concern do not list it. */
    private long[] signatures = {};

    void reserveSlots(int slotLimit) {
        blocks.reserveSlots(slotLimit);
        signatures = LongArrays.ensureCapacity(signatures, SIGNATURE_WORD_COUNT * blocks.getSlotLimit());
    }

    long countBytes() {
        return blocks.countBytes(Float.BYTES) + (long) signatures.length * Long.BYTES;
    }

    /** Must follow each change of the list of {@code slot}. Calls for different slots may be concurrent. */
    void updateSignature(int slot, Certificate certificate) {
        for (int word = 0; word < SIGNATURE_WORD_COUNT; word++) {
            signatures[SIGNATURE_WORD_COUNT * slot + word] = 0;
        }
        for (int listIndex = 0; listIndex < certificate.getRivalCount(); listIndex++) {
            int hash = HashCommon.mix(certificate.getRivalSlot(listIndex));
            signatures[locateSignatureWord(slot, hash)] |= selectSignatureBits(hash);
        }
    }

    /** Returns false only if the certificate of {@code slot} does not list {@code rivalSlot}. */
    boolean mayList(int slot, int rivalSlot) {
        int hash = HashCommon.mix(rivalSlot);
        return (selectSignatureBits(hash) & ~signatures[locateSignatureWord(slot, hash)]) == 0;
    }

    private static int locateSignatureWord(int slot, int hash) {
        return SIGNATURE_WORD_COUNT * slot + (hash >>> 24 & (SIGNATURE_WORD_COUNT - 1));
    }

    private static long selectSignatureBits(int hash) {
        return 1L << hash | 1L << (hash >>> 18) | 1L << (hash >>> 26);
    }

    public boolean contains(int slot) {
        return blocks.getLength(slot) > 0;
    }

    /** Loads the certificate of a present truck. */
    public void load(int slot, Certificate result) {
        result.load(blocks.getArray(), blocks.getOffset(slot), blocks.getLength(slot));
    }

    /** Makes {@code result} a read-only view of a present truck's certificate, which is valid until that is replaced. */
    public void view(int slot, Certificate result) {
        result.view(blocks.getArray(), blocks.getOffset(slot), blocks.getLength(slot));
    }

    /** Returns the ordinal of {@link Certificate#classify} for the certificate of a present truck, without loading it. */
    public int classify(int slot, Direction pickup) {
        return Certificate.classify(blocks.getArray(), blocks.getOffset(slot), blocks.getLength(slot), pickup, null);
    }

    /** Prepares {@link #load} for {@code slots}. */
    public void prefetch(Prefetcher prefetcher, IntArrayList slots, int position) {
        prefetcher.prefetchFloats(blocks, slots, position, 0);
    }

    /** Prepares {@link #updateSignature} for a group of {@code slots}. */
    void prefetchSignatures(Prefetcher prefetcher, IntArrayList slots, int position) {
        prefetcher.prefetchRows(signatures, SIGNATURE_WORD_COUNT, slots, position);
    }

    /** Prepares {@link #classify} for {@code slots}. */
    public void prefetchCurves(Prefetcher prefetcher, IntArrayList slots, int position) {
        prefetcher.prefetchFloats(blocks, slots, position, Certificate.TRAILER_SIZE + BlockStore.UNIT / 4);
    }
}
