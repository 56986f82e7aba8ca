package com.dellwyn.skyline.server.replication;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A disk that a test can fill up or stall. */
final class FaultyDisk implements Disk {
    volatile boolean full;
    volatile boolean stalled;
    volatile long syncDelayMs;

    /** A full disk still takes the first half of a write. */
    @Override
    public void write(FileChannel file, ByteBuffer source, long offset) throws IOException {
        if (full) {
            Disk.super.write(file, source.slice(source.position(), source.remaining() / 2), offset);
            throw new IOException("No space left on device");
        }
        Disk.super.write(file, source, offset);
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
