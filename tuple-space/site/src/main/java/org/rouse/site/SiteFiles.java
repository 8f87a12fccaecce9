package org.rouse.site;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The text of a site folder's files by their names in it, such as {@code rules/labs.rules}, to be sent and stored. */
public record SiteFiles(SortedMap<String, String> files) {
    public static final String GATEWAYS = "gateways.csv";
    public static final String DEVICES = "devices.csv";
    public static final String POINTS = "points.csv";
    public static final String SETTINGS = "site.yaml";
    public static final long MOST_BYTES = 256L << 20;

    public SiteFiles {
        files = Collections.unmodifiableSortedMap(new TreeMap<>(files));
    }

    public static SiteFiles of(Map<String, String> files) {
        return new SiteFiles(new TreeMap<>(files));
    }

    /** Reads the files that make a site, and no others. Throws {@link SiteMistakes} if any cannot be read. */
    public static SiteFiles read(Path folder) {
        if (!Files.isDirectory(folder)) {
            throw mistake(folder.toString(), "there is no such folder; name the folder that holds " + DEVICES);
        }
        SortedMap<String, String> files = new TreeMap<>();
        List<Mistake> mistakes = new ArrayList<>();
        long bytes = 0;
        for (String name : namesIn(folder)) {
            try {
                bytes += Files.size(folder.resolve(name));
                if (bytes > MOST_BYTES) {
                    throw mistake(name, "a site's files may take at most " + (MOST_BYTES >> 20) + " MiB together");
                }
                files.put(name, Files.readString(folder.resolve(name)));
            } catch (IOException e) {
                mistakes.add(unreadable(name, e));
            }
        }
        if (!mistakes.isEmpty()) {
            throw new SiteMistakes(mistakes);
        }
        return new SiteFiles(files);
    }

    static boolean isRules(String name) {
        return name.startsWith("rules/") && name.endsWith(".rules");
    }

    public static Mistake unreadable(String file, IOException failure) {
        return new Mistake(
                file,
                0,
                failure instanceof CharacterCodingException
                        ? "this is not UTF-8 text; save it as UTF-8 (in a spreadsheet, \"CSV UTF-8\")"
                        : "it cannot be read: " + failure);
    }

    private static List<String> namesIn(Path folder) {
        List<String> names = new ArrayList<>(List.of(GATEWAYS, DEVICES, POINTS, SETTINGS));
        Path rules = folder.resolve("rules");
        if (Files.isDirectory(rules)) {
            // Editors and archivers leave hidden copies, such as ._labs.rules, beside the real files.
            try (Stream<Path> listing = Files.list(rules)) {
                listing.map(path -> "rules/" + path.getFileName())
                        .filter(name -> isRules(name) && !name.startsWith("rules/."))
                        .sorted()
                        .forEach(names::add);
            } catch (IOException e) {
                throw new SiteMistakes(List.of(unreadable("rules", e)));
            }
        }
        names.removeIf(name -> !Files.isRegularFile(folder.resolve(name)));
        return names;
    }

    private static SiteMistakes mistake(String file, String cause) {
        return new SiteMistakes(List.of(new Mistake(file, 0, cause)));
    }
}
