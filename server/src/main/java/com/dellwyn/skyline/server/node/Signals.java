package com.dellwyn.skyline.server.node;

import com.google.common.reflect.Reflection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a node the signal handling that service managers expect. */
final class Signals {
    private static final Logger LOG = LoggerFactory.getLogger(Signals.class);

    private Signals() {}

    /** The JVM's default would report a clean stop as a failure, with 128 plus the signal's number, and stop at SIGHUP. */
    static void installHandlers() {
        setHandler("TERM", () -> System.exit(0));
        setHandler("INT", () -> System.exit(0));
        setHandler(
                "HUP",
                () -> LOG.info(
                        "SIGHUP is ignored. Credentials reload by themselves, and other settings need a restart"));
    }

    /** Uses reflection, because the compiler's warning about jdk.unsupported cannot be suppressed. */
    private static void setHandler(String signalName, Runnable action) {
        try {
            Class<?> signalType = Class.forName("sun.misc.Signal");
            Class<?> handlerType = Class.forName("sun.misc.SignalHandler");
            Object handler = Reflection.newProxy(handlerType, (_, method, arguments) -> {
                if (method.getDeclaringClass() == Object.class) {
                    return method.invoke(action, arguments);
                }
                action.run();
                return null;
            });
            signalType
                    .getMethod("handle", signalType, handlerType)
                    .invoke(null, signalType.getConstructor(String.class).newInstance(signalName), handler);
        } catch (ReflectiveOperationException e) {
            LOG.warn("Cannot handle SIG{}", signalName, e);
        }
    }
}
