package org.rouse.site;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Spelling;

/**
 * Which files of a folder make the site. A file that its author may take to be part of it, and that is not read, is a
 * mistake: applying the site would remove what it says.
 */
final class SiteFolder {
    private static final int DEEPEST = 8;
    private static final Map<String, String> FIXED_NAMES = Map.of(
            SiteFiles.GATEWAYS,
            SiteFiles.GATEWAYS,
            SiteFiles.DEVICES,
            SiteFiles.DEVICES,
            SiteFiles.POINTS,
            SiteFiles.POINTS,
            SiteFiles.BUILDINGS,
            SiteFiles.BUILDINGS,
            SiteFiles.SETTINGS,
            SiteFiles.SETTINGS,
            SiteFiles.ALARMS,
            SiteFiles.ALARMS,
            "site.yml",
            SiteFiles.SETTINGS);
    /** Hidden files, editors' and file managers' leavings, notes, tests, and what has been set aside by its name. */
    private static final Pattern SET_ASIDE = Pattern.compile(
            "(.*/)?([.#].*|__macosx/.*|thumbs\\.db|desktop\\.ini|readme[^/]*(?<!\\.rules))|.*(~|\\.(md|test|bak|orig|old|off|swp|tmp))");

    private static final Pattern LOOKS_LIKE_RULES = Pattern.compile("rules(/.*)?|.*\\.rules?(\\.[^/]*)?");

    private SiteFolder() {}

    /** The files to read, by the names that they have in {@link SiteFiles}. */
    static SortedMap<String, Path> list(Path folder, List<Mistake> mistakes) {
        SortedMap<String, Path> files = new TreeMap<>();
        for (Path path : walk(folder, mistakes)) {
            String name = Spelling.composed(folder.relativize(path).toString());
            String known = knownAs(name);
            String objection = known == null ? objectionToStray(name) : null;
            if (objection != null) {
                mistakes.add(new Mistake(name, 0, objection));
            } else if (known != null && files.putIfAbsent(known, path) != null) {
                mistakes.add(new Mistake(name, 0, "this is a second " + known + "; remove one"));
            }
        }
        return files;
    }

    /** The name under which a file is read, or null if it is not. */
    static @Nullable String knownAs(String name) {
        String lower = name.toLowerCase(Locale.ROOT);
        if (lower.matches("rules/[^./][^/]*\\.rules")) {
            return "rules/" + name.substring("rules/".length(), name.lastIndexOf('.')) + ".rules";
        }
        return FIXED_NAMES.get(lower);
    }

    /** Why a file that is not read cannot simply be passed over, or null if it can. */
    static @Nullable String objectionToStray(String name) {
        String lower = name.toLowerCase(Locale.ROOT);
        if (SET_ASIDE.matcher(lower).matches()) {
            return null;
        }
        if (LOOKS_LIKE_RULES.matcher(lower).matches()) {
            return "rules are read only from rules/NAME.rules; move or rename this file, or end its name in .off to set it aside";
        }
        if (lower.matches("alarm\\.csv|alarms?\\.csv\\.(txt|csv)")) {
            return "alarms are read only from alarms.csv; rename this file, or end its name in .off to set it aside";
        }
        if (lower.matches("building\\.csv|buildings?\\.csv\\.(txt|csv)")) {
            return "where buildings are kept is read only from buildings.csv; rename this file, or end its name in .off to set it aside";
        }
        return lower.matches("site\\.ya?ml\\.txt") ? "settings are read only from site.yaml; rename this file" : null;
    }

    /** Outside rules/ it looks only one folder down, and passes over a folder that it may not open. */
    private static List<Path> walk(Path folder, List<Mistake> mistakes) {
        List<Path> files = new ArrayList<>();
        for (Path entry : find(folder, 1, mistakes)) {
            boolean isRules = entry.getFileName().toString().equalsIgnoreCase("rules");
            if (!Files.isDirectory(entry)) {
                files.add(entry);
            } else if (isRules || Files.isReadable(entry)) {
                find(entry, isRules ? DEEPEST : 1, mistakes).stream()
                        .filter(path -> !Files.isDirectory(path))
                        .forEach(files::add);
            }
        }
        return files;
    }

    private static List<Path> find(Path folder, int depth, List<Mistake> mistakes) {
        try (Stream<Path> paths = Files.walk(folder, depth, FileVisitOption.FOLLOW_LINKS)) {
            return paths.skip(1).sorted().toList();
        } catch (IOException e) {
            mistakes.add(SiteFiles.unreadable(folder.toString(), e));
        } catch (UncheckedIOException e) {
            mistakes.add(SiteFiles.unreadable(folder.toString(), new IOException(e.getMessage(), e)));
        }
        return List.of();
    }
}
