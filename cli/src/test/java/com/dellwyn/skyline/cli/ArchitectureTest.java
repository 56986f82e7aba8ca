package com.dellwyn.skyline.cli;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.security.SecureRandom;
import java.util.Timer;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

final class ArchitectureTest {
    private static final String ROOT = "com.dellwyn.skyline.";
    private static final String ENGINE = ROOT + "engine..";
    private static final Pattern UNSIMULATED_METHODS = Pattern.compile(String.join(
            "|",
            "java.lang.System.(nanoTime|currentTimeMillis).*",
            "java.time.*[.](now|system).*",
            "java.lang.Thread.(<init>|sleep|startVirtualThread).*",
            "java.lang.Math.random.*",
            "java.util.UUID.randomUUID.*",
            "java.util.(Splittable)?Random.<init>[(][)]",
            "java.util.concurrent.Executors.new(?!.*ThreadFactory).*",
            "java.util.concurrent.CompletableFuture.(orTimeout|completeOnTimeout|delayedExecutor).*",
            "java.util.concurrent.CompletableFuture.[a-zA-Z]+Async(?!.*Executor).*",
            ".*[.](withDeadlineAfter|parallelStream|parkNanos)[(].*"));
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("com.dellwyn.skyline");

    @Test
    void moduleDependenciesPointOneWay() {
        var architecture = layeredArchitecture().consideringOnlyDependenciesInLayers();
        for (String module : new String[] {"api", "engine", "client", "server", "bench", "cli"}) {
            architecture = architecture.layer(module).definedBy(ROOT + module + "..");
        }
        architecture
                .whereLayer("api")
                .mayNotAccessAnyLayer()
                .whereLayer("engine")
                .mayNotAccessAnyLayer()
                .whereLayer("client")
                .mayOnlyAccessLayers("api")
                .whereLayer("server")
                .mayOnlyAccessLayers("api", "engine")
                .whereLayer("bench")
                .mayOnlyAccessLayers("api", "engine", "client", "server")
                .whereLayer("cli")
                .mayOnlyAccessLayers("api", "client", "server", "bench")
                .check(CLASSES);
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching(ROOT + "(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void onlyOnePackageUsesMicroRaft() {
        noClasses()
                .that()
                .resideOutsideOfPackage(ROOT + "server.replication.raft")
                .should()
                .dependOnClassesThat(resideInAnyPackage("io.microraft.."))
                .check(CLASSES);
    }

    @Test
    void serverTakesClocksRandomnessAndThreadsFromTheRuntime() {
        // The simulation replaces the launcher, the credentials and the sockets.
        noClasses()
                .that()
                .resideInAPackage(ROOT + "server..")
                .and()
                .resideOutsideOfPackages(
                        ROOT + "server.runtime..",
                        ROOT + "server.node..",
                        ROOT + "server.jvm..",
                        ROOT + "server.launch..",
                        ROOT + "server.security..")
                .and()
                .haveNameNotMatching(".*[.]transport[.](PeerNetwork|PeerConnection|EventLoops)([$].*)?")
                .should()
                .accessTargetWhere(DescribedPredicate.describe(
                        "is a system clock, timer, generator or thread",
                        access -> UNSIMULATED_METHODS
                                .matcher(access.getTarget().getFullName())
                                .matches()))
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.Builder.class, ThreadLocalRandom.class, SecureRandom.class, Timer.class)
                .check(CLASSES);
    }

    @Test
    void engineUsesNoInputOutputThreadsOrClocks() {
        noClasses()
                .that()
                .resideInAPackage(ENGINE)
                .should()
                .dependOnClassesThat(resideInAnyPackage(
                        "java.io..",
                        "java.nio.file..",
                        "java.nio.channels..",
                        "java.net..",
                        "java.time..",
                        "java.util.concurrent..",
                        "java.util.logging..",
                        "org.slf4j.."))
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class, ThreadLocal.class, Timer.class)
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Math.class, "random")
                .check(CLASSES);
    }

    @Test
    void serverSchedulesTasksOnlyThroughTaskGuard() {
        noClasses()
                .that()
                .resideInAPackage(ROOT + "server..")
                .and()
                .resideOutsideOfPackage(ROOT + "server.runtime..")
                .should()
                .callMethodWhere(target(owner(assignableTo(ScheduledExecutorService.class)))
                        .and(target(nameMatching("schedule(AtFixedRate|WithFixedDelay)?"))))
                .because("an executor hides a failure of a scheduled task, and cancels a periodic one")
                .check(CLASSES);
    }

    @Test
    void nothingUsesFusedMultiplyAdd() {
        noClasses()
                .should()
                .callMethodWhere(target(nameMatching("fma")))
                .because("without the instruction, the JVM computes it with BigDecimal")
                .check(CLASSES);
    }

    @Test
    void oracleSharesOnlyTheApiWithTheProduct() {
        classes()
                .that()
                .resideInAPackage(ROOT + "bench.oracle..")
                .should()
                .onlyDependOnClassesThat(resideInAnyPackage(ROOT + "bench.oracle..", ROOT + "api..")
                        .or(resideOutsideOfPackage(ROOT + ".")))
                .check(CLASSES);
    }
}
