package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import java.util.function.Consumer;

/** A stamped update that has no final result yet. */
final class PendingUpdate {
    final Update update;
    private final Runnable retryListener;
    private final Consumer<UpdateResult> resultListener;
    private final long deadlineNanos;
    private boolean possiblyApplied;

    PendingUpdate(Update update, long deadlineNanos, Runnable retryListener, Consumer<UpdateResult> resultListener) {
        this.retryListener = retryListener;
        this.resultListener = resultListener;
        this.update = update;
        this.deadlineNanos = deadlineNanos;
    }

    boolean shouldRetry(UpdateResult result, long nowNanos) {
        return result.hasError() && RetryPolicy.isRetryable(result.getError().getCode()) && nowNanos < deadlineNanos;
    }

    /** Notes the result of an attempt that will be repeated. */
    void recordAttempt(UpdateResult result) {
        possiblyApplied |= !result.hasError() || isOutcomeUnknown(result.getError());
        if (possiblyApplied) {
            retryListener.run();
        }
    }

    /** Reports the result. A code that means "not applied" is reported only if that holds for every attempt. */
    void complete(UpdateResult result) {
        if (result.hasError() && possiblyApplied && !isOutcomeUnknown(result.getError())) {
            Error error = result.getError();
            if (!error.getCode().equals("INVALID_ARGUMENT") && !error.getCode().equals("NOT_FOUND")) {
                String message = "an earlier attempt may have been applied; the last failed with " + error.getCode()
                        + ": " + error.getMessage();
                resultListener.accept(result.toBuilder()
                        .setError(Error.newBuilder().setCode("UNAVAILABLE").setMessage(message))
                        .build());
                return;
            }
        }
        resultListener.accept(result);
    }

    private static boolean isOutcomeUnknown(Error error) {
        return RetryPolicy.isRetryable(error.getCode()) && !error.getCode().equals("RESOURCE_EXHAUSTED");
    }
}
