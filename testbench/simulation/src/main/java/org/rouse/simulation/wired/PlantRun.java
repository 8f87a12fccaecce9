package org.rouse.simulation.wired;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.platform.VirtualClock;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordLine;
import org.rouse.record.Recorder;
import org.rouse.simulation.WiredCampus;
import org.rouse.simulation.equipment.DrivePoint;
import org.rouse.simulation.equipment.SimulatedBridge;
import org.rouse.simulation.equipment.SimulatedController;
import org.rouse.simulation.equipment.SimulatedDrive;
import org.rouse.simulation.equipment.SimulatedEquipment;
import org.rouse.simulation.wired.PlantHistory.Move;
import org.rouse.simulation.wired.PlantHistory.PointName;
import org.rouse.simulation.wired.PlantHistory.Write;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** A plant room at work. It writes what its drives, its damper and its coordinators do into a history, and a story for people. */
final class PlantRun implements Recorder {
    static final List<Urgency> RANKS = List.of(Urgency.COMFORT, Urgency.NORMAL, Urgency.MANUAL, Urgency.SAFETY);
    private static final long RADIO_WRITE_US = 0;

    final VirtualClock clock = new VirtualClock(0);
    final PlantHistory history = new PlantHistory();
    final PlantRoom room;
    final WiredCampus site;
    final Map<String, SimulatedBridge> bridges = new HashMap<>();
    final List<String> story = new ArrayList<>();
    /** It is told of each write, as that reaches its output. */
    Consumer<Move> onWrite = move -> {};

    int commits;
    int aborts;

    private final Map<String, SimulatedEquipment> drives = new HashMap<>();
    private final Set<String> decided = new HashSet<>();
    /** Since when a person has had each point, until the gateway has read that. The point of local control stands for its whole drive. */
    private final Map<PointName, Long> unseenSinceUs = new HashMap<>();

    /** The writes that have yet to be read back. A person's change at such a point looks like a drive that is slow to follow. */
    private final Map<PointName, Long> unreadSinceUs = new HashMap<>();

    PlantRun(PlantRoom room, long seed) {
        this.room = room;
        SplittableRandom random = new SplittableRandom(seed);
        room.bridges.forEach((host, habits) -> bridges.put(host, new SimulatedBridge(clock, random.split(), habits)));
        for (DrawnDrive drawn : room.drives) {
            SimulatedDrive drive =
                    new SimulatedDrive(clock, random.split(), drawn.points, drawn.habits, new Watch(drawn.name));
            drive.restartAt(drawn.restartValue);
            drawn.outputs().stream()
                    .filter(point -> drawn.waitsInDoubt())
                    .forEach(point ->
                            history.waiting.put(new PointName(drawn.name, point.name()), point.shownAt() != null));
            drives.put(drawn.name, drive);
            story.add(drawn.name + ": " + drawn.habits + " behind " + room.bridges.get(drawn.host));
            requireNonNull(bridges.get(drawn.host)).attach(drawn.unit, drive);
            addOutputs(drawn, room.writeUs(drawn));
        }
        history.outputs.add(new PlantHistory.Output(new PointName(PlantRoom.DAMPER, "position"), 0, 0, RADIO_WRITE_US));
        site = new WiredCampus(clock, room.files(), bridges, seed, room.coordinators, this, this::decided);
        room.controllers.forEach(drawn -> install(drawn, random.split()));
    }

    private void install(DrawnController drawn, SplittableRandom random) {
        SimulatedController controller = new SimulatedController(
                clock, random, drawn.device, drawn.objects, drawn.habits, new Watch(drawn.name));
        drives.put(drawn.name, controller);
        story.add(drawn.name + ": " + drawn.habits + " at " + drawn.address + " with the slots " + drawn.slots);
        site.bacnet().attach(drawn.address, controller);
        addOutputs(drawn, drawn.writeUs());
    }

    private void addOutputs(DrawnEquipment drawn, long writeUs) {
        drawn.outputs()
                .forEach(point -> history.outputs.add(new PlantHistory.Output(
                        new PointName(drawn.name, point.name()),
                        point.isBoolean() ? 0 : drawn.initial,
                        DrawnDrive.slack(point),
                        writeUs)));
    }

    SimulatedController controller(DrawnController drawn) {
        return (SimulatedController) drive(drawn);
    }

    SimulatedEquipment drive(DrawnEquipment drawn) {
        return requireNonNull(drives.get(drawn.name));
    }

    void at(long atUs, Runnable action) {
        clock.after(atUs - clock.nowUs(), action);
    }

    void tell(String event) {
        story.add(OutputJudge.seconds(clock.nowUs()) + " " + event);
    }

    /** The answer may never come. */
    void ask(ShardRequest.Builder request, Consumer<ShardReply> then) {
        var unused = site.campus()
                .request(PlantRoom.BUILDING, request.build())
                .thenAccept(reply -> clock.execute(() -> then.accept(reply)));
    }

