package org.rouse.shard.firing;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.proto.RulePast;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.Notes;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;

/** The tuples that have lately fitted one line of a rule, dated by when they came to and not by when the shard heard of it. */
final class LinePast {
    private static final int MOST_STEPS = 64;
    private static final int MOST_TUPLES = 16;
    private static final long EVER_US = Long.MIN_VALUE / 2;

    final Line.Seek line;

    private final Tenure tenure;
    private final Pattern pattern;
    private final boolean hasVariables;
    private final boolean bagHasVariables;
    private final List<Pattern> bagPatterns;
    private final List<Step> steps = new ArrayList<>(2);
    private Notes.@Nullable Change lastChange;
    private long loggedTurn = -1;

    /** It stood from {@code atUs}, and the shard had it from its turn until the next step's. */
    static final class Step {
        final long atUs;
        final long turn;
        /** Null if there were too many to keep. */
        final @Nullable List<Entry> tuples;

        /** False if its time is only a guess. */
        final boolean isDated;

        long nextTurn = Long.MAX_VALUE;

        Step(long atUs, boolean isDated, long turn, @Nullable List<Entry> tuples) {
            this.atUs = atUs;
            this.isDated = isDated;
            this.turn = turn;
            this.tuples = tuples;
        }

        static Step of(RulePast.Step logged) {
            List<Entry> tuples =
                    logged.getTuplesList().stream().map(Protos::entry).toList();
            return new Step(
                    logged.getAtSteadyUs(),
                    !logged.getTimeIsAGuess(),
                    logged.getTurn(),
                    logged.getTooManyTuples() ? null : tuples);
        }

        RulePast.Step logged() {
            RulePast.Step.Builder step =
                    RulePast.Step.newBuilder().setAtSteadyUs(atUs).setTurn(turn).setTimeIsAGuess(!isDated);
            if (tuples == null) {
                return step.setTooManyTuples(true).build();
            }
            tuples.forEach(entry -> step.addTuples(Protos.data(entry)));
            return step.build();
        }
    }

    /**
     * It goes on from the {@code logged} steps, if there are any.
     *
     * @param ofItsBag all the rule's lines on its bag. Each is tried on its tuples, so an old one stands only for a newer that none can tell from it
     */
    LinePast(Tenure tenure, Line.Seek line, List<Line.Seek> ofItsBag, List<RulePast.Step> logged) {
        this.tenure = tenure;
        this.line = line;
        pattern = patternOf(line);
        hasVariables = !line.variables().isEmpty();
        bagHasVariables = ofItsBag.stream().anyMatch(other -> !other.variables().isEmpty());
        bagPatterns = ofItsBag.stream().map(LinePast::patternOf).toList();
        lastChange = tenure.state().notes().lastChange(line.bag());
        boolean isBuiltIn = line.bag().equals(Names.CLOCK)
                || line.bag().equals(tenure.plan().health());
        long sinceUs =
                isBuiltIn || isAbroad() ? tenure.steadyUs() : lastChange == null ? EVER_US : lastChange.steadyUs();
        for (RulePast.Step step : logged) {
            if (!steps.isEmpty()) {
                last().nextTurn = step.getTurn();
            }
            steps.add(Step.of(step));
        }
        if (logged.isEmpty()) {
            steps.add(new Step(sinceUs, true, 0, fitting()));
        } else {
            loggedTurn = last().turn;
        }
    }

    boolean hasNews() {
        return last().turn > loggedTurn;
    }

    /** The steps that the log lacks, which it is taken to have from now on. */
    RulePast.Line takeNews() {
        int kept = steps.size();
        while (kept > 0 && steps.get(kept - 1).turn > loggedTurn) {
            kept--;
        }
        RulePast.Line.Builder news = RulePast.Line.newBuilder().setKept(kept);
        steps.subList(kept, steps.size()).forEach(step -> news.addSteps(step.logged()));
        loggedTurn = last().turn;
        return news.build();
    }

