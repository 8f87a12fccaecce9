package org.rouse.launch.run;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rouse.record.RecordFolder;
import org.rouse.verification.report.Report;

/** The folder of a run's record. Only files with the names that a run gives them are ever deleted from it. */
record OutFolder(Path path) {
    private static final String WORKERS = "{runner,coordinator-*,gateways-*,devices-*}";

    Path logs() {
        return path.resolve("logs");
    }

    /** An earlier run's parts would be merged into this one's record, and its report could pass for this one's. */
    void clearEarlierRun() throws IOException {
        Files.createDirectories(path);
        delete(path, "{run.json," + Report.FILE + "}");
        delete(logs(), WORKERS + ".log");
        deleteParts();
    }

    void deleteParts() throws IOException {
        delete(path.resolve(RecordFolder.PARTS), WORKERS + ".*.jsonl");
    }

    private static void delete(Path folder, String glob) throws IOException {
        if (Files.isDirectory(folder)) {
            try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, glob)) {
                for (Path file : files) {
                    Files.delete(file);
                }
            }
        }
    }
}
