package com.dellwyn.skyline.server.control;

import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.Member;
import com.google.common.collect.Maps;
import java.util.Map;
import java.util.TreeMap;

/** The members that report from another address than the view has. Only {@code status} uses them. Thread-safe. */
final class UnrecordedAddresses {
    /** A node without a control leader reports to each of its seeds in turn, and a call can take 1.5 s. */
    private static final long RETENTION_MS = 30_000;

    private record Sender(Member member, long expiryMs) {}

    private final Map<Integer, Sender> sendersByNode = new TreeMap<>();

    synchronized void recordSender(Member member, StateView view, long nowMs) {
        if (hasOtherAddress(member, view)) {
            sendersByNode.put(member.getNodeId(), new Sender(member, nowMs + RETENTION_MS));
        }
    }

    synchronized Map<Integer, String> getAddressesByNode(StateView view, long nowMs) {
        sendersByNode
                .values()
                .removeIf(sender -> nowMs >= sender.expiryMs() || !hasOtherAddress(sender.member(), view));
        return new TreeMap<>(
                Maps.transformValues(sendersByNode, sender -> sender.member().getPeerAddress()));
    }

    private static boolean hasOtherAddress(Member member, StateView view) {
        return view.findMember(member.getNodeId())
                .filter(known -> !known.getPeerAddress().equals(member.getPeerAddress()))
                .isPresent();
    }
}
