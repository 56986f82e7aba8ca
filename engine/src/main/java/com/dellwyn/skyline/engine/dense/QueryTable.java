package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.dense.DenseQuery.Request;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The requests of a zone's queries by <em>handle</em>. A move retires its handle and takes another. Pairs may still name
 * a retired handle, so it is reused only after {@link #releaseRetiredHandles}.
 */
final class QueryTable {
    private @Nullable Request[] requests = {};

    /** By handle, the coordinates of the pickup. A scan of a truck's pairs reads only these. */
    private int[] pickups = {};

    private final IntArrayList freeHandles = new IntArrayList();
    private final IntArrayList retiredHandles = new IntArrayList();
    private int handleLimit;

    int getQueryCount() {
        return handleLimit - freeHandles.size() - retiredHandles.size();
    }

    int getRetiredCount() {
        return retiredHandles.size();
    }

    int getHandleLimit() {
        return handleLimit;
    }

    boolean contains(int handle) {
        return requests[handle] != null;
    }

    Request getRequest(int handle) {
        return Objects.requireNonNull(requests[handle]);
    }

    int getCoordinate(int handle, int axis) {
        return pickups[3 * handle + axis];
    }

    /** Returns the new handle. */
    int addRequest(Request request) {
        int handle = freeHandles.isEmpty() ? handleLimit++ : freeHandles.popInt();
        if (handle == requests.length) {
            requests = Arrays.copyOf(requests, 2 * handle + 16);
            pickups = Arrays.copyOf(pickups, 3 * requests.length);
        }
        pickups[3 * handle] = request.pickup().x();
        pickups[3 * handle + 1] = request.pickup().y();
        pickups[3 * handle + 2] = request.pickup().z();
        requests[handle] = request;
        return handle;
    }

    void retireHandle(int handle) {
        requests[handle] = null;
        retiredHandles.add(handle);
    }

    /** The caller has removed all pairs for retired handles. */
    void releaseRetiredHandles() {
        freeHandles.addAll(retiredHandles);
        retiredHandles.clear();
    }
}
