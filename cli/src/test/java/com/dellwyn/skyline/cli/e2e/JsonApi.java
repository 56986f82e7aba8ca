package com.dellwyn.skyline.cli.e2e;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** A gateway's HTTP and WebSocket API, through the JDK's client and without the product's JSON code. */
record JsonApi(String url) {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final HttpClient HTTP = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    record Response(int status, JsonNode body) {}

    static JsonNode parseJson(String text) {
        try {
            return MAPPER.readTree(text);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Map<String, Double> readProbabilities(JsonNode members) {
        Map<String, Double> probabilities = new HashMap<>();
        members.forEach(member -> probabilities.put(
                member.get("truck_id").asText(), member.get("probability").asDouble()));
        return probabilities;
    }

    Response get(String path) throws IOException, InterruptedException {
        return sendRequest(HttpRequest.newBuilder(URI.create(url + path)));
    }

    Response post(String path, Object body) throws IOException, InterruptedException {
        return sendRequest(HttpRequest.newBuilder(URI.create(url + path))
                .header("content-type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(body.toString())));
    }

    Socket openSocket() {
        var socket = new Socket();
        socket.webSocket = HTTP.newWebSocketBuilder()
                .buildAsync(URI.create(url.replace("http", "ws") + "/v1/watch"), socket)
                .join();
        return socket;
    }

    private static Response sendRequest(HttpRequest.Builder request) throws IOException, InterruptedException {
        HttpResponse<String> response =
                HTTP.send(request.timeout(Program.TIMEOUT).build(), HttpResponse.BodyHandlers.ofString());
        return new Response(response.statusCode(), parseJson(response.body()));
    }

    /** A watch stream that applies the frames that it reads to the answers of its queries. */
    static final class Socket implements WebSocket.Listener, AutoCloseable {
        final Map<String, Map<String, Double>> answers = new HashMap<>();

        private final BlockingQueue<String> messages = new LinkedBlockingQueue<>();
        private final StringBuilder partialMessage = new StringBuilder();
        private WebSocket webSocket;

        void sendCommand(Object command) {
            webSocket.sendText(command.toString(), true).join();
        }

        JsonNode awaitFrame(Predicate<JsonNode> condition) throws InterruptedException {
            long deadlineNanos = System.nanoTime() + Program.TIMEOUT.toNanos();
            while (true) {
                long remainingNanos = deadlineNanos - System.nanoTime();
                String message = remainingNanos > 0 ? messages.poll(remainingNanos, TimeUnit.NANOSECONDS) : null;
                JsonNode frame = parseJson(Objects.requireNonNull(message, "no frame satisfied the condition"));
                for (JsonNode entry : frame.path("answers")) {
                    applyEntry(
                            entry, answers.computeIfAbsent(entry.get("query_id").asText(), _ -> new HashMap<>()));
                }
                if (condition.test(frame)) {
                    return frame;
                }
            }
        }

        static void applyEntry(JsonNode entry, Map<String, Double> answer) {
            if (entry.get("reset").asBoolean()) {
                answer.clear();
            }
            entry.get("removals").forEach(truckId -> answer.remove(truckId.asText()));
            answer.putAll(readProbabilities(entry.get("upserts")));
        }

        @Override
        public CompletionStage<?> onText(WebSocket source, CharSequence text, boolean isLast) {
            partialMessage.append(text);
            if (isLast) {
                messages.add(partialMessage.toString());
                partialMessage.setLength(0);
            }
            source.request(1);
            return null;
        }

        @Override
        public void close() {
            webSocket.abort();
        }
    }
}
