package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedFrames;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** The content of one write to one client: errors, then answers grouped by cut. A query appears at most once. */
final class FrameBatch {
    private static final int ANSWER_OVERHEAD_BYTES = 16;

    record Frame(Cut cut, List<PackedAnswer> answers) {}

    private final FreshnessMonitor freshness;
    private final OptionalLong sentAtMs;
    private final Map<Cut, Frame> frames = new LinkedHashMap<>();
    private final List<Error> errors = new ArrayList<>();
    private final List<ByteString> blocks = new ArrayList<>();
    private boolean clearsBlocks;
    private int answerCount;
    private long byteCount;

    /** {@code sentAtMs} is a time on the client's clock, or empty if the client has not synchronized it. */
    FrameBatch(FreshnessMonitor freshness, OptionalLong sentAtMs) {
        this.freshness = freshness;
        this.sentAtMs = sentAtMs;
    }

    OptionalLong getSentAtMs() {
        return sentAtMs;
    }

    void addAnswer(Cut cut, PackedAnswer answer) {
        Frame frame = frames.computeIfAbsent(cut, _ -> new Frame(cut, new ArrayList<>(2)));
        if (frame.answers().isEmpty()) {
            byteCount += cut.getPartitionCount();
        }
        frame.answers().add(answer);
        answerCount++;
        byteCount += answer.getChanges().size()
                + answer.getQueryId().length()
                + answer.getResumeToken().length()
                + ANSWER_OVERHEAD_BYTES;
    }

    void addError(Error error) {
        errors.add(error);
        byteCount += error.getSerializedSize();
    }

    void clearBlocks() {
        clearsBlocks = true;
        byteCount++;
    }

    void addBlock(ByteString block) {
        blocks.add(block);
        byteCount += block.size();
    }

    /** Returns the fields of a packed message other than its frames. Only the batch's first message has errors and blocks. */
    PackedFrames createHeader(boolean isFirstMessage) {
        PackedFrames.Builder header = PackedFrames.newBuilder();
        sentAtMs.ifPresent(header::setSentAtMs);
        if (isFirstMessage) {
            header.setClearsBlocks(clearsBlocks);
            errors.forEach(header::addErrors);
            blocks.forEach(header::addBlocks);
        }
        return header.build();
    }

    FreshnessMonitor getFreshness() {
        return freshness;
    }

    Collection<Frame> getFrames() {
        return frames.values();
    }

    List<Error> getErrors() {
        return errors;
    }

    int getAnswerCount() {
        return answerCount;
    }

    /** Returns an estimate of the packed size. */
    long getByteCount() {
        return byteCount;
    }

    boolean isEmpty() {
        return byteCount == 0;
    }
}
