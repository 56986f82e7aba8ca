package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.proto.Member;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Divides the working nodes into <em>lanes</em>. A partition's replicas and a zone's evaluators go to different lanes, and
 * an evaluator reads the replicas of its own, so one failure interrupts at most one evaluator of a zone. A lane consists of
 * whole sites, or of whole machines if there is one site. See journal/lanes-and-evaluators.md.
 */
final class LanePlanner {
    static final int LANE_COUNT = 3;

    private final List<Member> members;
    private final Function<Member, String> getDomain;
    private final Map<String, Integer> lanesByDomain = new HashMap<>();

    /** By active role, the number of nodes in each lane. */
    private final Map<String, int[]> sizesByRole = new HashMap<>();

    private final Map<String, List<Member>> workersByDomain;

    private LanePlanner(List<Member> members) {
        this.members = members;
        getDomain = members.stream().map(Member::getSite).distinct().count() > 1 ? Member::getSite : Member::getMachine;
        workersByDomain = members.stream()
                .filter(Roles::runsEngines)
                .collect(Collectors.groupingBy(getDomain, LinkedHashMap::new, Collectors.toList()));
    }

    /** Returns {@code members} with their lanes. A failure domain changes its lane only if that evens out the lanes. */
    static List<Member> assignLanes(List<Member> members) {
        return new LanePlanner(members).planLanes();
    }

    private List<Member> planLanes() {
        workersByDomain.forEach((domain, workers) -> workers.stream()
                .filter(Member::hasLane)
                .findFirst()
                .ifPresent(member -> addDomain(domain, member.getLane())));
        workersByDomain.keySet().stream()
                .filter(domain -> !lanesByDomain.containsKey(domain))
                .forEachOrdered(domain -> addDomain(domain, findSmallestLane(domain)));
        for (String domain : workersByDomain.keySet()) {
            int lane = lanesByDomain.getOrDefault(domain, 0);
            adjustSizes(domain, lane, -1);
            int smallestLane = findSmallestLane(domain);
            addDomain(domain, countPeers(domain, smallestLane) < countPeers(domain, lane) ? smallestLane : lane);
        }
        return members.stream()
                .map(member -> !Roles.runsEngines(member)
                        ? member.toBuilder().clearLane().build()
                        : member.toBuilder()
                                .setLane(lanesByDomain.getOrDefault(getDomain.apply(member), 0))
                                .build())
                .toList();
    }

    private int findSmallestLane(String domain) {
        return IntStream.range(0, LANE_COUNT)
                .boxed()
                .min(Comparator.comparingInt(lane -> countPeers(domain, lane)))
                .orElseThrow();
    }

    /** Counts the pairs of a node of {@code domain} and a node of {@code lane}, once for each role that they share. */
    private int countPeers(String domain, int lane) {
        return streamSizes(domain).mapToInt(sizes -> sizes[lane]).sum();
    }

    private void addDomain(String domain, int lane) {
        lanesByDomain.put(domain, lane);
        adjustSizes(domain, lane, 1);
    }

    private void adjustSizes(String domain, int lane, int difference) {
        streamSizes(domain).forEach(sizes -> sizes[lane] += difference);
    }

    private Stream<int[]> streamSizes(String domain) {
        return workersByDomain.getOrDefault(domain, List.of()).stream()
                .flatMap(member -> listActiveRoles(member).stream())
                .map(role -> sizesByRole.computeIfAbsent(role, _ -> new int[LANE_COUNT]));
    }

    private static List<String> listActiveRoles(Member member) {
        return Stream.of(Roles.PARTITION, Roles.COORDINATOR)
                .filter(role -> Roles.isActive(member, role))
                .toList();
    }
}
