package org.rouse.site;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.rouse.rules.Names;
import org.rouse.rules.RuleFile;
import org.rouse.rules.Where;

/** Runs the loops of templates over a site's zones and devices, within a bound on what a site may expand to. */
final class Templates {
    private static final long MOST_VISITS = 100_000_000;

    private final Map<String, RuleFile> files;
    private final Globs globs;
    private final SiteFindings mistakes;
    private final SiteFindings warnings;
    private final SiteWeight weight;
    private final boolean fillsLabelTests;
    private boolean overflowReported;

    Templates(
            Map<String, RuleFile> files,
            Globs globs,
            SiteWeight weight,
            SiteFindings mistakes,
            SiteFindings warnings,
            boolean fillsLabelTests) {
        this.warnings = warnings;
        this.fillsLabelTests = fillsLabelTests;
        this.files = files;
        this.weight = weight;
        this.globs = globs;
        this.mistakes = mistakes;
    }

    /** Calls {@code each} for every turn in which the file reaches the building of {@code place}. An inner loop may be empty for some turns, but not for all of them. */
    void expand(String file, int line, List<RuleFile.Loop> loops, String place, Consumer<TemplateTurn> each) {
        RuleFile source = requireNonNull(files.get(file));
        int reached =
                run(file, line, loops, 0, new TemplateTurn(file, mistakes, warnings, weight, fillsLabelTests), turn -> {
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
    private int run(
            String file,
            int line,
            List<RuleFile.Loop> loops,
            int depth,
            TemplateTurn turn,
            Consumer<TemplateTurn> each) {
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
        // A test may hold the loop's own variable, and then differs from one candidate to the next.
        boolean varies = loop.where().tests().stream().anyMatch(test -> (test.heading() + test.text()).contains("{"));
        for (String zone : values(loop, glob, varies ? Where.ANYWHERE : loop.where(), file, line)) {
            TemplateTurn inner = turn.with(loop.variable(), zone);
            Where where = inner.where(loop.where(), line);
            if ((!varies || !values(loop, zone, where, file, line).isEmpty())
                    && globs.meetsPresences(where, file, line)) {
                reached = Math.max(reached, run(file, line, loops, depth + 1, inner, each));
            }
        }
        return reached;
    }

    private List<String> values(RuleFile.Loop loop, String glob, Where where, String file, int line) {
        return loop.overDevices() ? globs.devices(glob, where, file, line) : globs.zones(glob, where, file, line);
    }
}
