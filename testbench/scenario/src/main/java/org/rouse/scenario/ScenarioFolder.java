package org.rouse.scenario;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rouse.site.Mistake;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.site.SiteMistakes;

/** A scenario as files. */
public final class ScenarioFolder {
    public static final String SITE = "site";

    private ScenarioFolder() {}

    /** Throws {@link SiteMistakes} with every mistake that it finds. */
    public static Scenario load(Path folder) {
        return load(folder, SiteLoader::load);
    }

    /** The scenario of a record, whose site passed the checks of the release that played it. */
    public static Scenario loadPlayed(Path record) {
        return load(inRecord(record), SiteLoader::loadStored);
    }

    private static Scenario load(Path folder, Function<SiteFiles, Site> loader) {
        if (!Files.isDirectory(folder)) {
            String cause = "there is no such folder; name the folder that holds " + SettingsFile.NAME;
            throw new SiteMistakes(List.of(new Mistake(folder.toString(), 0, cause)));
        }
        List<Mistake> mistakes = new ArrayList<>();
        SiteFiles files = SiteFiles.of(Map.of());
        Site site = null;
        try {
            files = SiteFiles.read(folder.resolve(SITE));
            site = loader.apply(files);
        } catch (SiteMistakes found) {
            found.mistakes().forEach(mistake -> mistakes.add(inSite(mistake, folder)));
        }
        Settings settings = settings(folder, site, mistakes);
        List<Request> requests = requests(folder, mistakes);
        if (site == null) {
            throw new SiteMistakes(mistakes);
        }
        ScenarioTables tables = new ScenarioTables(site, mistakes::add);
        Map<String, Link> links = tables.readLinks(folder);
        List<Stimulus> stimuli = tables.readStimuli(folder);
        if (settings == null || !mistakes.isEmpty()) {
            throw new SiteMistakes(mistakes);
        }
        return new Scenario(files, site, settings, links, stimuli, requests);
    }

    /** Writes a scenario so that {@link #load} gives it back. Its stimuli's rows must count from 1 without gaps. */
    public static void write(Scenario scenario, Path folder) {
        try {
            writeSite(scenario.siteFiles(), folder);
            ScenarioTables.write(scenario, folder);
            Files.writeString(folder.resolve(SettingsFile.NAME), SettingsFile.print(scenario.settings()));
            Files.deleteIfExists(folder.resolve(RequestsFile.NAME));
            if (!scenario.requests().isEmpty()) {
                List<String> lines =
                        scenario.requests().stream().map(RequestsFile::print).toList();
                Files.write(folder.resolve(RequestsFile.NAME), lines);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write the scenario to " + folder, e);
        }
    }

    /** Copies a scenario's files, and no others, into the {@code scenario} subfolder of a record. */
    public static void copy(Path folder, Path recordFolder) {
        Path target = inRecord(recordFolder);
        try {
            writeSite(SiteFiles.read(folder.resolve(SITE)), target);
            for (String name :
                    List.of(SettingsFile.NAME, RequestsFile.NAME, ScenarioTables.LINKS, ScenarioTables.STIMULI)) {
                if (Files.exists(folder.resolve(name))) {
                    Files.copy(folder.resolve(name), target.resolve(name), StandardCopyOption.REPLACE_EXISTING);
                } else {
                    Files.deleteIfExists(target.resolve(name));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot copy the scenario to " + target, e);
        }
    }

    /** Where a record keeps its copy of the scenario. */
    public static Path inRecord(Path recordFolder) {
        return recordFolder.resolve("scenario");
    }

    private static void writeSite(SiteFiles files, Path folder) throws IOException {
        Path site = folder.resolve(SITE);
        Files.createDirectories(site.resolve("rules"));
        for (Map.Entry<String, String> file : files.files().entrySet()) {
            Files.writeString(site.resolve(file.getKey()), file.getValue());
        }
        List<String> leftOver = new ArrayList<>(SiteFiles.read(site).files().keySet());
        leftOver.removeAll(files.files().keySet());
        if (!leftOver.isEmpty()) {
            String cause = "it is left from another scenario and would become part of this one; use an empty folder";
            throw new SiteMistakes(
                    List.of(new Mistake(site.resolve(leftOver.get(0)).toString(), 0, cause)));
        }
    }

    private static @Nullable Settings settings(Path folder, @Nullable Site site, List<Mistake> mistakes) {
        try {
            return SettingsFile.parse(Files.readString(folder.resolve(SettingsFile.NAME)), site, mistakes::add);
        } catch (NoSuchFileException e) {
            mistakes.add(new Mistake(SettingsFile.NAME, 0, "this file is missing; it needs at least a duration"));
        } catch (IOException e) {
            mistakes.add(SiteFiles.unreadable(SettingsFile.NAME, e));
        }
        return null;
    }

    private static List<Request> requests(Path folder, List<Mistake> mistakes) {
        Path file = folder.resolve(RequestsFile.NAME);
        try {
            return Files.exists(file) ? RequestsFile.parse(Files.readString(file), mistakes::add) : List.of();
        } catch (IOException e) {
            mistakes.add(SiteFiles.unreadable(RequestsFile.NAME, e));
            return List.of();
        }
    }

    private static Mistake inSite(Mistake mistake, Path folder) {
        boolean isFolder = mistake.file().equals(folder.resolve(SITE).toString());
        return new Mistake(isFolder ? SITE : SITE + "/" + mistake.file(), mistake.line(), mistake.cause());
    }
}
