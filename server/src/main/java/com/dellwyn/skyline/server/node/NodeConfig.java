package com.dellwyn.skyline.server.node;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.control.plan.PartitionGrowthPlanner;
import com.dellwyn.skyline.server.control.view.ControlOptions;
import com.dellwyn.skyline.server.gateway.GatewayOptions;
import com.dellwyn.skyline.server.proto.ControlPolicy;
import com.dellwyn.skyline.server.proto.JwtSettings;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.NodeSettings;
import com.dellwyn.skyline.server.security.SecurityDirectory;
import com.dellwyn.skyline.server.transport.HostPort;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** A node's validated settings, with every default filled in. All methods throw {@link ConfigException}. */
public final class NodeConfig {
    public static final int MAX_PARTITION_COUNT = PartitionGrowthPlanner.MAX_PARTITION_COUNT;
    public static final int MAX_NODE_COUNT = 10_000;

    private static final int MAX_NODE_ID = 999_999;
    private static final Pattern CLUSTER_NAME = Pattern.compile("[A-Za-z0-9._-]{1,64}");

    /** The form in which a browser sends it. */
    private static final Pattern ORIGIN =
            Pattern.compile("(?!http:.*:80$|https:.*:443$)https?://([a-z0-9._-]+|\\[[0-9a-f:]+])(:\\d{1,5})?");

    /** Whoever can change the keys in transit can sign any token. */
    private static final Pattern JWKS_URL = Pattern.compile(
            "(https://([A-Za-z0-9.-]+|\\[[0-9a-fA-F:]+])|http://(localhost|127(\\.\\d{1,3}){3}|\\[::1]))(:\\d{1,5})?(/[\\w.~!$&'()*+,;=:@/?%-]*)?");

    private static final NodeSettings DEFAULTS = NodeSettings.newBuilder()
            .setClusterName("skyline")
            .setPublicAddress("127.0.0.1:7400")
            .setPeerAddress("127.0.0.1:7401")
            .setNodesPerMachine(1)
            .setIdleTimeoutSeconds((int) GatewayOptions.DEFAULT_IDLE_TIMEOUT.toSeconds())
            .setPolicy(ControlPolicy.newBuilder()
                    .setZoneReplicas(2)
                    .setZoneUtilizationLimit(0.85)
                    .setRegionSkewLimit(2)
                    .setPositionTtlSeconds(86_400)
                    .setFeedRetentionSeconds(600)
                    .setReplacementDelaySeconds(120))
            .build();

    private final NodeSettings settings;
    private final Path baseDirectory;

    /** Relative paths in {@code givenSettings} are resolved against {@code baseDirectory}. */
    public NodeConfig(NodeSettings givenSettings, Path baseDirectory) {
        this.settings = applyDefaults(givenSettings);
        this.baseDirectory = baseDirectory;
        validateSettings();
    }

    public static NodeConfig load(Path file) {
        return new NodeConfig(readSettings(file), file.toAbsolutePath().resolveSibling("."));
    }

    /** Returns the file's settings without defaults. */
    public static NodeSettings readSettings(Path file) {
        try {
            return parseSettings(Files.readString(file), file.toString());
        } catch (IOException e) {
            throw new ConfigException("Cannot read the configuration file %s: %s".formatted(file, e), e);
        }
    }

    public static NodeSettings parseSettings(String json, String sourceName) {
        NodeSettings.Builder builder = NodeSettings.newBuilder();
        try {
            JsonFormat.parser().merge(json, builder);
        } catch (InvalidProtocolBufferException e) {
            throw new ConfigException("%s is invalid: %s".formatted(sourceName, e.getMessage()), e);
        }
        return builder.build();
    }

    public NodeSettings getSettings() {
        return settings;
    }

    public int getNodeId() {
        return settings.getNodeId();
    }

    public boolean hasRole(String role) {
        return settings.getRolesList().contains(role);
    }

    boolean hasEngineRole() {
        return hasRole(Roles.PARTITION) || hasRole(Roles.COORDINATOR);
    }

    public Path getDataDirectory() {
        return baseDirectory.resolve(settings.getDataDir()).normalize();
    }

    public Optional<Path> getSecurityDirectory() {
        return settings.hasSecurityDir()
                ? Optional.of(baseDirectory.resolve(settings.getSecurityDir()))
                : Optional.empty();
    }

    Path resolvePath(String path) {
        return baseDirectory.resolve(path);
    }

