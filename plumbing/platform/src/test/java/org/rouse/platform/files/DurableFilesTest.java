package org.rouse.platform.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
    private final Path folder;

    DurableFilesTest(@TempDir Path folder) {
        this.folder = folder;
    }

    private interface Work {
        void run() throws IOException;
    }

    @Test
    void theDraftIsSyncedAndThenItsFolder() throws IOException {
        Path file = Files.writeString(folder.resolve("epochs"), "old and longer");

        assertThat(syncsOf(() -> DurableFiles.replace(file, "new".getBytes(UTF_8))))
                .containsExactly(folder.resolve("epochs.new"), folder);
        assertThat(file).hasContent("new");
        assertThat(folder.resolve("epochs.new")).doesNotExist();
    }

    @Test
    void everyNewFolderIsSyncedInItsParent() throws IOException {
        assertThat(syncsOf(() -> DurableFiles.createFolders(folder.resolve("gateways/b1/gw"))))
                .containsExactly(folder, folder.resolve("gateways"), folder.resolve("gateways/b1"));
    }

    @Test
    void aFolderThatACrashedProcessMadeIsSyncedToo() throws IOException {
        Path made = Files.createDirectory(folder.resolve("gw"));

        assertThat(syncsOf(() -> DurableFiles.createFolders(made))).containsExactly(folder);
    }

    @Test
    void aDraftThatACrashLeftGivesNeitherItsBytesNorItsPermissions() throws IOException {
        Files.writeString(folder.resolve("key.new"), "half of an older one");
        var own = PosixFilePermissions.fromString("rw-------");
        DurableFiles.replace(folder.resolve("key"), "key".getBytes(UTF_8), PosixFilePermissions.asFileAttribute(own));

        assertThat(folder.resolve("key")).hasContent("key");
        assertThat(Files.getPosixFilePermissions(folder.resolve("key"))).isEqualTo(own);
    }

    @Test
    void aFailureLeavesTheOldFile() throws IOException {
        Path file = Files.writeString(folder.resolve("epochs"), "old");
        Files.createDirectories(folder.resolve("epochs.new/in-the-way"));

        assertThatThrownBy(() -> DurableFiles.replace(file, new byte[1])).isInstanceOf(IOException.class);
        assertThatThrownBy(() -> DurableFiles.createFolders(file.resolve("gw"))).isInstanceOf(IOException.class);
        assertThat(file).hasContent("old");
    }

    /** As the JVM's flight recorder saw them, in their order. */
    private List<Path> syncsOf(Work work) throws IOException {
        Path record = folder.resolve("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            work.run();
            recording.stop();
            recording.dump(record);
        }
        return RecordingFile.readAllEvents(record).stream()
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> Path.of(event.getString("path")))
                .filter(path -> path.startsWith(folder))
                .toList();
    }
}
