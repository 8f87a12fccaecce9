package org.rouse.verification.room;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.tuples.Tuple;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/**
 * The truth of one rule's {@code when} over a run, as a list of moments.
 *
 * <p>Whatever order a shard gives the changes, each state is entered by some change. So there is a moment for each change, in which a
 * source is unknown if another clock dates a change of it too near to tell which came first. Such a doubt ends when the blur has passed.
 */
public final class RoomTimeline {
    private record Change(Source source, Step step) {}

    /** A source's steps, without those that the rule cannot see. */
    private record Course(List<Step> steps, long mostBlurUs) {
        boolean changesNear(long atUs, long blurUs, String otherThanClock) {
            long reachUs = blurUs + mostBlurUs;
            return Times.between(steps, Step::atUs, atUs - reachUs, atUs + reachUs).stream()
                    .anyMatch(step -> !step.clock().equals(otherThanClock)
                            && Math.abs(step.atUs() - atUs) <= blurUs + step.blurUs());
        }
    }

    private final When when;
    private final Map<Source, Course> courses = new LinkedHashMap<>();
    private final List<Moment> moments = new ArrayList<>();
    private final Map<Source, List<Tuple>> contents = new HashMap<>();
    private long knownUs = -Spans.FOREVER_US;

    /** Each source's steps are in order, and the first of them is {@link Step#first}. */
    RoomTimeline(When when, Function<Source, List<Step>> stepsOf) {
        this.when = when;
        List<Change> changes = new ArrayList<>();
        for (Source source : when.sources()) {
            List<Step> steps = visible(source, stepsOf.apply(source));
            apply(new Change(source, steps.get(0)));
            steps = steps.subList(1, steps.size());
            steps.forEach(step -> changes.add(new Change(source, step)));
            courses.put(
                    source,
                    new Course(
                            steps, steps.stream().mapToLong(Step::blurUs).max().orElse(0)));
        }
        changes.sort(comparingLong(change -> change.step.atUs()));
        add(Step.first(null), when.on(contents));
        for (int index = 0; index < changes.size(); index++) {
            apply(changes.get(index));
            follow(changes.get(index).step, index + 1 < changes.size() ? changes.get(index + 1).step : null);
        }
    }

    /** The moment in force at the first time, and those that began up to the second. */
    public List<Moment> during(long fromUs, long untilUs) {
        int first = Math.max(0, Times.countUpTo(moments, Moment::atUs, fromUs) - 1);
        return moments.subList(first, Math.max(first + 1, Times.countUpTo(moments, Moment::atUs, untilUs)));
    }

    /** The moments that began after the first time, up to the second. */
    public List<Moment> after(long fromUs, long untilUs) {
        return Times.between(moments, Moment::atUs, fromUs + 1, untilUs);
    }

    /** The stretches between one sure {@code FALSE} and the next. Each match lies in one of them. */
    public List<Stretch> possible() {
        return stretches(truth -> truth != Truth.FALSE);
    }

    /** The stretches in which the lines held without any doubt. */
    public List<Stretch> sure() {
        return stretches(truth -> truth == Truth.TRUE);
    }

    private List<Stretch> stretches(Predicate<Truth> belongs) {
        List<Stretch> stretches = new ArrayList<>();
        int first = 0;
        for (int index = 0; index <= moments.size(); index++) {
            Moment moment = index < moments.size() ? moments.get(index) : null;
            if (moment == null || !belongs.test(moment.truth())) {
                if (first < index) {
                    stretches.add(new Stretch(moments.subList(first, index), moment));
                }
                first = index + 1;
            }
        }
        return stretches;
    }

    private List<Step> visible(Source source, List<Step> steps) {
        List<Step> visible = new ArrayList<>();
        Object last = null;
        for (Step step : steps) {
            Object appearance = when.appearance(source, step.tuples());
            if (!appearance.equals(last)) {
                visible.add(step);
            }
            last = appearance;
        }
        return visible;
    }

    private void apply(Change change) {
        contents.compute(change.source, (source, before) -> change.step.tuples());
        if (change.step.loggedUs() < Spans.FOREVER_US) {
            knownUs = Math.max(knownUs, change.step.loggedUs());
        }
    }

    private void follow(Step step, @Nullable Step next) {
        boolean together = next != null && next.atUs() == step.atUs();
        if (next != null && step.line() instanceof Attempt && step.line().equals(next.line())) {
            return;
        }
        When.Result result = when.on(contentsNear(step.atUs(), step.blurUs(), step.clock()));
        // A state that lasted no time may have passed unseen.
        boolean fleeting =
                together && result.truth() != moments.get(moments.size() - 1).truth();
        add(step, fleeting ? new When.Result(Truth.DOUBT, result.values()) : result);
        if (result.truth() == Truth.DOUBT) {
            settle(step, next == null ? Spans.FOREVER_US : next.atUs());
        }
    }

    /** Adds the moment at which the blur of every change so far has passed, unless the next change comes first. */
    private void settle(Step step, long nextUs) {
        long clearUs = step.atUs();
        for (Course course : courses.values()) {
            for (Step near : Times.between(course.steps, Step::atUs, step.atUs() - course.mostBlurUs, step.atUs())) {
                clearUs = Math.max(clearUs, near.atUs() + near.blurUs() + 1);
            }
        }
        When.Result result = clearUs < nextUs ? when.on(contentsNear(clearUs, 0, "")) : null;
        if (result != null && result.truth() != Truth.DOUBT) {
            moments.add(new Moment(clearUs, 0, result.truth(), result.values(), knownUs, step.line()));
        }
    }

    private Map<Source, List<Tuple>> contentsNear(long atUs, long blurUs, String clock) {
        Map<Source, List<Tuple>> known = new HashMap<>(contents);
        courses.forEach((source, course) -> {
            if (course.changesNear(atUs, blurUs, clock)) {
                known.remove(source);
            }
        });
        return known;
    }

    private void add(Step step, When.Result result) {
        moments.add(new Moment(step.atUs(), step.blurUs(), result.truth(), result.values(), knownUs, step.line()));
    }
}
