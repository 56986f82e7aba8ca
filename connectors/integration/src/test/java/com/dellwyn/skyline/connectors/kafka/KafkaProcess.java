package com.dellwyn.skyline.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.Uuid;

/** One of Kafka's programs, run from the tests' class path. Its output goes to target/. */
final class KafkaProcess {
    private static final AtomicInteger NEXT_PORT = new AtomicInteger(new Random().nextInt(9_200, 9_900));

    private final ProcessBuilder builder;
    private Process process;

    KafkaProcess(String mainClass, String... arguments) {
        List<String> command = new ArrayList<>(createCommand(mainClass, "INFO"));
        command.addAll(List.of(arguments));
        builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        Path.of("target", mainClass + ".log").toFile()));
    }

    static List<String> createCommand(String mainClass, String logLevel) {
        String java =
                Objects.requireNonNullElse(System.getenv("WORKER_JAVA"), System.getProperty("java.home") + "/bin/java");
        return List.of(
                java, "-Xmx2g", "-Dlog.level=" + logLevel, "-cp", System.getProperty("java.class.path"), mainClass);
    }

    static KafkaProcess createBroker(Path directory, String brokerAddress) throws Exception {
        Path brokerFile = Files.writeString(directory.resolve("broker.properties"), """
                process.roles=broker,controller
                node.id=1
                listeners=PLAINTEXT://%1$s,CONTROLLER://127.0.0.1:%2$d
                controller.listener.names=CONTROLLER
                controller.quorum.voters=1@127.0.0.1:%2$d
                log.dirs=%3$s
                auto.create.topics.enable=false
                group.initial.rebalance.delay.ms=0
                offsets.topic.num.partitions=1
                offsets.topic.replication.factor=1
                transaction.state.log.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                """.formatted(
                        brokerAddress, findFreePort(), directory.resolve("kafka")));
        var formatter = new KafkaProcess(
                "kafka.tools.StorageTool", "format", "--cluster-id=" + Uuid.randomUuid(), "--config=" + brokerFile);
        assertThat(formatter.start().waitFor()).isZero();
        return new KafkaProcess("kafka.Kafka", brokerFile.toString());
    }

    /** The ports are below those of local clusters and of outgoing connections, so none is taken while its process is stopped. */
    static int findFreePort() {
        try (var socket = new ServerSocket(NEXT_PORT.getAndIncrement(), 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        } catch (BindException e) {
            return findFreePort();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Process start() throws IOException {
        process = builder.start();
        return process;
    }

    double getCpuSeconds() {
        return process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
    }

    void kill() {
        if (process != null) {
            process.destroyForcibly().onExit().join();
        }
    }
}
