package org.rouse.cli.site;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.RouseClient;
import org.rouse.rules.Names;
import org.rouse.rules.Spelling;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.site.StagedRules;
import picocli.CommandLine.Option;

/** The option of {@code plan} and {@code apply} that tries an edit in one building first. */
final class OneBuildingOption {
    @Option(
            names = "--building",
            paramLabel = "NAME",
            description = "Change only this building. The others keep their rules until a later apply.")
    private @Nullable String building;

    /** The files to put in force, and the version that they must follow, or zero for any. */
    record Edit(SiteFiles files, long base) {}

    Edit edit(SiteFiles files, long base, RouseClient client) throws IOException {
        if (building == null) {
            return new Edit(files, base);
        }
        String only = Spelling.composed(building);
        long version = base != 0 ? base : client.status().siteVersion();
        if (version == 0) {
            throw Exit.badInput("the cluster has no site yet; apply the first without --building");
        }
        SiteInForce inForce = SiteInForce.fetch(version, client);
        Site before = inForce.site();
        Site edited = SiteLoader.load(files);
        if (!edited.buildings().contains(only) && !before.buildings().contains(only)) {
            throw Exit.badInput(
                    "there is no building " + Names.quoted(only) + Names.suggestion(only, before.buildings()));
        }
        SiteFiles staged = StagedRules.of(inForce.files(), version, files, only);
        Site after = SiteLoader.load(staged);
        List<String> others = Stream.concat(
                        inForce.preview(after, client).changes().stream()
                                .map(change -> change.after().getBuilding()),
                        after.buildings().stream()
                                .filter(name -> !before.residence(name).equals(after.residence(name))))
                .filter(name -> !name.equals(only))
                .distinct()
                .toList();
        if (!others.isEmpty()) {
            throw Exit.badInput(
                    "this would also change " + Terminal.count(others.size(), "other building") + ", such as "
                            + others.get(0)
                            + ", through the tables, a rule that spans buildings, or a text that this release reads differently; apply that part by itself, without --building");
        }
        String objection = BuildingBounds.objection(before, after, edited, only);
        if (objection != null) {
            throw Exit.badInput(objection + "; apply that part by itself, without --building");
        }
        return new Edit(staged, version);
    }

    /** As it is typed, with a space before it; or nothing. */
    String typed() {
        return building == null ? "" : " --building " + building;
    }
}
