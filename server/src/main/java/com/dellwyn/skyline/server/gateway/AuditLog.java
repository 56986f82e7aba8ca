package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.server.security.Caller;
import com.google.common.base.Ascii;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.linecorp.armeria.common.logging.RequestLog;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Status;
import io.netty.util.AttributeKey;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs holds, admin calls and refused requests with their subject. No entry has a header or a query string. Thread-safe. */
final class AuditLog {
    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
    private static final AttributeKey<String> TARGET = AttributeKey.valueOf(AuditLog.class, "target");
    private static final int MAX_TEXT_LENGTH = 300;

    /** Anyone can cause refusals, which must neither fill the disk nor displace the other entries. This limit is per subject. */
    static final int MAX_REFUSALS_PER_SECOND = 20;

    private static final int MAX_TOTAL_REFUSALS_PER_SECOND = 200;

    private final RefusalLimit anonymousRefusals;
    private final RefusalLimit subjectRefusals;

    AuditLog(LongSupplier nanoClock) {
        anonymousRefusals = new RefusalLimit(nanoClock);
        subjectRefusals = new RefusalLimit(nanoClock);
    }

    /** Adds what only the request's body names, such as a truck, to the call's entry. */
    static void setTarget(ServiceRequestContext context, String target) {
        context.setAttr(TARGET, target);
    }

    /** Logs the call with its outcome when it has ended. */
    void logCall(ServiceRequestContext context, Caller caller) {
        var _ = context.log()
                .whenComplete()
                .thenAccept(log -> LOG.info(
                        "call subject={} address={} route={} target={} outcome={}",
                        quoteText(caller.subject()),
                        formatAddress(context),
                        formatRoute(context),
                        quoteText(Objects.requireNonNullElse(context.attr(TARGET), "")),
                        describeOutcome(log)));
    }

    /** {@code caller} is null unless the request has had a valid token. */
    void logRefusal(ServiceRequestContext context, @Nullable Caller caller, Status status) {
        String subject = caller == null ? "" : caller.subject();
        long omittedCount = (caller == null ? anonymousRefusals : subjectRefusals).tryAcquire(subject);
        if (omittedCount >= 0) {
            LOG.info(
                    "refusal subject={} address={} route={} outcome={} reason={} omitted_before={}",
                    quoteText(subject),
                    formatAddress(context),
                    formatRoute(context),
                    status.getCode(),
                    quoteText(String.valueOf(status.getDescription())),
                    omittedCount);
        }
    }

    private static String describeOutcome(RequestLog log) {
        String grpcStatus =
                log.responseTrailers().get("grpc-status", log.responseHeaders().get("grpc-status", ""));
        if (!grpcStatus.isEmpty()) {
            return Status.fromCodeValue(Integer.parseInt(grpcStatus)).getCode().name();
        }
        // A call that ends without a response may still have had its effect.
        int httpStatus = log.responseStatus().code();
        if (httpStatus == 0 || (httpStatus == 200 && log.responseCause() != null)) {
            return "UNKNOWN";
        }
        return httpStatus == 200 ? "OK" : "HTTP_" + httpStatus;
    }

    private static String formatAddress(ServiceRequestContext context) {
        return context.remoteAddress().getAddress().getHostAddress();
    }

    private static String formatRoute(ServiceRequestContext context) {
        return quoteText(context.method() + " " + context.path());
    }

    /** The log's pattern replaces control characters. */
    private static String quoteText(String text) {
        String escaped = Ascii.truncate(text, MAX_TEXT_LENGTH, "...")
                .replace("\\", "\\\\")
                .replace("\"", "\\\"");
        return '"' + escaped + '"';
    }

    private static final class RefusalLimit {
        private final LongSupplier nanoClock;
        private final Multiset<String> loggedSubjects = HashMultiset.create();
        private long second;
        private long omittedCount;

        RefusalLimit(LongSupplier nanoClock) {
            this.nanoClock = nanoClock;
        }

        /** Returns the number of entries omitted since the last one, or -1 if this one is omitted too. */
        synchronized long tryAcquire(String subject) {
            long currentSecond = TimeUnit.NANOSECONDS.toSeconds(nanoClock.getAsLong());
            if (currentSecond != second) {
                second = currentSecond;
                loggedSubjects.clear();
            }
            if (loggedSubjects.count(subject) == MAX_REFUSALS_PER_SECOND
                    || loggedSubjects.size() == MAX_TOTAL_REFUSALS_PER_SECOND) {
                omittedCount++;
                return -1;
            }
            loggedSubjects.add(subject);
            long count = omittedCount;
            omittedCount = 0;
            return count;
        }
    }
}
