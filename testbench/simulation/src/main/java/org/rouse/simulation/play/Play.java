package org.rouse.simulation.play;

import java.time.Duration;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.rouse.gateway.Protocol;
import org.rouse.hardware.Agenda;
import org.rouse.platform.Loop;
import org.rouse.record.RecordLine;
import org.rouse.record.Recorder;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;

/**
 * One playing of a scenario on a started cluster. Everything is called on its loop.
 *
 * <pre>
 * joining  --(every device has joined)--> playing, from time 0; or it fails if joining stalls
 * playing  --(the duration is over)--> settling
 * settling --(idle for a while, or 60 s)--> the hardware stops, store bags are read, and the run's line is written
 * </pre>
 *
 * The hardware stops first, so that no firing can change a store bag after it has been read.
 */
public final class Play {
    private static final long SECOND_US = 1_000_000;
    private static final long SURVEY_PATIENCE_US = 3 * SECOND_US;
    private static final long SURVEY_GAP_US = SECOND_US / 2;
    private static final int SURVEYS_WHILE_PLAYING = 100;
    private static final long JOINING_STALLED_US = 120 * SECOND_US;
    /** Time for every process to hear when time 0 is. */
    private static final long LEAD_US = SECOND_US / 2;
    /** A last sample may still be crossing a bad path while everything looks idle. */
    private static final long IDLE_US = 5 * SECOND_US;

    private static final long STOPPING_PATIENCE_US = 60 * SECOND_US;
    private static final int BAG_TRIES = 10;

    private final Loop loop;
    private final Scenario scenario;
    private final Cluster cluster;
    private final Recorder recorder;
    private final Label label;
    private final Consumer<Progress> progress;
    private final Triggers triggers;
    private final Faults faults;
    private final Clients clients;
    private final long durationUs;
    private final CompletableFuture<RecordLine.Run> finished = new CompletableFuture<>();
    private Survey latest = Survey.NOTHING;
    private long notBeforeWallUs;
    private long zeroUs;
    private long zeroWallUs;
    private long changedAtUs;
    private boolean over;
    private boolean hasty;

    /** A shard that has only just got a leader may not know yet of a commit that another has made in its bags. */
    private int calmSurveys;

    /** How the record names this run: "run" or "sim", and the radio protocol. */
    public record Label(String mode, String protocol) {
        public static Label of(String mode, Protocol protocol) {
            return new Label(mode, protocol.name());
        }
    }

    public Play(
            Loop loop,
            Scenario scenario,
            Cluster cluster,
            Recorder recorder,
            Label label,
            Consumer<Progress> progress) {
        this.loop = loop;
        this.scenario = scenario;
        this.cluster = cluster;
        this.recorder = recorder;
        this.label = label;
        this.progress = progress;
        this.triggers = new Triggers(scenario.site());
        this.faults = new Faults(loop, scenario, cluster, recorder, triggers);
        this.clients = new Clients(loop, cluster, recorder);
        this.durationUs = scenario.settings().duration().toNanos() / 1000;
    }

    /** The name of the coordinator with this number, from 1. */
    public static String coordinator(int number) {
        return "coordinator-" + number;
    }

    /**
     * Completes with the run's last line, or fails with an {@link IllegalStateException} that says what went wrong.
     *
     * @param earliestZeroWallUs time 0 waits for this too; zero for no wait
     */
    public CompletableFuture<RecordLine.Run> start(long earliestZeroWallUs) {
        notBeforeWallUs = earliestZeroWallUs;
        zeroUs = loop.nowUs();
        changedAtUs = zeroUs;
        awaitJoining();
        return finished;
    }

    /**
     * Ends the run as soon after its duration as clients and faults are done, whatever rules are doing then. A run without
     * faults still settles, because its record is judged as settled.
     */
    public void hasten() {
        hasty = true;
    }

    /** For {@code when: locked}. */
    public void lockChanged(String device, long number, boolean held) {
        triggers.lockChanged(device, number, held);
    }

    /** For {@code when} faults: a replica has applied a rule's decision. Repeats are harmless. */
    public void decided(String rule, boolean committed, long proposedWallUs) {
        triggers.decided(rule, committed, proposedWallUs);
    }

