package org.rouse.simulation.wired;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Answer;
import org.rouse.messages.proto.DeviceRow;
import org.rouse.messages.proto.HandBack;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.PartState;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.messages.proto.TupleData;
import org.rouse.messages.proto.Urgency;
import org.rouse.scenario.Stimulus;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.ApartOption;
import org.rouse.simulation.equipment.DrivePoint;
import org.rouse.tuples.Value;

/** The clients of a plant room: they send random commands, watch the list of devices, and hand back a drive that stays overridden. */
final class PlantClients {
    private static final long LOOK_EVERY_US = 1_000_000;
    private static final int LOOKS_BEFORE_HANDING_BACK = 7;
    private static final int DEADLINE_MS = 10_000;

    /** A slow drive takes this long over a part. Asking more of it would only show that. */
    private static final long SLOW_PART_US = 10 * DrawnDrive.SLOW_ANSWER_US;

    private final PlantRun plant;
    private final Dice dice;
    private final List<String> keys = new ArrayList<>();
    private final Map<String, Integer> looksOverridden = new HashMap<>();
    private final Map<String, String> healths = new HashMap<>();
    private long restUntilUs;

    PlantClients(PlantRun plant, Dice dice) {
        this.plant = plant;
        this.dice = dice;
    }

    /** Plans requests and changes in the room, some in bursts. Returns the moments of the requests. */
    List<Long> plan(long fromUs, long toUs) {
        List<Long> momentsUs = new ArrayList<>();
        for (long atUs = fromUs; atUs < toUs; atUs += (long) dice.exponential(dice.chance(0.3) ? 200_000 : 4_000_000)) {
            momentsUs.add(atUs);
            plant.at(atUs, this::act);
        }
        return momentsUs;
    }

    void watch() {
        Inspect.Builder list =
                Inspect.newBuilder().setView(Inspect.View.DEVICES).setLimit(100);
        plant.ask(
                ShardRequest.newBuilder().setInspect(list),
                reply -> reply.getInspection().getDevicesList().forEach(this::see));
        plant.clock.after(LOOK_EVERY_US, this::watch);
    }

    /** A dropped part is reported as done too, and only its key's answer tells the two apart. */
    void findDroppedParts() {
        for (String key : keys) {
            ShardRequest request = ShardRequest.newBuilder().setLookUp(key).build();
            Answer answer = plant.site
                    .await(plant.site.campus().request(PlantRoom.BUILDING, request))
                    .getAnswer();
            answer.getPartsList().stream()
                    .filter(part -> part.getState() == PartState.State.DROPPED)
                    .forEach(part -> plant.history.dropped.add(new PlantHistory.Part(
                            Protos.text(answer.getDecision().getTxn()), part.getDevice())));
        }
        plant.history.commands.stream()
                .filter(command -> !plant.history.appliedUs.containsKey(command.part()))
                .map(PlantHistory.Command::txn)
                .distinct()
                .forEach(this::findDroppedPartsOf);
    }

    /** A rule's commit has no key. */
    private void findDroppedPartsOf(String txn) {
        Inspect.Builder timeline = Inspect.newBuilder()
                .setView(Inspect.View.TIMELINE)
                .setSearch(txn)
                .setLimit(1);
        ShardRequest request = ShardRequest.newBuilder().setInspect(timeline).build();
        plant
                .site
                .await(plant.site.campus().request(PlantRoom.BUILDING, request))
                .getInspection()
                .getTimelinesList()
                .stream()
                .flatMap(row -> row.getDroppedList().stream())
                .forEach(device -> plant.history.dropped.add(new PlantHistory.Part(txn, device)));
    }

