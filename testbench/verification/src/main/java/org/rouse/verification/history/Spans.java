package org.rouse.verification.history;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A set of stretches of time. */
public final class Spans {
    public static final long FOREVER_US = Long.MAX_VALUE / 4;
    static final Spans NONE = new Spans(List.of());
    static final Spans ALWAYS = new Spans(List.of(new Span(-FOREVER_US, FOREVER_US)));

    /** One stretch, with both ends. */
    public record Span(long fromUs, long toUs) {}

    private final List<Span> spans = new ArrayList<>();

    Spans(List<Span> overlapping) {
        for (Span span :
                overlapping.stream().sorted(comparingLong(Span::fromUs)).toList()) {
            int last = spans.size() - 1;
            if (last >= 0 && span.fromUs() <= spans.get(last).toUs()) {
                Span joined = spans.get(last);
                spans.set(last, new Span(joined.fromUs(), Math.max(joined.toUs(), span.toUs())));
            } else {
                spans.add(span);
            }
        }
    }

    public Spans union(Spans other) {
        if (spans.isEmpty() || other.spans.isEmpty()) {
            return spans.isEmpty() ? other : this;
        }
        return new Spans(Stream.concat(spans.stream(), other.spans.stream()).toList());
    }

    /** In order, and apart from each other. */
    public List<Span> spans() {
        return List.copyOf(spans);
    }

    /** This set with each stretch lasting so much longer. */
    public Spans lengthened(long byUs) {
        return new Spans(spans.stream()
                .map(span -> new Span(span.fromUs(), span.toUs() + byUs))
                .toList());
    }

    public boolean touches(long fromUs, long toUs) {
        int started = Times.countUpTo(spans, Span::fromUs, toUs);
        return started > 0 && spans.get(started - 1).toUs() >= fromUs;
    }

    public boolean covers(long fromUs, long toUs) {
        return touches(toUs, toUs) && startOfStretchUs(toUs) <= fromUs;
    }

    /** When the stretch of this set began in which a time lies. A time outside the set is returned as it is. */
    public long startOfStretchUs(long atUs) {
        return touches(atUs, atUs)
                ? spans.get(Times.countUpTo(spans, Span::fromUs, atUs) - 1).fromUs()
                : atUs;
    }

    /** The longest stretch between two times that lies outside this set. */
    public long longestGapUs(long fromUs, long toUs) {
        long longestUs = 0;
        long freeFromUs = fromUs;
        for (Span span : spans) {
            longestUs = Math.max(longestUs, Math.min(span.fromUs(), toUs) - freeFromUs);
            freeFromUs = Math.max(freeFromUs, span.toUs());
        }
        return Math.max(longestUs, toUs - freeFromUs);
    }

    /** When the first stretch of this length begins, from a time on, that lies outside this set. */
    public long firstGapUs(long fromUs, long lengthUs) {
        long freeFromUs = fromUs;
        for (Span span : spans) {
            if (span.fromUs() < freeFromUs + lengthUs) {
                freeFromUs = Math.max(freeFromUs, span.toUs());
            }
        }
        return freeFromUs;
    }

    /** How much of the time between two times lies in this set. */
    public long totalUs(long fromUs, long toUs) {
        return spans.stream()
                .mapToLong(span -> Math.max(0, Math.min(span.toUs(), toUs) - Math.max(span.fromUs(), fromUs)))
                .sum();
    }

    Spans intersection(Spans other) {
        List<Span> shared = new ArrayList<>();
        for (Span one : spans) {
            for (Span another : other.spans) {
                Span both = new Span(Math.max(one.fromUs(), another.fromUs()), Math.min(one.toUs(), another.toUs()));
                if (both.fromUs() <= both.toUs()) {
                    shared.add(both);
                }
            }
        }
        return new Spans(shared);
    }
}
