package org.rouse.launch.hosts;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.rouse.launch.fleet.RunClock;
import org.rouse.launch.proto.Beat;
import org.rouse.launch.proto.Cue;
import org.rouse.network.ThreadLoop;
import org.rouse.network.UdpPort;

/** The runner's end of every {@link RunnerLink}: it answers beats, and keeps each machine's latest. */
final class MachineRegistry implements AutoCloseable {
    private static final long ABSENT_US = 15_000_000;

    private final Map<String, Heard> heard = new ConcurrentHashMap<>();
    private final Set<String> names;
    private final ThreadLoop loop = ThreadLoop.start("roll");
    private final UdpPort port;
    private final long offsetUs;
    private volatile Cue cue;

    private record Heard(Beat beat, long atUs) {}

    MachineRegistry(Hosts hosts, Cue first, long offsetUs) throws IOException {
        this.offsetUs = offsetUs;
        cue = first;
        names = hosts.machines().stream()
                .filter(machine -> machine.role() != Machine.Role.RUNNER)
                .map(Machine::name)
                .collect(Collectors.toSet());
        port = UdpPort.bind(hosts.runner().address(), loop);
        port.listen(this::answer);
    }

    synchronized void announce(Cue.Stage stage) {
        cue = cue.toBuilder().setStage(stage).build();
    }

    synchronized void announceZero(long zeroUs) {
        cue = cue.toBuilder().setStage(Cue.Stage.PLAYING).setZeroUs(zeroUs).build();
    }

    List<String> unready() {
        Set<String> unready = new TreeSet<>(names);
        present().stream().filter(Beat::getReady).forEach(beat -> unready.remove(beat.getMachine()));
        return List.copyOf(unready);
    }

    /** The latest beat of each machine that has been heard lately. */
    List<Beat> present() {
        long sinceUs = RunClock.wallUs(offsetUs) - ABSENT_US;
        return heard.values().stream()
                .filter(last -> last.atUs() > sinceUs)
                .map(Heard::beat)
                .toList();
    }

    @Override
    public void close() {
        loop.close();
    }

    private void answer(InetSocketAddress from, byte[] datagram) {
        Beat beat;
        try {
            beat = Beat.parseFrom(datagram);
        } catch (InvalidProtocolBufferException notOurs) {
            return;
        }
        if (beat.getFormat() == RunnerLink.FORMAT && names.contains(beat.getMachine())) {
            long nowUs = RunClock.wallUs(offsetUs);
            Cue.Builder answer = cue.toBuilder().setBeatSentUs(beat.getSentUs()).setNowUs(nowUs);
            if (beat.getReady()) {
                answer.clearSites().clearRooms();
            }
            port.send(from, answer.build().toByteArray());
            heard.put(beat.getMachine(), new Heard(beat, nowUs));
        }
    }
}