    void sense(DrawnEquipment drawn, double load) {
        drive(drawn).set("load", load);
        history.sensed
                .computeIfAbsent(new PointName(drawn.name, "load"), first -> new HashSet<>())
                .add(load);
    }

    /** A person sets an output at the panel, or throws the switch for local control. */
    void takeOver(DrawnDrive drawn, DrivePoint point, double value) {
        if (drive(drawn).value(point.name()) != value) {
            drive(drawn).set(point.name(), value);
            PointName name = new PointName(drawn.name, point.name());
            if (!unreadSinceUs.containsKey(name)) {
                unseenSinceUs.put(name, clock.nowUs());
            }
        }
    }

    void endLocalControl(DrawnDrive drawn, DrivePoint point) {
        drive(drawn).set(point.name(), 0);
        unseenSinceUs.remove(new PointName(drawn.name, point.name()));
        history.handBacks.add(new PlantHistory.HandBack(drawn.name, clock.nowUs()));
    }

    static double number(Value value) {
        return value instanceof Value.Decimal decimal
                ? decimal.number().doubleValue()
                : value.equals(Value.of(true)) ? 1 : 0;
    }

    static String point(Tuple tuple) {
        return ((Value.Text) tuple.get(0)).text();
    }

    @Override
    public void write(RecordLine line) {
        if (line instanceof RecordLine.ShownApplied shown) {
            if (history.appliedUs.putIfAbsent(new PlantHistory.Part(shown.txn(), shown.device()), shown.atUs())
                    == null) {
                tell(shown.device() + " is shown done with " + shown.txn());
            }
        } else if (line instanceof DeviceLine act && act.event() == DeviceLine.Event.ACT) {
            Tuple tuple = requireNonNull(act.tuple());
            new Watch(act.device()).written(point(tuple), act.atUs(), number(tuple.get(1)), number(tuple.get(1)));
        }
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}

    private void decided(Decision decision) {
        String txn = Protos.text(decision.getTxn());
        if (!decided.add(txn)) {
            return;
        }
        tell(txn + " (" + decision.getKey() + decision.getRule() + ") " + Protos.word(decision.getOutcome())
                + (decision.getOutcome() == Outcome.COMMITTED
                        ? ""
                        : ": " + decision.getBag() + " " + decision.getDetail()));
        if (decision.getOutcome() == Outcome.COMMITTED) {
            commits++;
        } else {
            aborts++;
        }
        if (decision.getReason() == Reason.UNREACHABLE) {
            history.unreached.add(new PlantHistory.Unreached(
                    decision.getBag(),
                    decision.getRule(),
                    decision.getBegunUs(),
                    clock.nowUs(),
                    PlantHistory.Awaited.of(decision.getDetail())));
        }
        if (decision.getDetail().contains("faulty or in manual override")) {
            history.refusals.add(new PlantHistory.Refusal(
                    decision.getKey(), decision.getBag(), decision.getBegunUs(), clock.nowUs()));
        }
        for (Op op : decision.getOpsList()) {
            if (op.getStage() == 0 && List.of(Verb.PUT, Verb.HOLD, Verb.RELEASE).contains(op.getVerb())) {
                Tuple tuple = Protos.tuple(op.getEntry().getTuple());
                history.commands.add(new PlantHistory.Command(
                        txn,
                        new PointName(op.getBag(), point(tuple)),
                        PlantHistory.Verb.valueOf(op.getVerb().name()),
                        tuple.size() > 1 ? number(tuple.get(1)) : 0,
                        RANKS.indexOf(op.getPriority()),
                        op.getOwner(),
                        op.getLastsMs() * 1_000,
                        decision.getProposedUs()));
            }
        }
    }

    private final class Watch implements SimulatedDrive.Observer {
        private final String device;

        Watch(String device) {
            this.device = device;
        }

        @Override
        public void written(String point, long sentUs, double written, double stands) {
            Move move = new Move(new PointName(device, point), clock.nowUs(), stands, new Write(sentUs, written));
            onWrite.accept(move);
            moved(move);
            unreadSinceUs.put(new PointName(device, point), clock.nowUs());
        }

        @Override
        public void changed(String point, double stands) {
            moved(new Move(new PointName(device, point), clock.nowUs(), stands, null));
        }

        @Override
        public void shown(DrivePoint point, long readUs) {
            PointName name = new PointName(device, point.name());
            unreadSinceUs.computeIfPresent(name, (same, writtenUs) -> writtenUs < readUs ? null : writtenUs);
            Long sinceUs = unseenSinceUs.get(name);
            if (sinceUs != null && sinceUs < readUs) {
                unseenSinceUs.remove(name);
                tell("the gateway reads what the person did to " + name);
                history.takeovers.add(new PlantHistory.Takeover(
                        device, point.kind() == DrivePoint.Kind.LOCAL ? null : point.name(), sinceUs, clock.nowUs()));
            }
        }

        private void moved(Move move) {
            unseenSinceUs.remove(move.output());
            history.moves.add(move);
            tell(move.output()
                    + (move.write() == null ? " changes to " : " is written, and stands at ")
                    + (float) move.stands());
        }
    }
}
