package org.rouse.sequences;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.rouse.coordinator.plans.CompiledSite;
import org.rouse.coordinator.plans.Compression;
import org.rouse.coordinator.plans.PlanChange;
import org.rouse.coordinator.plans.PlanCompiler;
import org.rouse.coordinator.plans.RuleSuccessors;
import org.rouse.messages.Release;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.Inheritance;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;

/** One file of {@code src/test/resources/scenarios}, whose README has the format. */
final class ShardScenario {
    static final Path FOLDER = Path.of(URI.create(
            requireNonNull(ShardScenario.class.getResource("/scenarios")).toString()));

    private static final Pattern DIFFERS = Pattern.compile("differs after ([a-z, ]+): (.+?) because .+");
    private static final Pattern SHIFTS = Pattern.compile("shifts after ([a-z, ]+): by ([0-9]+)s because .+");

    final String name;
    final SitePlans plans;
    final List<BuildingPlan> renamedPlans = new ArrayList<>();
    final List<String> steps = new ArrayList<>();
    final List<Listed> listed = new ArrayList<>();
    final Map<Disturbance, Long> shiftsUs = new EnumMap<>(Disturbance.class);

    private final Site site;

    /** Differences that begin with this text are allowed after that disturbance. */
    record Listed(Disturbance after, String text) {}

    ShardScenario(String file) throws IOException {
        name = file;
        String[] parts = Files.readString(FOLDER.resolve(file)).split("(?m)^steps$", 2);
        Map<String, String> files =
                new HashMap<>(SiteFiles.read(FOLDER.resolve("site")).files());
        files.put("rules/scenario.rules", parts[0]);
        site = SiteLoader.load(SiteFiles.of(files));
        plans = new SitePlans(site);
        files.replaceAll((path, text) -> renamed(text));
        planTheRename(SiteLoader.load(SiteFiles.of(files)));
        parts[1].lines()
                .map(String::strip)
                .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                .forEach(this::read);
    }

    static String renamed(String text) {
        return text.replaceAll("\\blab\\b", "ward");
    }

    static String asAtFirst(String text) {
        return text.replace("ward", "lab");
    }

    /** A reader of steps that use the first names. */
    StepReader reader() {
        return new StepReader(new TestNames(site));
    }

    private void read(String line) {
        Matcher differs = DIFFERS.matcher(line);
        Matcher shifts = SHIFTS.matcher(line);
        if (differs.matches()) {
            disturbances(differs).forEach(after -> listed.add(new Listed(after, differs.group(2))));
        } else if (shifts.matches()) {
            disturbances(shifts).forEach(after -> shiftsUs.put(after, Long.parseLong(shifts.group(2)) * 1_000_000));
        } else {
            steps.add(line);
        }
    }

    private static Stream<Disturbance> disturbances(Matcher line) {
        return Arrays.stream(line.group(1).split(", ")).map(word -> Disturbance.valueOf(word.toUpperCase(Locale.ROOT)));
    }

    /** As the catalog does. No rule changes its home. */
    private void planTheRename(Site renamed) {
        CompiledSite first = PlanCompiler.compile(site, 1, List.of(), List.of(), List.of());
        CompiledSite second = PlanCompiler.compile(renamed, 2, first.changedPlans(), first.book(), List.of());
        Map<String, Inheritance.Builder> inheritances = new RuleSuccessors(
                        PlanChange.between(first.changedPlans(), second.changedPlans()))
                .inheritances(Release.NEWEST_VERSION);
        second.changedPlans().forEach(stored -> {
            BuildingPlan.Builder plan = Compression.plan(stored).toBuilder();
            Inheritance.Builder inheritance = inheritances.get(plan.getBuilding());
            renamedPlans.add((inheritance == null ? plan : plan.setInheritance(inheritance.setFromVersion(1))).build());
        });
    }

    @Override
    public String toString() {
        return name;
    }
}
