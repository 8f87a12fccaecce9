package org.rouse.checks.planted;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A class, named from below {@code org.rouse}. The first part of that name is its module, less any hyphens. */
record JavaClass(String name) {
    private static final List<String> GROUPS =
            List.of("tuple-space", "plumbing", "radio", "equipment", "servers", "testbench", "tools");

    String fullName() {
        return "org.rouse." + name;
    }

    Path source() {
        return module().resolve("src/main/java/" + fullName().replace('.', '/') + ".java");
    }

    /** What its module's tests run on. */
    String classpath() throws IOException {
        Path target = module().resolve("target");
        return String.join(
                File.pathSeparator,
                target.resolve("test-classes").toString(),
                target.resolve("classes").toString(),
                Files.readString(target.resolve("test-classpath")).strip());
    }

    Path module() {
        String module = name.replaceFirst("\\..*", "");
        return GROUPS.stream()
                .flatMap(group -> Stream.of(requireNonNull(new File(group).listFiles(File::isDirectory))))
                .filter(folder -> folder.getName().replace("-", "").equals(module))
                .map(File::toPath)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("there is no module named " + module));
    }
}
