package com.dellwyn.skyline.server.jvm;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import org.slf4j.LoggerFactory;

/** Names a CPU on which the engine's vector kernels are many times slower. */
public final class CpuFeatures {
    private CpuFeatures() {}

    public static void warnIfSlow() {
        if (System.getProperty("os.arch").matches("amd64|x86_64")) {
            String level = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                    .getVMOption("UseAVX")
                    .getValue();
            if (Integer.parseInt(level) < 2) {
                LoggerFactory.getLogger(CpuFeatures.class)
                        .warn(
                                "UseAVX is {}, and without AVX2 zones can take 20 times the CPU time. Give a virtual machine the CPU type host or x86-64-v3",
                                level);
            }
        }
    }
}
