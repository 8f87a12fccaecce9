package org.rouse.site;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.rouse.rules.Placeholders;
import org.rouse.rules.RuleFile;

/** Runs the loops of templates over a site's zones and devices, within a bound on what a site may expand to. */
final class Templates {
    private static final long MOST_VISITS = 100_000_000;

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

    Templates(Globs globs, SiteWeight weight, SiteFindings mistakes) {
        this.weight = weight;
        this.globs = globs;
        this.mistakes = mistakes;
    }

    /** Calls {@code each} for every turn. An inner loop may be empty for some turns, but not for all of them. */
    void expand(String file, int line, List<RuleFile.Loop> loops, Consumer<Turn> each) {
        int reached = run(file, line, loops, 0, new Turn(Map.of(), ""), each);
        if (!hasRoom()) {
            if (!overflowReported) {
                overflowReported = true;
                mistakes.add(file, line, requireNonNullElse(weight.excess(), SiteWeight.tooManyItems()));
            }
        } else if (reached < loops.size()) {
            RuleFile.Loop loop = loops.get(reached);
            mistakes.add(
                    file,
                    line,
                    loop.overDevices()
                            ? globs.noDevice(loop.glob(), loop.where())
                            : loop.glob() + " matches no zone"
                                    + (loop.where().tests().isEmpty() ? "" : " with these labels")
                                    + "; a zone is the start of a device's name, up to one of its slashes"
                                    + "; to go over devices, write: for device " + loop.variable() + " in");
        }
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
            reached = Math.max(reached, run(file, line, loops, depth + 1, new Turn(values, zone), each));
        }
        return reached;
    }
}
