package com.dellwyn.skyline.server.runtime;

import com.dellwyn.skyline.server.proto.ZoneBatch;
import com.google.protobuf.ByteString;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import org.slf4j.LoggerFactory;

/**
 * A cluster version that only tests use; create-next-build adds it to a copy of the server. It changes one stored format and one
 * peer message, by the rules of docs/dev/versions.md. A build without it stops at such a log entry, and silently loses the
 * changes of such a candidate batch, so any use before the upgrade is finalized shows as a failed node or as a wrong answer.
 */
public final class NextVersion {
    /** No protobuf message begins with it. */
    private static final byte ENTRY_MARKER = 0;

    private static final Set<String> USED_FORMS = ConcurrentHashMap.newKeySet();

    private static volatile IntSupplier activeVersion = () -> 0;

    private NextVersion() {}

    public static void setActiveVersion(IntSupplier supplier) {
        activeVersion = supplier;
    }

    /** In the next version, an entry is a marker and the bytes of its command in reverse order. */
    public static byte[] encodeEntry(int formatVersion, byte[] command) {
        if (formatVersion < VersionRange.BUILD.max()) {
            return command;
        }
        logFirstUse("log entries");
        byte[] entry = new byte[command.length + 1];
        entry[0] = ENTRY_MARKER;
        for (int index = 0; index < command.length; index++) {
            entry[command.length - index] = command[index];
        }
        return entry;
    }

    public static byte[] decodeEntry(byte[] entry) {
        if (entry.length == 0 || entry[0] != ENTRY_MARKER) {
            return entry;
        }
        byte[] command = new byte[entry.length - 1];
        for (int index = 0; index < command.length; index++) {
            command[index] = entry[command.length - index];
        }
        return command;
    }

    /** In the next version, a candidate batch has its changes in another field. */
    public static ZoneBatch.Builder setChanges(
            ZoneBatch.Builder batch, ByteString changes) {
        if (activeVersion.getAsInt() < VersionRange.BUILD.max()) {
            return batch.setChanges(changes);
        }
        logFirstUse("candidate batches");
        return batch.setNextChanges(changes);
    }

    private static void logFirstUse(String form) {
        if (USED_FORMS.add(form)) {
            LoggerFactory.getLogger(NextVersion.class).info("This node writes {} in the next version", form);
        }
    }
}
