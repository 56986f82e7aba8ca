package com.dellwyn.skyline.server.cluster;

import java.util.List;

/** The role names of the configuration and the API. */
public final class Roles {
    public static final String PARTITION = "partition";
    public static final String COORDINATOR = "coordinator";
    public static final String GATEWAY = "gateway";
    public static final String CONTROL = "control";
    public static final List<String> ALL = List.of(PARTITION, COORDINATOR, GATEWAY, CONTROL);

    private Roles() {}
}
