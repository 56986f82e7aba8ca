package com.dellwyn.skyline.bench.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code bench/engine/run --scalar} links the compiled engine against the one-lane vectors in bench/engine/scalar. */
final class ScalarVectorsTest {
    private static final Path ROOT = Path.of(System.getProperty("skyline.root"));

    @Test
    void scalarVectorsHaveEveryMemberThatTheEngineUses(@TempDir Path outputDirectory) throws IOException {
        List<String> arguments = new ArrayList<>(
                List.of("-proc:none", "--limit-modules", "java.base", "-d", outputDirectory.toString()));
        listFiles(ROOT.resolve("bench/engine/scalar"), ".java").forEach(file -> arguments.add(file.toString()));
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new)))
                .isZero();

        Set<String> missingMembers = findVectorReferences(ROOT.resolve("engine/target/classes"));
        assertThat(missingMembers).isNotEmpty();
        missingMembers.removeAll(findDeclaredMembers(outputDirectory));

        assertThat(missingMembers).isEmpty();
    }

    private static Set<String> findVectorReferences(Path classDirectory) throws IOException {
        Set<String> members = new TreeSet<>();
        for (Path file : listFiles(classDirectory, ".class")) {
            for (PoolEntry entry : ClassFile.of().parse(file).constantPool()) {
                if (entry instanceof MemberRefEntry member
                        && member.owner().asInternalName().startsWith("jdk/incubator/vector/")) {
                    members.add(member.owner().asInternalName() + "." + member.name() + member.type());
                }
            }
        }
        return members;
    }

    private static Set<String> findDeclaredMembers(Path classDirectory) throws IOException {
        Set<String> members = new TreeSet<>();
        for (Path file : listFiles(classDirectory, ".class")) {
            ClassModel model = ClassFile.of().parse(file);
            String prefix = model.thisClass().asInternalName() + ".";
            model.methods().forEach(method -> members.add(prefix + method.methodName() + method.methodType()));
            model.fields().forEach(field -> members.add(prefix + field.fieldName() + field.fieldType()));
        }
        return members;
    }

    private static List<Path> listFiles(Path directory, String suffix) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(file -> file.toString().endsWith(suffix)).toList();
        }
    }
}