    public ControlOptions toControlOptions() {
        Map<Integer, String> addresses = new TreeMap<>(settings.getSeedsMap());
        addresses.put(getNodeId(), settings.getAdvertisedPeerAddress());
        addresses.putAll(settings.getPeerAddressOverridesMap());
        return new ControlOptions(
                toMember(),
                settings.getSeedsMap().keySet().stream().sorted().toList(),
                settings.getInitialNodeCount(),
                settings.getPolicy(),
                addresses);
    }

    /** Returns this node as the control group records it. */
    public Member toMember() {
        String scheme = settings.hasSecurityDir() ? "https://" : "http://";
        return Member.newBuilder()
                .setRelease(Versions.getBuildVersion())
                .setNodeId(getNodeId())
                .addAllRoles(settings.getRolesList())
                .setCoreCount(Math.max(1, Runtime.getRuntime().availableProcessors() / settings.getNodesPerMachine()))
                .setSite(settings.getSite())
                .setMachine(settings.getMachine())
                .setPeerAddress(settings.getAdvertisedPeerAddress())
                .setUrl(scheme + settings.getAdvertisedPublicAddress())
                .build();
    }

    /** Refuses a bind address beyond loopback unless {@code security_dir} or {@code insecure} is set. */
    public void checkExposure() {
        checkExposure("public_address", settings.getPublicAddress());
        checkExposure("peer_address", settings.getPeerAddress());
    }

    /** Refuses a {@code security_dir} that lacks one of a node's files, or whose TLS files do not fit each other. */
    public Optional<SecurityDirectory> loadSecurityDirectory() {
        return getSecurityDirectory().map(directory -> {
            try {
                return new SecurityDirectory(directory);
            } catch (IOException e) {
                throw new ConfigException(
                        "security_dir is '%s', but %s".formatted(settings.getSecurityDir(), e.getMessage()), e);
            }
        });
    }

    private void checkExposure(String field, String address) {
        if (!settings.hasSecurityDir()
                && !settings.getInsecure()
                && !resolveHost(field, address).isLoopbackAddress()) {
            throw new ConfigException(
                    "%s is %s, which is beyond loopback. Set security_dir, or accept the risk with --insecure"
                            .formatted(field, address));
        }
    }

    private static NodeSettings applyDefaults(NodeSettings given) {
        NodeSettings.Builder builder = DEFAULTS.toBuilder().mergeFrom(given);
        if (given.getRolesCount() == 0) {
            builder.addAllRoles(Roles.ALL);
        }
        if (!given.hasAdvertisedPublicAddress()) {
            builder.setAdvertisedPublicAddress(requireSpecificHost("public_address", builder.getPublicAddress()));
        }
        if (!given.hasAdvertisedPeerAddress()) {
            builder.setAdvertisedPeerAddress(requireSpecificHost("peer_address", builder.getPeerAddress()));
        }
        String advertisedAddress = builder.getAdvertisedPeerAddress();
        if (!given.hasMachine()) {
            // Nodes that can only be reached on loopback form a test cluster, which still needs three replicas.
            boolean isLocal =
                    resolveHost("advertised_peer_address", advertisedAddress).isLoopbackAddress();
            builder.setMachine(
                    isLocal
                            ? "node-" + given.getNodeId()
                            : HostPort.parse(advertisedAddress).host());
        }
        if (given.getSeedsCount() == 0) {
            builder.putSeeds(given.getNodeId(), advertisedAddress);
        }
        if (!given.hasInitialNodeCount()) {
            builder.setInitialNodeCount(builder.getSeedsCount());
        }
        return builder.build();
    }

