package com.dellwyn.skyline.cli.e2e;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** Gives all tests of a run the same {@link Distribution} and the same {@link TestCluster}, with an empty fleet. */
final class SharedResources implements ParameterResolver {
    /** The order of a test class that starts its own nodes, so that two clusters never compete for the cores. */
    static final int BEFORE_SHARED_CLUSTER = 1;

    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
        Class<?> type = parameter.getParameter().getType();
        return type == Distribution.class || type == TestCluster.class;
    }

    @Override
    public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
        // JUnit closes the values of the root store at the end of the run, the newest first.
        ExtensionContext.Store store = context.getRoot().getStore(ExtensionContext.Namespace.GLOBAL);
        try {
            if (store.get(Distribution.class) == null) {
                store.put(Distribution.class, new Distribution());
            }
            Distribution distribution = store.get(Distribution.class, Distribution.class);
            if (parameter.getParameter().getType() == Distribution.class) {
                return distribution;
            }
            if (store.get(TestCluster.class) == null) {
                store.put(TestCluster.class, new TestCluster(distribution));
            }
            TestCluster cluster = store.get(TestCluster.class, TestCluster.class);
            cluster.removeAllTrucks();
            return cluster;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
