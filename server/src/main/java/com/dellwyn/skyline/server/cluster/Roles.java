package com.dellwyn.skyline.server.cluster;

import com.dellwyn.skyline.server.proto.Member;
import java.util.List;

/** The role names of the configuration and the API. */
public final class Roles {
    public static final String PARTITION = "partition";
    public static final String COORDINATOR = "coordinator";
    public static final String GATEWAY = "gateway";
    public static final String CONTROL = "control";
    public static final List<String> ALL = List.of(PARTITION, COORDINATOR, GATEWAY, CONTROL);

    private Roles() {}

    public static boolean runsEngines(Member member) {
        return isActive(member, PARTITION) || isActive(member, COORDINATOR);
    }

    /** Returns whether {@code member} has {@code role}, and control has not left it idle in that role. */
    public static boolean isActive(Member member, String role) {
        return member.getRolesList().contains(role)
                && !member.getIdleRolesList().contains(role);
    }
}