    private void validateSettings() {
        require(settings.hasNodeId(), "node_id is required");
        require(!settings.getDataDir().isEmpty(), "data_dir is required");
        require(
                CLUSTER_NAME.matcher(settings.getClusterName()).matches(),
                "cluster_name is '%s', but must match %s".formatted(settings.getClusterName(), CLUSTER_NAME));
        for (String role : settings.getRolesList()) {
            require(Roles.ALL.contains(role), "roles contains '%s', but the roles are %s".formatted(role, Roles.ALL));
        }
        for (String origin : settings.getAllowedOriginsList()) {
            require(
                    ORIGIN.matcher(origin).matches(),
                    "allowed_origins contains '%s', but an origin is http[s]://host[:port] in lower case, without a wildcard, a path or the scheme's default port"
                            .formatted(origin));
        }
        if (settings.hasJwt()) {
            validateJwt(settings.getJwt());
        }
        requireRange("node_id", getNodeId(), 0, MAX_NODE_ID);
        if (settings.hasPartitionCount()) {
            requireRange("partition_count", settings.getPartitionCount(), 1, MAX_PARTITION_COUNT);
        }
        requireRange("initial_node_count", settings.getInitialNodeCount(), 1, MAX_NODE_COUNT);
        requireRange("nodes_per_machine", settings.getNodesPerMachine(), 1, 1000);
        requireRange("idle_timeout_seconds", settings.getIdleTimeoutSeconds(), 1, 86_400);
        requireRange("shutdown_delay_seconds", settings.getShutdownDelaySeconds(), 0, 600);
        if (settings.hasHeapMb()) {
            requireRange("heap_mb", settings.getHeapMb(), 64, 1_000_000);
        }
        ControlPolicy policy = settings.getPolicy();
        if (policy.hasZoneTruckLimit()) {
            requireRange("policy.zone_truck_limit", policy.getZoneTruckLimit(), 100, 1_000_000_000);
        }
        requireRange("policy.zone_replicas", policy.getZoneReplicas(), 1, 2);
        requireRange("policy.zone_utilization_limit", policy.getZoneUtilizationLimit(), 0.05, 100);
        requireRange("policy.position_ttl_seconds", policy.getPositionTtlSeconds(), 0, 1_000_000_000);
        requireRange("policy.tombstone_retention_seconds", policy.getTombstoneRetentionSeconds(), 0, 1_000_000_000);
        requireRange("policy.feed_retention_seconds", policy.getFeedRetentionSeconds(), 1, 2_592_000);
        requireRange("policy.region_skew_limit", policy.getRegionSkewLimit(), 1.5, MAX_PARTITION_COUNT);
        requireRange("policy.replacement_delay_seconds", policy.getReplacementDelaySeconds(), 1, 1_000_000);
        parseAddress("public_address", settings.getPublicAddress());
        parseAddress("peer_address", settings.getPeerAddress());
        parseAddress("advertised_public_address", settings.getAdvertisedPublicAddress());
        parseAddress("advertised_peer_address", settings.getAdvertisedPeerAddress());
        settings.getSeedsMap().forEach((nodeId, address) -> {
            requireRange("a node id in seeds", nodeId, 0, MAX_NODE_ID);
            parseAddress("seeds." + nodeId, address);
        });
        settings.getPeerAddressOverridesMap()
                .forEach((nodeId, address) -> parseAddress("peer_address_overrides." + nodeId, address));
    }

    private static void validateJwt(JwtSettings jwt) {
        require(!jwt.getIssuer().isEmpty(), "jwt.issuer is required");
        require(!jwt.getAudience().isEmpty(), "jwt.audience is required");
        require(jwt.hasJwksUrl() || jwt.hasJwksFile(), "jwt.jwks_url or jwt.jwks_file is required");
        require(
                !jwt.hasJwksUrl() || JWKS_URL.matcher(jwt.getJwksUrl()).matches(),
                "jwt.jwks_url is '%s', but must be an https URL, or an http URL on loopback"
                        .formatted(jwt.getJwksUrl()));
        require(!jwt.hasCaFile() || jwt.getJwksUrl().startsWith("https:"), "jwt.ca_file needs an https jwt.jwks_url");
    }

    private static String requireSpecificHost(String field, String address) {
        require(
                !resolveHost(field, address).isAnyLocalAddress(),
                "%s is the wildcard address %s, so advertised_%s is required".formatted(field, address, field));
        return address;
    }

    private static HostPort parseAddress(String field, String address) {
        try {
            return HostPort.parse(address);
        } catch (IllegalArgumentException e) {
            throw new ConfigException(field + ": " + e.getMessage(), e);
        }
    }

    private static InetAddress resolveHost(String field, String address) {
        try {
            return InetAddress.getByName(parseAddress(field, address).host());
        } catch (UnknownHostException e) {
            throw new ConfigException("%s is %s, whose host is unknown".formatted(field, address), e);
        }
    }

    private static void requireRange(String field, Number value, Number min, Number max) {
        require(
                value.doubleValue() >= min.doubleValue() && value.doubleValue() <= max.doubleValue(),
                "%s is %s, but must be from %s to %s".formatted(field, value, min, max));
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new ConfigException(message);
        }
    }
}
