package com.dellwyn.skyline.server.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The process's limit on open files, which its ports share with its storage. */
public final class FileDescriptors {
    private FileDescriptors() {}

    /** Returns {@link Long#MAX_VALUE} if there is no limit. */
    public static long getMaxCount() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                        && system.getMaxFileDescriptorCount() >= 0
                ? system.getMaxFileDescriptorCount()
                : Long.MAX_VALUE;
    }
}