    private void awaitJoining() {
        int joinedBefore = latest.joined();
        survey(Progress.Stage.JOINING, answered -> {
            int devices = scenario.site().devices().size();
            if (latest.joined() > joinedBefore) {
                changedAtUs = loop.nowUs();
            }
            if (answered && latest.joined() == devices) {
                begin();
            } else if (loop.nowUs() - changedAtUs > JOINING_STALLED_US) {
                fail("the run cannot start: " + latest.joined() + " of " + devices + " devices have joined, and none in"
                        + " the last two minutes; "
                        + (answered ? "check that links.csv gives each a path" : "some shard has no leader"));
            } else {
                loop.after(SURVEY_GAP_US, this::awaitJoining);
            }
        });
    }

    private void begin() {
        long leadUs = Math.max(LEAD_US, notBeforeWallUs - loop.wallUs());
        zeroUs = loop.nowUs() + leadUs;
        zeroWallUs = zeroUs + Agenda.wallOffsetUs(loop);
        cluster.playStimuli(zeroWallUs);
        faults.play(zeroUs);
        clients.play(zeroUs, scenario.requests());
        loop.after(leadUs, this::showPlaying);
        loop.after(leadUs + durationUs, () -> {
            changedAtUs = loop.nowUs();
            awaitSettling();
        });
        loop.after(leadUs + durationUs + Settings.SETTLING.toNanos() / 1000, this::end);
    }

    private void showPlaying() {
        if (loop.nowUs() < zeroUs + durationUs) {
            long gapUs = Math.max(SECOND_US, durationUs / SURVEYS_WHILE_PLAYING / SECOND_US * SECOND_US);
            survey(Progress.Stage.PLAYING, answered -> loop.after(gapUs, this::showPlaying));
        }
    }

    private void awaitSettling() {
        if (over) {
            return;
        }
        // A fault that has only just ended may have kept a commit from another shard's bags.
        boolean healed = faults.haveStruck() && faults.areOver() && faults.healedForUs() >= SECOND_US;
        // The final bags must have each commit from within the duration, and another shard hears of one a moment later.
        boolean told = loop.nowUs() >= zeroUs + durationUs + SURVEY_GAP_US;
        if (hasty && clients.areDone() && healed && told && calmSurveys >= 2) {
            end();
            return;
        }
        Survey before = latest;
        survey(Progress.Stage.SETTLING, answered -> {
            if (!(answered && latest.isIdle() && latest.equals(before) && clients.areDone() && faults.areOver())) {
                changedAtUs = loop.nowUs();
            }
            if (loop.nowUs() - changedAtUs >= IDLE_US) {
                end();
            } else {
                loop.after(SURVEY_GAP_US, this::awaitSettling);
            }
        });
    }

    private void survey(Progress.Stage stage, Consumer<Boolean> then) {
        Consumer<Boolean> showThen = answered -> {
            calmSurveys = answered && faults.areOver() ? calmSurveys + 1 : 0;
            progress.accept(new Progress(
                    stage,
                    Duration.ofNanos((loop.nowUs() - zeroUs) * 1000),
                    scenario.settings().duration(),
                    scenario.site().devices().size(),
                    latest));
            then.accept(answered);
        };
        TimedQuestion.await(
                loop,
                cluster.survey(),
                SURVEY_PATIENCE_US,
                survey -> {
                    latest = survey;
                    showThen.accept(true);
                },
                () -> showThen.accept(false));
    }

    private void end() {
        if (over) {
            return;
        }
        over = true;
        faults.stop();
        clients.stop();
        RecordLine.Run run = new RecordLine.Run(
                label.mode(), label.protocol(), scenario.settings().seed(), zeroWallUs, loop.wallUs());
        TimedQuestion.await(
                loop,
                cluster.stopHardware(),
                STOPPING_PATIENCE_US,
                stopped -> readNextBags(scenario.site().buildings().iterator(), run),
                () -> fail("the simulated hardware did not stop, so the record lacks its energy and bags"));
    }

    private void readNextBags(Iterator<String> buildings, RecordLine.Run run) {
        if (buildings.hasNext()) {
            readBags(buildings.next(), BAG_TRIES, () -> readNextBags(buildings, run));
        } else {
            recorder.write(run);
            recorder.flush();
            finished.complete(run);
        }
    }

    /** A shard that the scenario has left without a majority cannot tell its bags, and the record goes without. */
    private void readBags(String building, int triesLeft, Runnable then) {
        TimedQuestion.await(
                loop,
                cluster.storeBags(building),
                SURVEY_PATIENCE_US,
                bags -> {
                    bags.forEach(recorder::write);
                    then.run();
                },
                () -> loop.after(SURVEY_GAP_US, triesLeft == 1 ? then : () -> readBags(building, triesLeft - 1, then)));
    }

    private void fail(String why) {
        finished.completeExceptionally(new IllegalStateException(why));
    }
}
