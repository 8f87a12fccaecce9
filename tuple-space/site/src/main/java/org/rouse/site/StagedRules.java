package org.rouse.site;

import java.util.Map;
import java.util.TreeMap;
import org.rouse.rules.RuleFile;

/** Makes the files of a site in which one building has new rules and the others keep theirs. It is a site like any other, to back up or roll back. */
public final class StagedRules {
    private static final String ENDING = ".rules";

    private StagedRules() {}

    /** The tables are those of {@code edited}. {@code version} is that of the files in force. */
    public static SiteFiles of(SiteFiles inForce, long version, SiteFiles edited, String building) {
        Map<String, String> files = new TreeMap<>(edited.files());
        files.replaceAll((name, text) ->
                SiteFiles.isRules(name) && !text.equals(inForce.files().get(name))
                        ? text + "\nonly in building " + building + "\n"
                        : text);
        inForce.files().forEach((name, text) -> {
            if (SiteFiles.isRules(name) && !text.equals(edited.files().get(name))) {
                RuleFile old = RuleFile.parse(text);
                if (old.reach().stream()
                        .noneMatch(limit -> limit.only() && limit.building().equals(building))) {
                    files.put(
                            freeName(name, version, files),
                            old.reaches(building) ? text + "\nnot in building " + building + "\n" : text);
                }
            }
        });
        return SiteFiles.of(files);
    }

    private static String freeName(String name, long version, Map<String, String> files) {
        return files.containsKey(name)
                ? freeName(
                        name.substring(0, name.length() - ENDING.length()) + ".version-" + version + ENDING,
                        version,
                        files)
                : name;
    }
}
