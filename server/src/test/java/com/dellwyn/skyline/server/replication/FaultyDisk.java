package com.dellwyn.skyline.server.replication;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A disk that a test can fill up, stall or make unreadable. */
final class FaultyDisk implements Disk {
    volatile boolean full;
    volatile boolean stalled;
    volatile long syncDelayMs;
    volatile boolean lacksDirectMemory;
    volatile boolean fullForSnapshots;

    /** The offset at which reads of snapshots fail, or -1. */
    volatile long unreadableOffset = -1;

    /** A full disk still takes the first half of a write. */
    @Override
    public void write(FileChannel file, ByteBuffer source, long offset) throws IOException {
        if (lacksDirectMemory) {
            throw new OutOfMemoryError("Cannot reserve direct buffer memory");
        }
        if (full || (fullForSnapshots && Thread.currentThread().getName().startsWith("raft-snapshot"))) {
            Disk.super.write(file, source.slice(source.position(), source.remaining() / 2), offset);
            throw new IOException("No space left on device");
        }
        Disk.super.write(file, source, offset);
    }

    @Override
    public byte[] readRange(FileChannel file, long offset, int length) throws IOException {
        if (offset <= unreadableOffset && unreadableOffset < offset + length) {
            throw new IOException("Input/output error");
        }
        return Disk.super.readRange(file, offset, length);
    }

    @Override
    public void sync(FileChannel file) throws IOException {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(syncDelayMs));
        while (stalled) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
        }
        Disk.super.sync(file);
    }
}
