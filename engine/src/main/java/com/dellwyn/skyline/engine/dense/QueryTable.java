package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.dense.DenseQuery.Request;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The requests of a zone's queries by <em>handle</em>. A move retires its handle and takes another. Proofs may still name
 * a retired handle, so it is reused only after {@link #releaseRetiredHandles}.
 */
final class QueryTable {
    /** The three coordinates of each handle's pickup. Those of a retired handle are NaN. */
    double[] coordinates = {};

    /** See {@link Cell#computePath}. */
    long[] paths = {};

    private @Nullable Request[] requests = {};
    private final IntArrayList freeHandles = new IntArrayList();
    private final IntArrayList retiredHandles = new IntArrayList();
    private int handleLimit;
    private long version;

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

    /** Returns a number that rises with each change. */
    long getVersion() {
        return version;
    }

    /** Returns the new handle. */
    int addRequest(Request request) {
        int handle = freeHandles.isEmpty() ? handleLimit++ : freeHandles.popInt();
        if (handle == requests.length) {
            requests = Arrays.copyOf(requests, 2 * handle + 16);
            coordinates = Arrays.copyOf(coordinates, 3 * requests.length);
            paths = Arrays.copyOf(paths, requests.length);
        }
        requests[handle] = request;
        paths[handle] = Cell.computePath(request.pickup());
        coordinates[3 * handle] = request.pickup().x();
        coordinates[3 * handle + 1] = request.pickup().y();
        coordinates[3 * handle + 2] = request.pickup().z();
        version++;
        return handle;
    }

    void retireHandle(int handle) {
        requests[handle] = null;
        Arrays.fill(coordinates, 3 * handle, 3 * handle + 3, Double.NaN);
        retiredHandles.add(handle);
        version++;
    }

    /** The caller has removed all proofs for retired handles. */
    void releaseRetiredHandles() {
        freeHandles.addAll(retiredHandles);
        retiredHandles.clear();
    }
}
