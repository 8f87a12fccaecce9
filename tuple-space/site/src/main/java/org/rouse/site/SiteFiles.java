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
import org.rouse.rules.Spelling;

/** The text of a site folder's files by their names in it, such as {@code rules/labs.rules}, to be sent and stored. */
public record SiteFiles(SortedMap<String, String> files) {
    public static final String GATEWAYS = "gateways.csv";
    public static final String DEVICES = "devices.csv";
    public static final String POINTS = "points.csv";
    public static final String BUILDINGS = "buildings.csv";
    public static final String ALARMS = "alarms.csv";
    public static final String SETTINGS = "site.yaml";
    public static final long MOST_BYTES = 256L << 20;

    private static final String OLD_LABELS = "rules/labels-as-in-0.4.0.rules";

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
        for (Map.Entry<String, Path> file : SiteFolder.list(folder, mistakes).entrySet()) {
            String name = file.getKey();
            try {
                bytes += Files.size(file.getValue());
                if (bytes > MOST_BYTES) {
                    throw mistake(name, "a site's files may take at most " + (MOST_BYTES >> 20) + " MiB together");
                }
                files.put(name, Files.readString(file.getValue()));
            } catch (IOException e) {
                mistakes.add(unreadable(name, e));
            }
        }
        if (!mistakes.isEmpty()) {
            throw new SiteMistakes(mistakes);
        }
        return new SiteFiles(files);
    }

    /** As a program may send them: each under the name that it is read by, and with its letters in one form. */
    SiteFiles tidied(SiteFindings mistakes) {
        SortedMap<String, String> tidy = new TreeMap<>();
        files.forEach((name, text) -> {
            String known = SiteFolder.knownAs(name);
            String objection = known == null ? SiteFolder.objectionToStray(name) : null;
            if (tidy.put(known == null ? name : known, Spelling.composed(text)) != null) {
                objection = "this is a second " + known + "; remove one";
            }
            if (objection != null && (known != null || !isRules(name))) {
                mistakes.stricter().add(name, 0, objection);
            }
        });
        return new SiteFiles(tidy);
    }

    /** The same, with a file that has label tests read as release 0.4.0 read them. As a file, that goes wherever the site goes. */
    public SiteFiles withOldLabels() {
        SortedMap<String, String> marked = new TreeMap<>(files);
        marked.put(OLD_LABELS, """
                # This site was restored as release 0.4.0 or an earlier one read it. While this file is here, a | in a label
                # separates nothing, and a template's variable is not filled in after "where".
                # To change that, delete this file, check "rouse plan", and apply.
                """);
        return new SiteFiles(marked);
    }

    boolean hasOldLabels() {
        return files.containsKey(OLD_LABELS);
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

    private static SiteMistakes mistake(String file, String cause) {
        return new SiteMistakes(List.of(new Mistake(file, 0, cause)));
    }
}
