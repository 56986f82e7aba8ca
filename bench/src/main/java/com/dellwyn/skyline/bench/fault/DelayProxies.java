package com.dellwyn.skyline.bench.fault;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;

/** A process with the proxies between sites, for bench/faults/run. It ends with its standard input. */
public final class DelayProxies {
    private DelayProxies() {}

    /** The arguments are the round trip in ms and the loopback ports of the targets. Prints the port of each one's proxy. */
    public static void main(String[] arguments) throws IOException {
        Duration delay = Duration.ofMillis(Long.parseLong(arguments[0])).dividedBy(2);
        try (var network = new ProxyNetwork()) {
            for (int nodeId = 1; nodeId < arguments.length; nodeId++) {
                // Node 0 stands for all nodes of the other sites.
                network.delayLink(0, nodeId, delay);
                network.delayLink(nodeId, 0, delay);
                System.out.println(network.openProxy(0, nodeId, Integer.parseInt(arguments[nodeId])));
            }
            System.in.transferTo(OutputStream.nullOutputStream());
        }
    }
}
