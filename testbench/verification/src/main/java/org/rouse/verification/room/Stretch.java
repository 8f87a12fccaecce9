package org.rouse.verification.room;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.verification.history.Spans;

/**
 * Some moments of a {@link RoomTimeline} that follow one another.
 *
 * @param end the moment after them, or null if they last to the end of the run
 */
public record Stretch(List<Moment> moments, @Nullable Moment end) {
    public Moment begin() {
        return moments.get(0);
    }

    public long earliestBeginUs() {
        return begin().atUs() - begin().blurUs();
    }

    public long latestBeginUs() {
        return begin().atUs() + begin().blurUs();
    }

    public long earliestEndUs() {
        return end == null ? Spans.FOREVER_US : end.atUs() - end.blurUs();
    }

    public long latestEndUs() {
        return end == null ? Spans.FOREVER_US : end.atUs() + end.blurUs();
    }
}
