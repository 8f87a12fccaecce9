package org.rouse.coordinator.trends;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rouse.shard.recording.DeviceVisibility;
import org.rouse.shard.recording.TrendDates;
import org.rouse.shard.recording.TrendSample;
import org.rouse.tuples.Value;

/** Plays a series beside its device's sight, and tells what a person would have seen from one date up to another. */
final class Playback {
    private final TrendSample.Role role;
    private final TrendDates dates;
    private final long sinceDate;
    private final long since;
    private final long until;
    private final Viewer viewer;
    private final ArrayDeque<TrendSample> forecasts = new ArrayDeque<>();
    private @Nullable Value value;
    private @Nullable Value shown;
    private boolean isKnown;
    private boolean isSeen = true;
    private boolean hasBegun;
    private long unseenUntil;

    /** It is called in order of time, and first with the value at the start. */
    interface Viewer {
        /** The value from this tick on, or null for a gap. It is {@code carried} unless a sample brought it. */
        void stands(long tick, @Nullable Value value, boolean carried);

        void instant(long tick, Value value);
    }

    Playback(TrendSample.Role role, TrendDates dates, long sinceDate, long untilDate, Viewer viewer) {
        this.role = role;
        this.dates = dates;
        this.sinceDate = sinceDate;
        since = dates.firstTickAt(sinceDate);
        until = dates.firstTickAt(untilDate);
        this.viewer = viewer;
    }

    void play(List<TrendSample> samples, List<TrendSample> sights) {
        int nextSight = 0;
        for (TrendSample sample : samples) {
            if (sample.tick() >= until) {
                break;
            }
            nextSight = see(sights, nextSight, sample.tick(), sample.kind() == TrendSample.Kind.VALUE);
            reach(sample.tick());
            take(sample);
        }
        see(sights, nextSight, until - 1, false);
        reach(until - 1);
        // No tick may have a date in that time.
        beginBy(since);
    }

    /** Follows the sights up to a tick, and gives the place of the next. Of those of one tick only the last counts. */
    private int see(List<TrendSample> sights, int from, long tick, boolean hasANewValue) {
        int next = from;
        while (next < sights.size() && sights.get(next).tick() <= tick) {
            TrendSample sight = sights.get(next++);
            unseenUntil = Math.max(unseenUntil, dueTick(sight));
            if (next == sights.size() || sights.get(next).tick() > sight.tick()) {
                reach(sight.tick());
                isSeen = sight.tick() >= unseenUntil
                        && DeviceVisibility.valueOf(sight.text()).shows(role);
                // The value from before a gap must not be shown beside the one that ends it.
                if (!hasANewValue || sight.tick() < tick) {
                    show(sight.tick(), true, false);
                }
            }
        }
        return next;
    }

    private void reach(long tick) {
        while (!forecasts.isEmpty() && dueTick(forecasts.element()) <= tick) {
            TrendSample due = forecasts.remove();
            beginBy(dueTick(due));
            value = due.value();
            show(dueTick(due), false, false);
        }
        beginBy(tick);
    }

    private void take(TrendSample sample) {
        Value given = sample.value();
        switch (sample.kind()) {
            case VALUE -> {
                // A reading that a device kept through an outage shows that it was observing.
                boolean isReading = role == TrendSample.Role.SENSOR && given != null;
                boolean isCarried = !isReading && Objects.equals(given, value);
                forecasts.clear();
                value = given;
                isKnown = true;
                isSeen |= isReading;
                show(sample.tick(), isCarried, isReading);
            }
            case REMINDER -> {
                if (given == null || !isKnown) {
                    forecasts.clear();
                    value = given;
                    isKnown = false;
                    show(sample.tick(), true, false);
                }
            }
            case THEN -> forecasts.add(sample);
            case INSTANT -> {
                // A command's instant comes just before its value, which shows by itself if the gap has ended in that
                // tick.
                boolean isNews = role != TrendSample.Role.OUTPUT || (!isSeen && !Objects.equals(given, value));
                if (hasBegun && isNews) {
                    viewer.instant(dates.of(sample.tick()), requireNonNull(given));
                }
            }
        }
    }

    private void beginBy(long tick) {
        if (!hasBegun && tick >= since) {
            hasBegun = true;
            if (role != TrendSample.Role.EVENT) {
                viewer.stands(sinceDate, shown, true);
            }
        }
    }

    private void show(long tick, boolean carried, boolean evenIfTheSame) {
        Value visible = isSeen ? value : null;
        if (hasBegun && (evenIfTheSame || !Objects.equals(visible, shown))) {
            viewer.stands(dates.of(tick), visible, carried && visible != null);
        }
        shown = visible;
    }

    private static long dueTick(TrendSample forecast) {
        return forecast.tick() + forecast.delayTicks();
    }
}
