package org.rouse.site;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.rouse.rules.Names;
import org.rouse.rules.Placeholders;
import org.rouse.rules.RuleFile;

/** Runs the loops of templates over a site's zones and devices, within a bound on what a site may expand to. */
final class Templates {
    private static final long MOST_VISITS = 100_000_000;

    private final Map<String, RuleFile> files;
    private final Globs globs;
    private final SiteFindings mistakes;
    private final SiteWeight weight;
    private boolean overflowReported;

    /** One turn of a template's loops. {@code last} is the value of its last variable, or empty if it has none. */
    record Turn(Map<String, String> values, String last) {
        String name(String template) {
            return last.isEmpty() ? template : template + ":" + last;
        }

        String fill(String name) {
            return Placeholders.fill(name, variable -> requireNonNull(values.get(variable)));
        }
    }

    Templates(Map<String, RuleFile> files, Globs globs, SiteWeight weight, SiteFindings mistakes) {
        this.files = files;
        this.weight = weight;
        this.globs = globs;
        this.mistakes = mistakes;
    }

    /** Calls {@code each} for every turn in which the file reaches the building of {@code place}. An inner loop may be empty for some turns, but not for all of them. */
    void expand(String file, int line, List<RuleFile.Loop> loops, String place, Consumer<Turn> each) {
        RuleFile source = requireNonNull(files.get(file));
        int reached = run(file, line, loops, 0, new Turn(Map.of(), ""), turn -> {
            if (source.reach().isEmpty() || source.reaches(Names.building(turn.fill(place)))) {
                each.accept(turn);
            }
        });
        if (!hasRoom()) {
            if (!overflowReported) {
                overflowReported = true;
                mistakes.add(file, line, requireNonNullElse(weight.excess(), SiteWeight.tooManyItems()));
            }
        } else if (reached < loops.size() && (source.reach().isEmpty() || isForOneBuilding(file))) {
            RuleFile.Loop loop = loops.get(reached);
            mistakes.add(
                    file,
                    line,
                    !loop.where().presences().isEmpty()
                            ? "nothing matches " + loop.glob() + " and meets its has or lacks"
                            : loop.overDevices()
                                    ? globs.noDevice(loop.glob(), loop.where())
                                    : loop.glob() + " matches no zone"
                                            + (loop.where().tests().isEmpty() ? "" : " with these labels")
                                            + "; a zone is the start of a device's name, up to one of its slashes"
                                            + "; to go over devices, write: for device " + loop.variable() + " in");
        }
    }

    boolean isForOneBuilding(String file) {
        List<RuleFile.FileReach> reach = requireNonNull(files.get(file)).reach();
        return !reach.isEmpty() && reach.stream().anyMatch(RuleFile.FileReach::only);
    }

    boolean hasRoom() {
        return weight.excess() == null && globs.visits() <= MOST_VISITS;
    }

    /** Returns how many loops, at most, had a value at once. */
    private int run(String file, int line, List<RuleFile.Loop> loops, int depth, Turn turn, Consumer<Turn> each) {
        if (!hasRoom()) {
            return depth;
        }
        weight.add(1, 0);
        if (depth == loops.size()) {
            each.accept(turn);
            return depth;
        }
        int reached = depth;
        RuleFile.Loop loop = loops.get(depth);
        String glob = turn.fill(loop.glob());
        for (String zone : loop.overDevices()
                ? globs.devices(glob, loop.where(), file, line)
                : globs.zones(glob, loop.where(), file, line)) {
            Map<String, String> values = new HashMap<>(turn.values());
            values.put(loop.variable(), zone);
            Turn inner = new Turn(values, zone);
            if (globs.meetsPresences(loop.where(), inner)) {
                reached = Math.max(reached, run(file, line, loops, depth + 1, inner, each));
            }
        }
        return reached;
    }
}
