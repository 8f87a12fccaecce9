package org.rouse.archive;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClassNamesTest {
    @Test
    void noTwoSourceFilesHaveOneName() throws IOException {
        Map<String, List<Path>> byName = sources().stream()
                .collect(groupingBy(source -> source.getFileName().toString()));
        byName.remove("package-info.java");

        assertThat(byName).containsKeys("ShardLeader.java", "ClassNamesTest.java");
        assertThat(byName.values().stream().filter(files -> files.size() > 1)).isEmpty();
    }

    /** Only what is under a module's {@code src}, which leaves generated classes out. */
    private static List<Path> sources() throws IOException {
        List<Path> sources = new ArrayList<>();
        try (Stream<Path> roots = Files.find(ArchitectureTest.ROOT, 3, (path, kind) -> path.endsWith("src"))) {
            for (Path root : roots.toList()) {
                try (Stream<Path> files = Files.walk(root)) {
                    files.filter(file -> file.toString().endsWith(".java")).forEach(sources::add);
                }
            }
        }
        return sources;
    }
}
