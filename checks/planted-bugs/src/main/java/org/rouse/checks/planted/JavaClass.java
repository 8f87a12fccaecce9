package org.rouse.checks.planted;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A class, named from below {@code org.rouse}. The first part of that name is its module. */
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
                .map(group -> Path.of(group, module))
                .filter(Files::isDirectory)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("there is no module named " + module));
    }
}
