package org.rouse.site;

import java.time.ZoneId;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.rouse.rules.RuleFile;
import org.rouse.rules.RuleText;

/** Checks a site's files and expands its rules. */
public final class SiteLoader {
    private SiteLoader() {}

    /** Throws {@link SiteMistakes} with everything that is wrong, in the order of files and lines. */
    public static Site load(SiteFiles files) {
        return load(files, Runnable::run);
    }

    /** The same, but the helper parses the rules while this thread reads the tables. */
    public static Site load(SiteFiles files, Executor helper) {
        return load(
                files,
                helper,
                new SiteWeight(files, SiteWeight.ANY_HEAP, false),
                true,
                new SiteFindings(),
                new SiteFindings());
    }

    /** For a coordinator, to which a site that its heap could not hold is a mistake too. */
    public static Site loadWithin(SiteFiles files, long heapBytes) {
        return load(
                files,
                Runnable::run,
                new SiteWeight(files, heapBytes, false),
                true,
                new SiteFindings(),
                new SiteFindings());
    }

    /** For a site that has been in force. What the checks have since come to refuse is only a warning. */
    public static Site loadStored(SiteFiles files) {
        return loadStored(files, SiteWeight.ANY_HEAP);
    }

    /** The same, for one that was in force elsewhere, and so may not fit this heap. */
    public static Site loadStored(SiteFiles files, long heapBytes) {
        try {
            return loadStored(files, heapBytes, true);
        } catch (SiteMistakes mistakes) {
            // Up to release 0.4.0 a variable stayed unfilled in a label's test, so a != that now leaves no device took
            // all.
            return loadStored(files, heapBytes, false);
        }
    }

    private static Site loadStored(SiteFiles files, long heapBytes, boolean readsLabelsAsNow) {
        SiteFindings warnings = new SiteFindings();
        return load(
                files,
                Runnable::run,
                new SiteWeight(files, heapBytes, true),
                readsLabelsAsNow,
                new SiteFindings(warnings),
                warnings);
    }

    private static Site load(
            SiteFiles given,
            Executor helper,
            SiteWeight weight,
            boolean readsLabelsAsNow,
            SiteFindings mistakes,
            SiteFindings warnings) {
        requireRoom(weight, SiteFiles.DEVICES);
        SiteFiles files = given.tidied(mistakes);
        CompletableFuture<SortedMap<String, RuleFile>> rules =
                CompletableFuture.supplyAsync(() -> parseRules(files), helper);
        files.files().forEach((file, text) -> {
            if (SiteFiles.isRules(file) && text.isEmpty()) {
                warnings.add(file, 0, "this file is empty, so any rules that it had are removed");
            }
        });
        SiteSettings settings = new SiteSettings(files, mistakes);
        ZoneId timeZone = settings.timeZone();
        Inventory inventory = new Inventory(files, settings.labels(), mistakes, warnings);
        BuildingTable buildings = new BuildingTable(files, mistakes, warnings);
        RuleBook book = new RuleBook(
                rules.join(),
                inventory,
                new DeadRules(inventory, timeZone != null, mistakes, warnings),
                buildings.residences(),
                weight,
                readsLabelsAsNow && !files.hasOldLabels(),
                mistakes,
                warnings);
        buildings.checkAgainst(inventory.devices(), book.bags());
        AlarmTable alarms = new AlarmTable(files, inventory, book.rules(), weight, mistakes, warnings);
        if (!mistakes.isEmpty()) {
            throw new SiteMistakes(mistakes.inOrder());
        }
        Site site = new Site(
                inventory.gateways(),
                inventory.devices(),
                inventory.open().all(),
                book.bags(),
                book.rules(),
                book.interlocks(),
                book.needingVersion4(),
                files.files().entrySet().stream()
                        .anyMatch(file ->
                                SiteFiles.isRules(file.getKey()) && RuleText.speaksOfPointsLabels(file.getValue())),
                book.letInputs(),
                book.alarmNumbers(),
                timeZone == null ? ZoneId.of("UTC") : timeZone,
                settings.retention(),
                alarms.limits(),
                alarms.policies(),
                buildings.residences(),
                warnings.inOrder());
        weight.addPolicies(site.alarmPolicies(), site.buildings().size());
        requireRoom(weight, SiteFiles.ALARMS);
        return site;
    }

    private static void requireRoom(SiteWeight weight, String file) {
        String excess = weight.excess();
        if (excess != null) {
            throw new SiteMistakes(List.of(new Mistake(file, 0, excess)));
        }
    }

    private static SortedMap<String, RuleFile> parseRules(SiteFiles files) {
        SortedMap<String, RuleFile> parsed = new TreeMap<>();
        files.files().forEach((file, text) -> {
            if (SiteFiles.isRules(file)) {
                parsed.put(file, RuleFile.parse(text));
            }
        });
        return parsed;
    }
}
