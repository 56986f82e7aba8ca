package com.dellwyn.skyline.server.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;

/** Reads the CPUs on which a thread of this process may run. For Linux only. */
final class CpuAffinity {
    static final int CALLING_THREAD = 0;

    /** For 8,192 CPUs, the most that Linux supports. */
    private static final int MASK_WORD_COUNT = 128;

    private static final MethodHandle GET_AFFINITY = linkFunction("sched_getaffinity");

    private CpuAffinity() {}

    /** Returns no CPU if the thread has ended or the call is forbidden. */
    static BitSet getCpus(int threadId) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORD_COUNT);
            int result = (int) GET_AFFINITY.invokeExact(threadId, mask.byteSize(), mask);
            return result == 0 ? BitSet.valueOf(mask.toArray(JAVA_LONG)) : new BitSet();
        } catch (Throwable e) {
            throw new IllegalStateException("the affinity call failed for thread " + threadId, e);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
    }
}