    private void act() {
        if (plant.room.drives.stream().anyMatch(DrawnDrive::isSlow)) {
            if (plant.clock.nowUs() < restUntilUs) {
                return;
            }
            restUntilUs = plant.clock.nowUs() + SLOW_PART_US;
        }
        if (dice.chance(0.1)) {
            boolean smokes = dice.chance(0.5);
            plant.tell("smoke: " + smokes);
            plant.site
                    .campus()
                    .cell(PlantRoom.GATEWAY)
                    .devices()
                    .stimulate(new Stimulus(1, 0, PlantRoom.SMOKE, "alarm", Value.of(smokes), List.of()));
            return;
        }
        DrawnEquipment drive = dice.pick(plant.room.equipment());
        plant.sense(drive, plant.room.equipment().indexOf(drive) * 10 + dice.between(1, 9));
        List<String> lines = new ArrayList<>();
        String lasts = dice.chance(0.8) ? " for " + dice.between(1, 8) + "s" : "";
        if (dice.chance(0.15)) {
            lines.add("rd " + drive.name + " (\"load\", < 100)");
        }
        for (DrivePoint point : dice.pick(drive.outputs(), dice.between(1, 3))) {
            lines.add(line(drive.name, point.name(), value(point), lasts));
        }
        DrawnEquipment other = dice.pick(plant.room.equipment());
        if (dice.chance(0.25) && !other.equals(drive)) {
            lines.add(line(other.name, "speed", value(other.outputs().get(0)), lasts));
        }
        if (dice.chance(0.35)) {
            lines.add(line(PlantRoom.DAMPER, "position", Integer.toString(10 * dice.between(2, 9)), lasts));
        }
        send(
                ApartOption.before(String.join("; ", lines)),
                dice.pick(List.of(Urgency.NORMAL, Urgency.NORMAL, Urgency.MANUAL, Urgency.SAFETY)));
    }

    private String line(String device, String point, String value, String lasts) {
        int form = dice.between(0, 9);
        String target = device + " (\"" + point + "\"";
        return form < 5
                ? "put " + target + ", " + value + ")" + (form < 4 ? " under holds" : "")
                : form < 9 ? "hold " + target + ", " + value + ")" + lasts : "release " + target + ")";
    }

    /** Few values, so that a point often returns to an earlier one. None is near a value that a person sets. */
    private String value(DrivePoint point) {
        if (point.isBoolean()) {
            return Boolean.toString(dice.chance(0.5));
        }
        boolean hasFractions = point.coding().type().isFloat() || point.coding().scale() < 1;
        return dice.chance(0.15) ? "0" : 20 * dice.between(1, 4) + (hasFractions ? ".3" : "");
    }

    private void send(String lines, Urgency urgency) {
        String key = "k" + (keys.size() + 1);
        keys.add(key);
        plant.history.requests.put(
                key,
                new PlantHistory.Request(Stream.of(lines.split("; ", -1))
                        .map(line -> line.split(" ", -1))
                        .filter(words -> !words[0].equals("rd"))
                        .collect(Collectors.toMap(
                                words -> words[1],
                                words -> words[0].equals("put") ? 0 : 1 + PlantRun.RANKS.indexOf(urgency),
                                Math::min))));
        plant.tell(key + " at " + Protos.word(urgency) + ": " + lines);
        Submit.Builder submit = Submit.newBuilder()
                .setKey(key)
                .setLines(lines)
                .setUrgency(urgency)
                .setDeadlineMs(DEADLINE_MS);
        plant.ask(ShardRequest.newBuilder().setSubmit(submit), reply -> {
            if (reply.hasMistake()) {
                throw new IllegalStateException(lines + ": " + reply.getMistake());
            }
        });
    }

    private void see(DeviceRow row) {
        String device = row.getName();
        plant.history.showings.add(new PlantHistory.Showing(
                device,
                plant.clock.nowUs(),
                row.getHealth(),
                byPoint(row.getTuplesList()),
                byPoint(row.getStandingList())));
        if (!row.getHealth().equals(healths.put(device, row.getHealth()))) {
            plant.tell(device + " shows " + row.getHealth());
        }
        if (!row.getHealth().equals("override")) {
            looksOverridden.remove(device);
        } else if (looksOverridden.merge(device, 1, Integer::sum) % LOOKS_BEFORE_HANDING_BACK == 0) {
            plant.tell("the operator hands back " + device);
            plant.history.handBacks.add(new PlantHistory.HandBack(device, plant.clock.nowUs()));
            plant.ask(
                    ShardRequest.newBuilder().setHandBack(HandBack.newBuilder().setDevice(device)), reply -> {});
        }
    }

    private static Map<String, Double> byPoint(List<TupleData> tuples) {
        return tuples.stream()
                .map(Protos::tuple)
                .collect(Collectors.toMap(PlantRun::point, tuple -> PlantRun.number(tuple.get(1))));
    }
}
