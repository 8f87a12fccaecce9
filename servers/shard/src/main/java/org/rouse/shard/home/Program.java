package org.rouse.shard.home;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Op;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.rules.SiteMap;

/** The lines of a rule or of a client's transaction. It keeps their script for as long as the site stays the same. */
public final class Program {
    final List<Line> when;
    final List<Line> actions;

    /** What to try at once if these actions cannot be met, on the way to a rule's {@code else}. */
    final @Nullable Program fallback;

    /** A trial only finds out whether its lines can be met. It asks no device, and never commits. */
    final boolean trial;

    /** What to try at once if a trial's lines can be met. Unless that is a trial too, it keeps the values that were found. */
    final @Nullable Program sequel;

    /** Whether this is an {@code else} whose lines could be met with other values of its trial. */
    boolean dependsOnChoices;

    /** The same trial with its last building's lines first. Null unless its values are not kept and that order is as good. */
    @Nullable
    Program turned;

    @Nullable
    Script script;

    /** Those of its script, which binds none of them. */
    List<Op> proofs = List.of();

    long siteVersion;
    SiteMap sites = SiteMap.FLAT;

    /** Whether the transaction binds its lines at other sites too, and sends no parcel. */
    boolean acrossSites;

    /** Whether its lines are owed by a commit. Each is struck off where it is bound, so none may go as a parcel. */
    boolean isOwed;

    /** Whether it is refused an actuator that cannot vote. A rule is checked for that with its site. */
    boolean needsVotes;

    /** What an attempt that ran out of time has left to the next. */
    SearchLockRequests leftOver = SearchLockRequests.NONE;

    /** How often in a row its attempts have regained their head start, only to lack a tuple again. */
    int vainHeadStarts;

    public Program(List<Line> when, List<Line> actions) {
        this(when, actions, null, false, null);
    }

    /**
     * The rule's {@code do}. If that cannot be met, the lines down to each {@code if} are tried by themselves, since only an {@code if}
     * that no choice of tuples makes true leads to {@code else}.
     */
    public static Program of(List<Line> when, Rule rule) {
        List<List<Line>> guards = rule.guards();
        Program trials = null;
        for (int index = guards.size() - 1; index >= 0; index--) {
            List<Line> guard = guards.get(index);
            Program otherwise = new Program(when, rule.otherwiseAfter(guard));
            if (revisitsABag(guard)) {
                otherwise.dependsOnChoices = Objects.requireNonNull(rule.otherwise()).stream()
                        .filter(line -> !(line instanceof Line.Put))
                        .anyMatch(line -> guard.stream()
                                .anyMatch(above -> !Collections.disjoint(above.variables(), line.variables())));
                otherwise = new Program(when, Rule.failed(guard), null, true, otherwise);
            }
            trials = new Program(when, guard, otherwise, true, trials);
            List<Line> turned = lastBuildingFirst(guard);
            trials.turned = turned.equals(guard) ? null : new Program(when, turned, otherwise, true, trials.sequel);
        }
        return new Program(when, rule.actions(), trials, false, null).acrossSites(rule.acrossSites());
    }

    /** The follow-up of a stage. */
    static Program ofStage(List<Line> lines) {
        Program program = new Program(List.of(), lines);
        program.isOwed = true;
        return program;
    }

    /** Sets whether lines are bound at other sites, for this course and all that it leads to. */
    public Program acrossSites(boolean across) {
        if (across != acrossSites) {
            acrossSites = across;
            Stream.of(fallback, sequel, turned).filter(Objects::nonNull).forEach(course -> course.acrossSites(across));
        }
        return this;
    }

    public Program needsVotes(boolean needs) {
        needsVotes = needs;
        return this;
    }

    private Program(
            List<Line> when, List<Line> actions, @Nullable Program fallback, boolean trial, @Nullable Program sequel) {
        this.when = when;
        this.actions = actions;
        this.fallback = fallback;
        this.trial = trial;
        this.sequel = sequel;
    }

    /** Whether some choice meets the lines does not depend on their order, but for that of a {@code none} and of each bag's own. */
    private static List<Line> lastBuildingFirst(List<Line> guard) {
        List<Line.Seek> seeks = guard.stream()
                .filter(Line.Seek.class::isInstance)
                .map(Line.Seek.class::cast)
                .filter(seek -> !Names.belongsToNoBuilding(seek.bag()))
                .toList();
        String last = seeks.isEmpty()
                ? ""
                : Names.building(seeks.get(seeks.size() - 1).bag());
        List<Line> moved = new ArrayList<>(seeks.stream()
                .filter(seek -> Names.building(seek.bag()).equals(last))
                .toList());
        if (!moved.stream().allMatch(line -> line.is(Line.Verb.RD) || line.is(Line.Verb.GET))) {
            return guard;
        }
        moved.addAll(guard.stream().filter(line -> !moved.contains(line)).toList());
        return moved;
    }

    /** An {@code else} takes nothing for its guard, so it could read one tuple twice where the second is missing. */
    private static boolean revisitsABag(List<Line> guard) {
        Set<String> takenFrom = new HashSet<>();
        for (Line line : guard) {
            if (takenFrom.contains(line.bag())) {
                return true;
            }
            if (line instanceof Line.Seek seek && seek.verb() == Line.Verb.GET) {
                takenFrom.add(seek.bag());
            }
        }
        return false;
    }

    int lastStage() {
        return actions.stream()
                .mapToInt(line -> line instanceof Line.Put put ? put.stage() : 0)
                .max()
                .orElse(0);
    }
}
