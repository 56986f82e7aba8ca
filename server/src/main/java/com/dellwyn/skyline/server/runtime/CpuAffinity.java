package com.dellwyn.skyline.server.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.BitSet;

/** Reads and sets the CPUs on which a thread of this process may run. For Linux only. */
final class CpuAffinity {
    static final int CALLING_THREAD = 0;

    /** For 8,192 CPUs, the most that Linux supports. */
    private static final int MASK_WORD_COUNT = 128;

    private static final MethodHandle GET_AFFINITY = linkFunction("sched_getaffinity");
    private static final MethodHandle SET_AFFINITY = linkFunction("sched_setaffinity");

    private CpuAffinity() {}

    /** Returns no CPU if the thread has ended or the call is forbidden. */
    static BitSet getCpus(int threadId) {
        return BitSet.valueOf(callFunction(GET_AFFINITY, threadId, new long[0]));
    }

    /** Does nothing if the thread has ended or the call is forbidden. */
    static void setCpus(int threadId, BitSet cpus) {
        callFunction(SET_AFFINITY, threadId, cpus.toLongArray());
    }

    /** Returns the mask after the call, or no word if it failed. */
    private static long[] callFunction(MethodHandle function, int threadId, long[] words) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocateFrom(JAVA_LONG, Arrays.copyOf(words, MASK_WORD_COUNT));
            int result = (int) function.invokeExact(threadId, mask.byteSize(), mask);
            return result == 0 ? mask.toArray(JAVA_LONG) : new long[0];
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
