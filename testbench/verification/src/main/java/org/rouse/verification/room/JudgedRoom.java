package org.rouse.verification.room;

import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;

import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordLine;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.rules.WeeklySchedule;
import org.rouse.scenario.Settings;
import org.rouse.scenario.Stimulus;
import org.rouse.site.Point;
import org.rouse.site.Site;
import org.rouse.tuples.Tuple;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Life;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/** The ground truth of one run: the steps of each sensor and store bag, from which any rule's {@link Matches} follow. */
public final class JudgedRoom {
    /** Many rules may share a busy store bag, and each would go through all of its past. */
    private static final int MOST_STORED_TUPLES = 500;

    private record Id(String device, long id) {}

    private final History history;
    private final Map<Id, Long> shownUs = new HashMap<>();
    private final Map<String, List<Stimulus>> unseen = new HashMap<>();
    private final Map<String, List<Step>> stores = new HashMap<>();
    private final Spans slowFeeds;

    public JudgedRoom(History history) {
        this.history = history;
        this.slowFeeds = history.outages().disturbing(FaultLine.Target.COORDINATOR);
        history.record()
                .extras(RecordLine.ShownSample.class)
                .forEach(line -> shownUs.merge(new Id(line.device(), line.id()), line.atUs(), Math::min));
        for (Stimulus stimulus : history.scenario().stimuli()) {
            if (history.wentUnseen(stimulus)) {
                unseen.computeIfAbsent(stimulus.device(), name -> new ArrayList<>())
                        .add(stimulus);
            }
        }
    }

    /**
     * Null unless its {@code when} is made of sensors, small store bags, and at most one {@code get} of an event.
     *
     * @param signature the variables that its {@code do} uses
     */
    public @Nullable Matches matchesOf(Rule rule, Set<String> signature) {
        When when = new When(rule.when(), signature, history);
        Source event = null;
        for (Source source : when.sources()) {
            List<Line.Seek> lines = when.linesOn(source);
            if (source.is(Point.Role.EVENT)
                    && event == null
                    && lines.size() == 1
                    && lines.get(0).is(Line.Verb.GET)) {
                event = source;
            } else if (!(source.is(Point.Role.SENSOR) || isSmallStore(source.bag()))
                    || (!rule.dwell().isZero() && skipsMinutes(source.bag()))
                    || lines.stream().anyMatch(line -> line.is(Line.Verb.DROP))) {
                return null;
            }
        }
        return new Matches(
                this, when, event, when.sources().size() > 1 || !rule.dwell().isZero());
    }

    /** What the sensors alone say of any rule's {@code when}. Its other bags are free to hold anything. */
    RoomTimeline sensed(Rule rule) {
        return new RoomTimeline(
                new When(rule.when(), Set.of(), history),
                source -> source.is(Point.Role.SENSOR) ? real(source) : List.of(Step.first(null)));
    }

    /** When the shard showed what this line published, or {@link Spans#FOREVER_US}. */
    public long shownUs(DeviceLine publish) {
        return shownUs.getOrDefault(new Id(publish.device(), publish.id()), Spans.FOREVER_US);
    }

    History history() {
        return history;
    }

    List<Step> real(Source source) {
        return source.point() == null
                ? store(source.bag())
                : readings(source).real(source.point(), unseen.getOrDefault(source.bag(), List.of()));
    }

    List<Step> witnessed(Source source, boolean dated) {
        return source.point() == null ? store(source.bag()) : readings(source).witnessed(source.point(), dated);
    }

    private RoomReadings readings(Source source) {
        return new RoomReadings(history, requireNonNull(history.device(source.bag())), this::shownUs);
    }

    /** Whether it is a schedule, and summer time begins in the run. Its timers then go by the local time, as those on {@code clock} do. */
    private boolean skipsMinutes(String bag) {
        Site site = history.scenario().site();
        Settings settings = history.scenario().settings();
        ZoneOffsetTransition change = site.timeZone().getRules().nextTransition(settings.start());
        return change != null
                && change.isGap()
                && change.getInstant().isBefore(settings.start().plus(settings.duration()))
                && site.bags().stream()
                        .anyMatch(each -> each.name().equals(bag) && each.derivation() instanceof WeeklySchedule);
    }

    private boolean isSmallStore(String name) {
        BagHistory bag = Names.isBuiltIn(name) ? null : history.bag(name);
        return bag != null && bag.device() == null && bag.lives().size() <= MOST_STORED_TUPLES;
    }

    private List<Step> store(String name) {
        return stores.computeIfAbsent(name, any -> {
            BagHistory bag = requireNonNull(history.bag(name));
            List<Step> steps = new ArrayList<>(List.of(Step.first(after(bag, -1))));
            bag.lives().stream()
                    .flatMap(life -> Stream.of(life.putter(), life.remover()))
                    .filter(Objects::nonNull)
                    .distinct()
                    .sorted(comparingInt(Commit::index))
                    .forEach(commit -> steps.add(step(bag, commit, steps.get(steps.size() - 1))));
            return steps;
        });
    }

    /** A bag shows another building's commit only once its shard has heard of it, which a fault can put off. Its own leader's rules see one from its proposal on. */
    private Step step(BagHistory bag, Commit commit, Step previous) {
        boolean atHome = commit.home().equals(Names.building(bag.name()));
        long atUs = atHome ? Math.max(previous.atUs(), history.proposedUs(commit)) : commit.decidedUs();
        long lateUs = atHome ? 0 : slowFeeds.firstGapUs(atUs, Times.SECOND_US) - atUs;
        long blurUs = Times.SECOND_US / 2 + history.slackUs() + Math.min(lateUs, history.endUs());
        return new Step(
                atUs, after(bag, commit.index()), commit.home(), blurUs, commit.decidedUs() + lateUs, commit.attempt());
    }

    private static List<Tuple> after(BagHistory bag, int commit) {
        return bag.lives().stream()
                .filter(life -> (life.putter() == null || life.putter().index() <= commit)
                        && (life.remover() == null || life.remover().index() > commit))
                .map(Life::tuple)
                .toList();
    }
}
