package org.rouse.simulation.soak;

import static java.util.Objects.requireNonNull;
import static org.rouse.record.FaultLine.Target.DEVICE;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.SimulatedCampus;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.site.SiteMistakes;

/**
 * What engineers and installers do to the site under load, one edit after another. Each changes only what the scenario's own
 * rules and requests do not name, so the checks judge the record as if there had been none. Every version of the tables has
 * its rows in a new order.
 */
final class SiteEdits {
    private static final long ASK_AGAIN_US = 1_000_000;
    private static final String SPARE_POINT = ",%sspare,sensor,number,0,9,,,,";

    private final Dice dice;
    private final RandomSite randomSite;
    private final String rules;
    private final List<Edit> edits = new ArrayList<>();
    private final ArrayDeque<Runnable> due = new ArrayDeque<>();
    private final List<String> spareDevices = new ArrayList<>();
    private final List<String> sparePoints = new ArrayList<>();
    private String moreRules = "";
    private long version = 1;

    @SuppressWarnings("NullAway.Init")
    private SimulatedCampus campus;

    private record Edit(Duration start, Runnable kind) {}

    SiteEdits(Dice dice, RandomSite randomSite, String rules, Moments moments) {
        this.dice = dice;
        this.randomSite = randomSite;
        this.rules = rules;
        List<Runnable> kinds = List.of(
                this::changeRules,
                this::changeRules,
                this::sortRows,
                this::reinstall,
                this::addOrRemovePoint,
                this::addOrRemovePoint,
                this::addAndRemoveDevice);
        for (int count = dice.pick(List.of(0, 0, 0, 1, 3, 6)); count > 0; count--) {
            edits.add(new Edit(moments.spell().start(), dice.pick(kinds)));
        }
    }

    /** Call at time 0. */
    void begin(SimulatedCampus running) {
        campus = running;
        for (Edit edit : edits) {
            campus.loop().after(edit.start.toNanos() / 1000, () -> {
                due.add(edit.kind);
                if (due.size() == 1) {
                    edit.kind.run();
                }
            });
        }
    }

    /** The scenario's own rules must keep their matches. */
    private void changeRules() {
        do {
            moreRules = RuleGenerator.write(dice, randomSite, "edit", dice.between(0, 2))
                    // The battery check knows of the overdraft only from the scenario's own rules.
                    .replace("priority safety", "priority normal");
        } while (!moreRules.isEmpty() && areRefusedTogether());
        campus.noteAddedRules(moreRules);
        apply(this::next);
    }

    private boolean areRefusedTogether() {
        try {
            SiteLoader.load(randomSite.files(rules + "\n" + moreRules));
            return false;
        } catch (SiteMistakes refused) {
            return true;
        }
    }

    private void sortRows() {
        apply(this::next);
    }

    /** The device gets the site's points in an order of its own. */
    private void reinstall() {
        String device = dice.pick(randomSite.devices());
        campus.note(DEVICE, device, "wipe", true);
        install(device);
        campus.note(DEVICE, device, "wipe", false);
        next();
    }

    /** The site and the device differ for a while, since either may be changed first. */
    private void addOrRemovePoint() {
        String device = sparePoints.isEmpty() || dice.chance(0.5)
                ? dice.pick(randomSite.devices())
                : sparePoints.get(0).split(",", 2)[0];
        if (!sparePoints.removeIf(row -> row.startsWith(device + ","))) {
            sparePoints.add(device + SPARE_POINT.formatted(dice.pick(List.of("a-", "m-", "z-"))));
        }
        boolean deviceFirst = dice.chance(0.5);
        noteMismatch(device, true);
        if (deviceFirst) {
            install(device);
        }
        apply(() -> campus.loop().after(deviceFirst ? 0 : dice.between(0, 2_000_000), () -> {
            if (!deviceFirst) {
                install(device);
            }
            noteMismatch(device, false);
            next();
        }));
    }

    /** One that is never installed. */
    private void addAndRemoveDevice() {
        spareDevices.add(
                dice.pick(randomSite.buildings()) + "/a-spare," + dice.pick(randomSite.gateways()) + ",5,yes,6,,");
        apply(() -> {
            spareDevices.clear();
            apply(this::next);
        });
    }

    /** It is an outage of the device, and ends with the loss of its memory. */
    private void noteMismatch(String device, boolean begins) {
        campus.note(DEVICE, device, "mismatch", begins);
        campus.note(DEVICE, device, "wipe", begins);
    }

    private void install(String device) {
        campus.reinstall(requireNonNull(SiteLoader.load(files()).device(device)));
    }

    private void next() {
        due.remove();
        if (!due.isEmpty()) {
            due.element().run();
        }
    }

    private void apply(Runnable then) {
        SiteFiles files = files();
        CompletableFuture<Long> applied = new CompletableFuture<>();
        CompletableFuture<?> unused =
                applied.thenAccept(newVersion -> campus.loop().execute(() -> {
                    version = newVersion;
                    then.run();
                }));
        askUntil(applied, files, version);
    }

    private void askUntil(CompletableFuture<Long> applied, SiteFiles files, long base) {
        if (!applied.isDone()) {
            CompletableFuture<?> unused =
                    campus.apply(files, base).thenAccept(site -> applied.complete(site.version()));
            campus.loop().after(ASK_AGAIN_US, () -> askUntil(applied, files, base));
        }
    }

    private SiteFiles files() {
        SortedMap<String, String> files =
                new TreeMap<>(randomSite.files(rules + "\n" + moreRules).files());
        files.compute(SiteFiles.DEVICES, (name, table) -> shuffled(requireNonNull(table), spareDevices));
        files.compute(SiteFiles.POINTS, (name, table) -> shuffled(requireNonNull(table), sparePoints));
        return new SiteFiles(files);
    }

    private String shuffled(String table, List<String> more) {
        List<String> rows = new ArrayList<>(table.lines().toList());
        String header = rows.remove(0);
        rows.addAll(more);
        return header + "\n" + String.join("\n", dice.pick(rows, rows.size())) + "\n";
    }
}
