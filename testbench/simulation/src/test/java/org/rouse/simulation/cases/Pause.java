package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.rouse.record.DeviceLine;

/**
 * Stops a transaction between its votes and its decision, and sends others meanwhile. The transaction gets one more
 * participant, a gate whose radio is jammed. At first X holds ("v", 10) and Y holds ("v", 20).
 *
 * <p>In lines, {@code X(10)} is short for the bag X and the pattern or tuple {@code ("v", 10)}.
 */
final class Pause {
    static final String PAUSED = "paused";
    /** Every vote but the gate's is in by now. */
    static final long VOTED_MS = 1_300;
    /** Soon enough that the gate is not given up for silent. */
    static final long RESUMED_MS = 1_700;

    private static final long BEGUN_MS = 1_000;
    private static final long DEADLINE_MS = 4_000;
    private static final String GATE = "a/gate";
    private static final Pattern SHORT_FORM = Pattern.compile("([XY])\\(");

    final Stage stage;
    private final Placement placement;
    private long nextMs = VOTED_MS;

    Pause(Path folder, Placement placement) {
        this.placement = placement;
        stage = new Stage(folder).actuators(GATE);
        if (placement.onDevices) {
            stage.device(placement.x, "slot", "10").device(placement.y, "slot", "20");
        } else {
            stage.rules(expand("bag X(10), (\"pin\")\nbag Y(20), (\"pin\")").replace(" (\"v\"", " holds (\"v\""));
        }
    }

    /** The paused transaction, which goes on to commit. */
    Pause pause(String lines) {
        return pause(lines, DEADLINE_MS);
    }

    /** The paused transaction, which the gate then refuses. */
    Pause pauseAndAbort(String lines) {
        stage.fault("at: " + (RESUMED_MS - 10) + "ms, do: override, target: device " + GATE);
        return pause(lines);
    }

    Pause pause(String lines, long deadlineMs) {
        StringBuilder all = new StringBuilder("put " + GATE + " (\"v\", 1); " + expand(lines));
        if (!placement.onDevices && placement != Placement.STORE_BOUND_LATE) {
            // Taking a token from a store bag has that whole bag bound before the votes.
            for (String bag : List.of(placement.x, placement.y)) {
                all.append("; get " + bag + " (\"pin\")");
            }
        }
        stage.fault("at: 900ms, do: jam, target: device " + GATE + ", for: " + (RESUMED_MS - 900) + "ms")
                .request(BEGUN_MS, PAUSED, deadlineMs, all.toString());
        return this;
    }

    /** Another transaction, sent during the pause and after those before it. */
    Pause meanwhile(String key, String lines) {
        stage.request(nextMs, key, DEADLINE_MS, expand(lines));
        nextMs += 100;
        return this;
    }

    Pause afterwards(String key, String lines) {
        stage.request(8_000, key, DEADLINE_MS, expand(lines));
        return this;
    }

    /** Fails unless the pause really happened. */
    Played play() {
        Played played = stage.play(9);
        assertThat(played.result(PAUSED).decidedUs()).isGreaterThan(VOTED_MS * 1000);
        assertThat(played.lines(GATE, DeviceLine.Event.LOCK)).allMatch(lock -> lock.atUs() > RESUMED_MS * 1000);
        if (placement.onDevices) {
            assertThat(played.lines(placement.x, DeviceLine.Event.LOCK).get(0).atUs())
                    .isLessThan(VOTED_MS * 1000);
        }
        return played;
    }

    String expand(String lines) {
        return SHORT_FORM
                .matcher(lines)
                .replaceAll(bag -> (bag.group(1).equals("X") ? placement.x : placement.y) + " (\"v\", ");
    }
}
