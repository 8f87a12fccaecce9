package org.rouse.cli.site;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.terminal.Terminal;
import org.rouse.importer.SiteDraft;
import picocli.CommandLine.Option;

/** What the commands that write a new site's tables share. */
final class DraftOptions {
    @Option(
            names = "--out",
            paramLabel = "DIR",
            description = "A new folder for the tables. Without it they are printed.")
    private @Nullable Path folder;

    @Option(
            names = "--building",
            defaultValue = "main",
            description = "The building that the devices are named under (${DEFAULT-VALUE}).")
    private String building = "";

    private record Drafted(int devices, int points, List<String> notes, Map<String, String> tables) {}

    SiteDraft begin() {
        return new SiteDraft(building);
    }

    void finish(SiteDraft draft, Terminal output) throws IOException {
        if (folder != null) {
            draft.write(folder);
        }
        Drafted drafted = new Drafted(
                draft.deviceCount(),
                draft.pointCount(),
                draft.briefNotes(),
                folder == null ? draft.tables() : Map.of());
        drafted.notes().forEach(output::progress);
        output.result(
                drafted,
                () -> folder == null
                        ? drafted.tables().entrySet().stream()
                                .map(table -> "# " + table.getKey() + "\n" + table.getValue())
                                .collect(Collectors.joining("\n"))
                                .strip()
                        : "Wrote " + Terminal.count(drafted.devices(), "device") + " and "
                                + Terminal.count(drafted.points(), "point") + " to " + folder + ". " + SiteDraft.NOTES
                                + " lists all that was assumed or left out.");
    }
}
