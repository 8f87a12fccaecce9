package org.rouse.cli.site;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.importer.BrickImport;
import org.rouse.importer.EdeImport;
import org.rouse.importer.SiteDraft;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description = "Write a site's tables from a BACnet EDE list, or from a Brick model in Turtle.")
@SuppressWarnings("NullAway.Init")
public final class ImportCommand implements Callable<Integer> {
    private enum Kind {
        EDE,
        BRICK
    }

    @Parameters(index = "0", paramLabel = "FORMAT", description = "ede or brick.")
    private Kind kind;

    @Parameters(index = "1", paramLabel = "FILE", description = "The list or the model.")
    private Path file;

    @Mixin
    private DraftOptions options;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        if (!Files.isRegularFile(file)) {
            throw Exit.badInput("there is no file " + file);
        }
        SiteDraft draft = options.begin();
        switch (kind) {
            case EDE -> EdeImport.read(file, draft);
            case BRICK -> BrickImport.read(file, draft);
        }
        if (draft.pointCount() == 0) {
            draft.briefNotes().forEach(output::progress);
            throw Exit.badInput(file + " has nothing that can be a point");
        }
        options.finish(draft, output);
        return Exit.FINE;
    }
}
