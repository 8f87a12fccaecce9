package org.rouse.simulation;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Resets;
import org.rouse.scenario.Request;
import org.rouse.scenario.Scenario;
import org.rouse.simulation.play.Cluster;

/**
 * A person who resets latches. When a latch stops a request, they send it again with the commits that the answer names. They insist on
 * some requests. With others they may give up, name too few, or take so long that the output has been latched anew.
 */
public final class ResettingOperator {
    private static final int MOST_RESETS = 4;
    private static final char MARK = '+';
    private static final List<Long> HESITATIONS_US = List.of(1_000L, 1_000L, 300_000L, 3_000_000L, 15_000_000L);

    private final SplittableRandom random;
    private final Predicate<Request> insistsOn;
    private final long hesitatesUntilUs;
    private final List<Request> sent = new ArrayList<>();
    private @Nullable SimulatedCampus campus;
    private long zeroUs;

    /** A client may send one key twice, and each reset of that may name other commits. */
    private int keys;

    /** After {@code hesitatesUntilUs} they send only what they insist on. */
    public ResettingOperator(long seed, Predicate<Request> insistsOn, long hesitatesUntilUs) {
        random = new SplittableRandom(~seed);
        this.insistsOn = insistsOn;
        this.hesitatesUntilUs = hesitatesUntilUs;
    }

    /** Call at time 0. */
    public void begin(SimulatedCampus running) {
        campus = running;
        zeroUs = running.loop().nowUs();
        running.attend(this);
    }

    /** The scenario with the requests that they have sent so far. */
    public Scenario addedTo(Scenario scenario) {
        return new Scenario(
                scenario.siteFiles(),
                scenario.site(),
                scenario.settings(),
                scenario.links(),
                scenario.stimuli(),
                Stream.concat(scenario.requests().stream(), sent.stream())
                        .sorted(comparingLong(Request::atUs))
                        .toList());
    }

    void answered(Request request, Cluster.Reply reply, Consumer<Request> send) {
        if (campus == null
                || reply.latchedBy().isEmpty()
                || request.key().chars().filter(letter -> letter == MARK).count() >= MOST_RESETS) {
            return;
        }
        boolean insists = insistsOn.test(request);
        List<String> names = insists || random.nextInt(4) > 0
                ? reply.latchedBy()
                : reply.latchedBy().subList(0, 1);
        long waitUs = insists ? 0 : HESITATIONS_US.get(random.nextInt(HESITATIONS_US.size()));
        Request reset = new Request(
                campus.loop().nowUs() + waitUs - zeroUs,
                request.key() + MARK + "reset-" + ++keys,
                request.deadline(),
                request.priority(),
                Resets.line(names) + "\n" + request.ops(),
                request.why());
        if (insists) {
            sent.add(reset);
            send.accept(reset);
        } else if (random.nextInt(4) > 0 && reset.atUs() < hesitatesUntilUs) {
            campus.loop().after(waitUs, () -> {
                sent.add(reset);
                send.accept(reset);
            });
        }
    }
}
