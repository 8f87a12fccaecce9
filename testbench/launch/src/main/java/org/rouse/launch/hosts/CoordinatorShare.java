package org.rouse.launch.hosts;

import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.rouse.launch.fleet.RunClock;
import org.rouse.launch.proto.Beat;
import org.rouse.launch.proto.Cue;
import org.rouse.network.Credentials;
import org.rouse.node.CoordinatorShell;
import org.rouse.node.Threads;
import org.rouse.record.Attempt;
import org.rouse.record.RecordLine;
import org.rouse.record.Recorder;
import org.rouse.simulation.play.Play;
import org.rouse.simulation.play.RecordingListener;
import org.rouse.site.Place;

/** A machine that is one coordinator. The node feels steps of the system's time, and its record does not. */
final class CoordinatorShare {
    private CoordinatorShare() {}

    static void play(MachineShare share, Consumer<String> progress) throws IOException, InterruptedException {
        Machine machine = share.machine();
        try (Recorder recorder = share.openRecorder();
                RunnerLink link = new RunnerLink(share, recorder)) {
            LongSupplier runUs = () -> RunClock.wallUs(link.offsetUs());
            long systemToRunUs = runUs.getAsLong() - systemUs();
            // It starts on the run's clock, and follows every later step of the system's, as in production.
            LongSupplier steppedUs = () -> systemUs() + systemToRunUs;
            Recorder unskewed = new Unskewed(recorder, () -> steppedUs.getAsLong() - runUs.getAsLong());
            CoordinatorShell shell = CoordinatorShell.start(
                    new CoordinatorShell.Settings(
                            Credentials.coordinatorFolder(share.credentials(), machine.coordinator()),
                            share.data(),
                            share.hosts().coordinators(),
                            places(link.cue()),
                            link.cue().getReplicas(),
                            machine.address(),
                            machine.api(),
                            CoordinatorShell.Rigging.NONE),
                    new Threads(loop -> new RunClock(loop, steppedUs)),
                    new RecordingListener(unskewed, runUs, decision -> {}, CoordinatorShell::halt));
            shell.handOverAtExit(() -> link.cue().getStage().getNumber() < Cue.Stage.OVER_VALUE);
            progress.accept(machine.coordinatorName() + " serves the API on " + machine.apiUrl());
            while (link.next(Beat.newBuilder().setStopped(true))) {
                recorder.flush();
            }
        }
    }

    private static Map<String, Place> places(Cue cue) {
        return IntStream.range(0, cue.getSitesCount())
                .boxed()
                .collect(Collectors.toMap(
                        index -> Play.coordinator(index + 1),
                        index -> new Place(cue.getSites(index), cue.getRooms(index))));
    }

    private static long systemUs() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    /** An attempt began by its leader's clock, and of the replicas' lines the merge keeps the first, the leader's own. */
    private record Unskewed(Recorder recorder, LongSupplier skewUs) implements Recorder {
        @Override
        public void write(RecordLine line) {
            recorder.write(
                    line instanceof Attempt attempt
                            ? attempt.timed(attempt.begunUs() - skewUs.getAsLong(), attempt.decidedUs())
                            : line);
        }

        @Override
        public void flush() {
            recorder.flush();
        }

        @Override
        public void close() {
            recorder.close();
        }
    }
}
