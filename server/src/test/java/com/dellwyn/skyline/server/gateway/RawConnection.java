package com.dellwyn.skyline.server.gateway;

import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/** A client that sends single HTTP/1 bytes or HTTP/2 frames, and reads only when it is told to. */
final class RawConnection implements AutoCloseable {
    static final int DATA = 0;
    static final int HEADERS = 1;
    static final int RST_STREAM = 3;
    static final int SETTINGS = 4;
    static final int PING = 6;
    static final int GOAWAY = 7;
    static final int WINDOW_UPDATE = 8;
    static final int DEFAULT_WINDOW_BYTES = 65_535;

    private static final int END_STREAM = 1;
    private static final int END_HEADERS = 4;
    private static final short INITIAL_WINDOW_SIZE = 4;
    private static final int CANCEL = 8;

    record Frame(int type, ByteBuffer payload) {}

    final Socket socket = new Socket();

    /** The types of all frames that {@link #readUntilFrame} has read. */
    final Set<Integer> receivedTypes = new HashSet<>();

    private final ByteArrayOutputStream unsentFrames = new ByteArrayOutputStream();
    private boolean isCoalescing;
    private int nextStreamId = 1;

    RawConnection(GatewayFixture fixture) throws IOException {
        socket.setReceiveBufferSize(16 << 10);
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(90_000);
        socket.setSoLinger(true, 0);
        socket.connect(new InetSocketAddress(InetAddress.ofLiteral(GatewayFixture.HOST), fixture.gateway.getPort()));
    }

    /** Grants {@code windowBytes} to the connection and to each stream, and never more. */
    static RawConnection openHttp2(GatewayFixture fixture, int windowBytes) throws IOException {
        RawConnection connection = new RawConnection(fixture);
        connection.sendText("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
        connection.sendFrame(
                SETTINGS,
                0,
                0,
                ByteBuffer.allocate(6)
                        .putShort(INITIAL_WINDOW_SIZE)
                        .putInt(windowBytes)
                        .array());
        if (windowBytes > DEFAULT_WINDOW_BYTES) {
            connection.extendWindow(0, windowBytes - DEFAULT_WINDOW_BYTES);
        }
        return connection;
    }

    void sendText(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(StandardCharsets.US_ASCII));
    }

    /** Returns the stream id. {@code headers} alternates names and values. */
    int startCall(MethodDescriptor<?, ?> method, String... headers) throws IOException {
        String[] fields = Stream.concat(
                        Stream.of(
                                ":method POST :scheme http :authority localhost :path /%s content-type application/grpc"
                                        .formatted(method.getFullMethodName())
                                        .split(" ")),
                        Stream.of(headers))
                .toArray(String[]::new);
        return startStream(fields);
    }

    /** Returns the stream id of a WebSocket over HTTP/2. */
    int startWebSocket() throws IOException {
        return startStream(
                ":method CONNECT :protocol websocket :scheme http :authority localhost :path /v1/watch sec-websocket-version 13"
                        .split(" "));
    }

    /** Returns the stream id. */
    int sendRequestWithoutBody(String... fields) throws IOException {
        return sendHeaders(END_STREAM, fields);
    }

    int startStream(String... fields) throws IOException {
        return sendHeaders(0, fields);
    }

    private int sendHeaders(int flags, String... fields) throws IOException {
        ByteArrayOutputStream block = new ByteArrayOutputStream();
        for (int index = 0; index < fields.length; index++) {
            if (index % 2 == 0) {
                block.write(0);
            }
            block.write(fields[index].length());
            block.writeBytes(fields[index].getBytes(StandardCharsets.US_ASCII));
        }
        int streamId = nextStreamId;
        nextStreamId += 2;
        sendFrame(HEADERS, END_HEADERS | flags, streamId, block.toByteArray());
        return streamId;
    }

    void sendMessage(int streamId, MessageLite message, boolean isLast) throws IOException {
        byte[] bytes = message.toByteArray();
        sendFrame(
                DATA,
                isLast ? END_STREAM : 0,
                streamId,
                ByteBuffer.allocate(5 + bytes.length)
                        .put((byte) 0)
                        .putInt(bytes.length)
                        .put(bytes)
                        .array());
    }

    void extendWindow(int streamId, int byteCount) throws IOException {
        sendFrame(
                WINDOW_UPDATE,
                0,
                streamId,
                ByteBuffer.allocate(4).putInt(byteCount).array());
    }

    void cancelCall(int streamId) throws IOException {
        sendFrame(RST_STREAM, 0, streamId, ByteBuffer.allocate(4).putInt(CANCEL).array());
    }

    /** From now on, frames are sent in one write with the next ping. */
    void startCoalescing() {
        isCoalescing = true;
    }

    /** Returns once the gateway has handled all earlier frames. */
    void exchangePing() throws IOException {
        sendFrame(PING, 0, 0, new byte[8]);
        var _ = readUntilFrame(PING);
    }

    /** Reads until nothing has arrived for {@code timeoutMs}. */
    void discardInput(int timeoutMs) throws IOException {
        socket.setSoTimeout(timeoutMs);
        try {
            socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        } catch (SocketTimeoutException _) {
            // This is the expected end.
        }
    }

    /** Fails at a GOAWAY. */
    Frame readUntilFrame(int expectedType) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        while (true) {
            int lengthAndType = input.readInt();
            input.skipNBytes(5);
            Frame frame = new Frame(lengthAndType & 0xFF, ByteBuffer.wrap(input.readNBytes(lengthAndType >>> 8)));
            receivedTypes.add(frame.type());
            if (frame.type() == expectedType) {
                return frame;
            }
            if (frame.type() == GOAWAY) {
                throw new AssertionError(
                        "GOAWAY has error code " + frame.payload().getInt(4));
            }
        }
    }

    /** Sends a TCP reset. */
    @Override
    public void close() throws IOException {
        socket.close();
    }

    void sendFrame(int type, int flags, int streamId, byte[] payload) throws IOException {
        unsentFrames.write(ByteBuffer.allocate(9 + payload.length)
                .putInt(payload.length << 8 | type)
                .put((byte) flags)
                .putInt(streamId)
                .put(payload)
                .array());
        if (!isCoalescing || type == PING) {
            unsentFrames.writeTo(socket.getOutputStream());
            unsentFrames.reset();
        }
    }
}
