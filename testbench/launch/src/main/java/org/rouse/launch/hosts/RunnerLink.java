package org.rouse.launch.hosts;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.rouse.launch.fleet.RunClock;
import org.rouse.launch.fleet.RunFailure;
import org.rouse.launch.proto.Beat;
import org.rouse.launch.proto.Cue;
import org.rouse.record.RecordLine;
import org.rouse.record.Recorder;

/** A machine's line to the runner, from which it learns the run's stage and clock. It is used by one thread. */
final class RunnerLink implements AutoCloseable {
    static final int FORMAT = 1;
    private static final int DATAGRAM_BYTES = 65_507;

    private static final int FIRST_BEATS = 12;
    private static final int FIRST_BEATS_GAP_MS = 40;
    private static final int ANSWER_PATIENCE_MS = 500;
    private static final long SILENCE_US = 600_000_000;

    private final MachineShare share;
    private final Recorder recorder;
    private final DatagramSocket socket = new DatagramSocket();
    private final HostClockBounds bounds = new HostClockBounds();
    private final long offsetUs;
    private volatile Cue cue = Cue.getDefaultInstance();
    private RecordLine.@Nullable Clock written;

    /** Waits for the runner, and measures the clock. */
    RunnerLink(MachineShare share, Recorder recorder) throws IOException, InterruptedException {
        this.share = share;
        this.recorder = recorder;
        socket.connect(share.hosts().runner().address());
        socket.setSoTimeout(ANSWER_PATIENCE_MS);
        for (int beat = 0; beat < FIRST_BEATS; beat++) {
            Thread.sleep(FIRST_BEATS_GAP_MS);
            exchange(Beat.newBuilder());
        }
        offsetUs = bounds.offsetUs();
        recordClock();
    }

    /** For a {@link RunClock}. It stays as first measured, and what is learnt later goes into the record. */
    long offsetUs() {
        return offsetUs;
    }

    Cue cue() {
        return cue;
    }

    /** Waits for the next cue, and says whether the run goes on. The runner gets about 1,000 beats a second at most. */
    boolean next(Beat.Builder beat) throws IOException, InterruptedException {
        Thread.sleep(Math.max(200, share.hosts().machines().size()));
        exchange(beat.setReady(true));
        recordClock();
        if (cue.getStage() == Cue.Stage.FAILED) {
            throw new RunFailure("the runner has given up; its output says why");
        }
        return cue.getStage() != Cue.Stage.OVER;
    }

    @Override
    public void close() {
        socket.close();
    }

    private void recordClock() {
        RecordLine.Clock clock = new RecordLine.Clock(bounds.offsetUs() - offsetUs, bounds.uncertaintyUs());
        if (!clock.equals(written)) {
            written = clock;
            recorder.write(clock);
            recorder.flush();
        }
    }

    private void exchange(Beat.Builder beat) throws InterruptedException {
        long sinceUs = RunClock.wallUs(0);
        while (!tryExchange(beat.setFormat(FORMAT).setMachine(share.machine().name()))) {
            if (RunClock.wallUs(0) - sinceUs > SILENCE_US) {
                throw new RunFailure("the runner at " + share.hosts().runner().address()
                        + " has not answered for ten minutes; start it, with the same release and hosts file");
            }
            Thread.sleep(ANSWER_PATIENCE_MS);
        }
    }

    private boolean tryExchange(Beat.Builder beat) {
        long sentUs = RunClock.wallUs(0);
        byte[] bytes = beat.setSentUs(sentUs).build().toByteArray();
        try {
            socket.send(new DatagramPacket(bytes, bytes.length));
            while (RunClock.wallUs(0) - sentUs < ANSWER_PATIENCE_MS * 1_000L) {
                DatagramPacket packet = new DatagramPacket(new byte[DATAGRAM_BYTES], DATAGRAM_BYTES);
                socket.receive(packet);
                long receivedUs = RunClock.wallUs(0);
                Cue answer = Cue.parseFrom(ByteBuffer.wrap(packet.getData(), 0, packet.getLength()));
                if (answer.getBeatSentUs() == sentUs) {
                    bounds.add(sentUs, answer.getNowUs(), receivedUs);
                    cue = answer;
                    return true;
                }
            }
            return false;
        } catch (IOException lostOrGarbled) {
            return false;
        }
    }
}