    /**
     * Whether it has a new step.
     *
     * @param takenAbroadUs the time of another building's sample that has just come
     * @param changedUs the time of its own bag's change, if that is given
     */
    boolean follow(long turn, @Nullable Long takenAbroadUs, @Nullable Long changedUs) {
        Notes.Change change = tenure.state().notes().lastChange(line.bag());
        boolean isSample = change != null && change.txn() == null && !change.equals(lastChange);
        long atUs = change != null && isSample ? change.steadyUs() : tenure.steadyUs();
        DeviceState device = device();
        boolean isDated = !isSample || device == null || !device.isLooselyDated();
        if (isAbroad()) {
            isDated = takenAbroadUs != null;
            atUs = takenAbroadUs != null ? takenAbroadUs : atUs;
        }
        atUs = changedUs != null ? changedUs : atUs;
        lastChange = change;
        List<Entry> tuples = fitting();
        Step last = last();
        if (isAlike(tuples, last.tuples)) {
            return false;
        }
        last.nextTurn = turn;
        steps.add(new Step(Math.max(atUs, last.atUs), isDated, turn, tuples));
        if (steps.size() > MOST_STEPS) {
            steps.remove(0);
        }
        return true;
    }

    List<Step> steps() {
        return steps;
    }

    Step last() {
        return steps.get(steps.size() - 1);
    }

    Step lastButOne() {
        return steps.get(steps.size() - 2);
    }

    /** Null if that is too long ago. */
    @Nullable
    Step at(long atUs) {
        for (int index = steps.size() - 1; index >= 0; index--) {
            if (steps.get(index).atUs <= atUs) {
                return steps.get(index);
            }
        }
        return null;
    }

    private @Nullable DeviceState device() {
        return tenure.plan().devices().containsKey(line.bag()) ? tenure.state().device(line.bag()) : null;
    }

    /** No step can still come that is older than this. */
    long knownUntilUs() {
        DeviceState device = device();
        return isAbroad() ? last().atUs : device == null ? Long.MAX_VALUE : device.sampledUs();
    }

    boolean mayComeLate() {
        return isAbroad() || device() != null;
    }

    /** Whether the line, taken alone, may be met by this step. */
    boolean mayHold(Step step) {
        return step.tuples == null || step.tuples.isEmpty() == line.is(Line.Verb.NONE);
    }

    private boolean isAbroad() {
        return !line.bag().equals(Names.CLOCK) && !tenure.plan().owns(line.bag());
    }

    void forgetBefore(long atUs) {
        while (steps.size() > 1 && steps.get(1).atUs <= atUs) {
            steps.remove(0);
        }
    }

    private boolean isAlike(@Nullable List<Entry> one, @Nullable List<Entry> other) {
        if (one == null || other == null) {
            return one == null && other == null;
        }
        return bagHasVariables
                ? one.equals(other)
                : one.size() == other.size()
                        && (bagPatterns.size() == 1 || fits(one).equals(fits(other)));
    }

    private List<Boolean> fits(List<Entry> tuples) {
        return tuples.stream()
                .flatMap(entry -> bagPatterns.stream().map(each -> each.fits(entry.tuple())))
                .toList();
    }

    private static Pattern patternOf(Line.Seek line) {
        return new Pattern(line.fields().stream().map(Line.Field::condition).toList());
    }

    boolean wouldFind(String bag, Entry entry) {
        return line.bag().equals(bag) && pattern.fits(entry.tuple());
    }

    /** One tuple stands for all if the line asks nothing more of it. */
    private @Nullable List<Entry> fitting() {
        Iterator<Entry> found = tenure.state().shelves().find(line.bag(), pattern);
        int most = hasVariables || line.is(Line.Verb.GET) ? MOST_TUPLES : 1;
        List<Entry> tuples = new ArrayList<>(1);
        while (tuples.size() < most && found.hasNext()) {
            tuples.add(found.next());
        }
        return hasVariables && found.hasNext() ? null : tuples;
    }
}
