package org.rouse.cli.recovery;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Save the site and every bag to a file, while the cluster runs.")
@SuppressWarnings("NullAway.Init")
public final class BackupCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "It is replaced only by a whole backup.")
    private Path file;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        Path folder = file.toAbsolutePath().getParent();
        if (folder == null || !Files.isDirectory(folder) || (Files.exists(file) && !Files.isRegularFile(file))) {
            throw Exit.badInput(file + " is not a file in a folder that exists");
        }
        long bytes;
        try (PartFile part = PartFile.in(folder)) {
            bytes = cluster.client()
                    .maintenance()
                    .backUp(
                            part.channel(),
                            () -> output.progress(
                                    "warning: this backup may lack some of the audit, which a leader has yet to copy from the other members. Keep the last one too, and take another later."));
            part.keepAs(file);
        }
        output.result(
                Map.of("file", file.toString(), "bytes", bytes),
                () -> "Saved " + Terminal.count(bytes, "byte") + " to " + file
                        + ". The history is not in it; export that with 'rouse history --since WHEN --csv'.");
        return Exit.FINE;
    }
}
