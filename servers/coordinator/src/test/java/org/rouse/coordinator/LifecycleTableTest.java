package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.rouse.coordinator.proto.CatalogSnapshot;
import org.rouse.coordinator.proto.Directory;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.shard.proto.DeviceImage;
import org.rouse.shard.proto.SnapshotHeader;
import org.rouse.shard.proto.StateImage;

/** Whoever stores a new field has to say in {@code lifecycle.txt} what each path of a cluster's life does to it. */
class LifecycleTableTest {
    private static final Path TABLE =
            Path.of("src/test/resources/lifecycle.txt").toAbsolutePath();
    private static final List<String> PATHS =
            List.of("failover", "snapshot", "pause", "backup", "restore", "rename", "move", "removal", "upgrade");
    private static final List<String> STORED = Stream.of(
                    SnapshotHeader.getDescriptor(),
                    StateImage.getDescriptor(),
                    DeviceImage.getDescriptor(),
                    BuildingPlan.getDescriptor(),
                    CatalogSnapshot.getDescriptor(),
                    Directory.getDescriptor())
            .flatMap(message -> message.getFields().stream().map(field -> message.getName() + "." + field.getName()))
            .toList();

    private final String table =
            Files.readString(TABLE).replaceAll("(?m)^#.*\n", "").strip();

    LifecycleTableTest() throws IOException {}

    @Test
    void everyStoredFieldHasARow() {
        List<String> listed = listedFields();

        assertThat(STORED.stream().filter(field -> !listed.contains(field)))
                .as("fields to add to %s", TABLE)
                .isEmpty();
    }

    @Test
    void noRowNamesAFieldThatIsNotStored() {
        assertThat(listedFields().stream().filter(field -> !STORED.contains(field)))
                .isEmpty();
    }

    @Test
    void everyRowSaysWhatEachPathDoes() {
        for (String row : table.split("\n\\s*\n", -1)) {
            for (String path : PATHS) {
                assertThat(cells(row, path))
                        .as("the %s of %s", path, cells(row, "state"))
                        .singleElement()
                        .asString()
                        .matches("[^|]+\\.( \\| \\w+#\\w+)?");
            }
        }
    }

    @Test
    void everyTestThatACellNamesExists() throws IOException {
        Map<String, Path> sources = testSources();
        List<MatchResult> named =
                Pattern.compile("\\| (\\w+)#(\\w+)").matcher(table).results().toList();

        assertThat(named).isNotEmpty();
        for (MatchResult test : named) {
            Path source = sources.get(test.group(1) + ".java");
            assertThat(source != null && Files.readString(source).contains("void " + test.group(2) + "("))
                    .as("%s names the test %s#%s", TABLE, test.group(1), test.group(2))
                    .isTrue();
        }
    }

    private List<String> listedFields() {
        return cells(table, "fields").stream()
                .flatMap(line -> Stream.of(line.split(" +", -1)))
                .toList();
    }

    private static List<String> cells(String rows, String column) {
        return rows.lines()
                .filter(line -> line.startsWith(column + " "))
                .map(line -> line.substring(column.length()).strip())
                .toList();
    }

    private static Map<String, Path> testSources() throws IOException {
        Map<String, Path> byName = new HashMap<>();
        try (Stream<Path> roots = Files.find(Path.of("../.."), 4, (path, kind) -> path.endsWith("src/test"))) {
            for (Path root : roots.toList()) {
                try (Stream<Path> files = Files.walk(root)) {
                    files.forEach(file -> byName.put(file.getFileName().toString(), file));
                }
            }
        }
        return byName;
    }
}
