package com.dellwyn.skyline.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Three nodes with TLS and tokens, driven through the command line and the HTTP API. */
final class SkylineCluster {
    static final Path ROOT = Path.of(System.getProperty("skyline.root"));
    static final ObjectMapper JSON = new ObjectMapper();

    final Path securityDirectory;

    /** The checkout whose build the next command runs. */
    Path programRoot = ROOT;

    private final Path directory;
    private final int partitionCount;
    private final HttpClient http;

    SkylineCluster(Path directory, int partitionCount) throws Exception {
        this.directory = directory;
        this.partitionCount = partitionCount;
        securityDirectory = directory.resolve("security");
        runCommand("credentials", "--dir=" + securityDirectory);
        KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
        authorities.load(null, null);
        try (var pem = Files.newInputStream(securityDirectory.resolve("ca.pem"))) {
            authorities.setCertificateEntry(
                    "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
        }
        var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(authorities);
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, trust.getTrustManagers(), null);
        http = HttpClient.newBuilder().sslContext(tls).build();
    }

    /** Starts the nodes that do not run. */
    void startNodes() throws Exception {
        runCommand("cluster", "start", "--data-dir=" + directory.resolve("cluster"), "--partitions=" + partitionCount);
    }

    void stopNodes() throws Exception {
        runCommand("cluster", "stop", "--data-dir=" + directory.resolve("cluster"));
    }

    void killNode(int index) throws IOException {
        endNode(index, ProcessHandle::destroyForcibly);
    }

    void stopNode(int index) throws IOException {
        endNode(index, ProcessHandle::destroy);
    }

    /** Returns the process of a command for the running cluster, which writes to {@code log}. */
    Process startClientCommand(Path log, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.add("--url=" + String.join(",", getUrls()));
        command.add("--ca=" + securityDirectory.resolve("ca.pem"));
        command.add("--token-file=" + securityDirectory.resolve("admin.token"));
        return startCommand(log, command);
    }

    String readNodeLog(int index) throws IOException {
        return Files.readString(directory.resolve("cluster/node-" + (index + 1) + ".log"));
    }

    List<String> getUrls() throws IOException {
        return readNodes().findValuesAsText("url");
    }

    JsonNode postJson(String path, Object body) throws Exception {
        return JSON.readTree(sendRequest(
                createRequest(path).POST(HttpRequest.BodyPublishers.ofString(JSON.writeValueAsString(body)))));
    }

    List<JsonNode> exportFleet() throws Exception {
        return JSON.readerFor(JsonNode.class)
                .<JsonNode>readValues(sendRequest(createRequest("/v1/export")))
                .readAll();
    }

    private HttpRequest.Builder createRequest(String path) throws IOException {
        String token =
                Files.readString(securityDirectory.resolve("admin.token")).strip();
        return HttpRequest.newBuilder(URI.create(getUrls().getFirst() + path))
                .header("Authorization", "Bearer " + token);
    }

    private String sendRequest(HttpRequest.Builder request) throws Exception {
        HttpResponse<String> response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
        assertThat(response.statusCode()).as(response::body).isEqualTo(200);
        return response.body();
    }

    private JsonNode readNodes() throws IOException {
        return JSON.readTree(directory.resolve("cluster/cluster.json").toFile()).get("nodes");
    }

    private void endNode(int index, Consumer<ProcessHandle> signal) throws IOException {
        ProcessHandle node =
                ProcessHandle.of(readNodes().get(index).get("pid").asLong()).orElseThrow();
        signal.accept(node);
        node.onExit().join();
    }

    private void runCommand(String... arguments) throws Exception {
        Path log = directory.resolve("command.log");
        int exitCode = startCommand(log, List.of(arguments)).waitFor();
        assertThat(exitCode).as(Files.readString(log)).isZero();
    }

    private Process startCommand(Path log, List<String> arguments) throws IOException {
        List<String> command = new ArrayList<>(arguments);
        command.addFirst(programRoot.resolve("bin/skyline").toString());
        var builder = new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile());
        builder.environment().put("SKYLINE_NODE_SETTINGS", "{\"security_dir\": \"%s\"}".formatted(securityDirectory));
        return builder.start();
    }
}
