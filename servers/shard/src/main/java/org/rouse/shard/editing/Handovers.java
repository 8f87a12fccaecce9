package org.rouse.shard.editing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.rouse.messages.CellAddress;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.leading.ShardSender;
import org.rouse.shard.proto.Counters;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.HandedOver;
import org.rouse.shard.proto.Handover;
import org.rouse.shard.proto.PeerMessage;
import org.rouse.shard.state.UnitCounters;

/**
 * Passes a unit from one building's shard to another's. It keeps its key and its address, so the new shard serves it only once the
 * old one has logged a plan without it, and goes on from above that one's {@link UnitCounters counters}.
 */
public final class Handovers {
    private static final long ASK_EVERY_US = 200_000;

    private final LeaderContext context;
    private final ShardSender peers;
    private final Cells cells;
    private final List<DeviceSpec> awaited = new ArrayList<>();
    /** By building, for the plan in force. */
    private final Map<String, Counters> answers = new HashMap<>();

    private long askedUs = Long.MIN_VALUE / 2;

    public Handovers(LeaderContext context, ShardSender peers, Cells cells) {
        this.context = context;
        this.peers = peers;
        this.cells = cells;
    }

    public void followPlan() {
        answers.clear();
        awaited.clear();
        for (DeviceSpec device : context.plan().devices().values()) {
            if (context.state().device(device.getName()).awaitsHandover()) {
                awaited.add(device);
            }
        }
    }

    public void tick() {
        context.ticker().briskIf(!awaited.isEmpty());
        if (awaited.isEmpty() || context.steadyUs() - askedUs < ASK_EVERY_US) {
            return;
        }
        askedUs = context.steadyUs();
        Map<String, Handover.Builder> questions = new TreeMap<>();
        for (DeviceSpec device : awaited) {
            for (String building : device.getFormerBuildingsList()) {
                if (!answers.containsKey(building)) {
                    questions
                            .computeIfAbsent(
                                    building, any -> Handover.newBuilder().setVersion(version()))
                            .addUnitsBuilder()
                            .setCell(device.getCell())
                            .setAddress(device.getAddress());
                }
            }
        }
        questions.forEach((building, question) ->
                peers.sendAgain(building, PeerMessage.newBuilder().setHandover(question)));
    }

    public void heard(String building, Handover message) {
        if (!message.hasCounters()) {
            answer(building, message);
        } else if (message.getVersion() == version()) {
            answers.put(building, message.getCounters());
            takeOver();
        }
    }

    private void answer(String building, Handover question) {
        Set<CellAddress> asked = question.getUnitsList().stream()
                .map(unit -> new CellAddress(unit.getCell(), unit.getAddress()))
                .collect(Collectors.toSet());
        if (context.plan().devices().values().stream().map(CellAddress::of).noneMatch(asked::contains)) {
            Handover.Builder answer = Handover.newBuilder()
                    .setVersion(question.getVersion())
                    .setCounters(UnitCounters.highest(context.state()));
            context.log()
                    .afterBarrier(
                            () -> peers.send(building, PeerMessage.newBuilder().setHandover(answer)));
        }
    }

    private void takeOver() {
        List<String> free =
                awaited.stream().filter(this::isFree).map(DeviceSpec::getName).toList();
        if (!free.isEmpty()) {
            awaited.removeIf(this::isFree);
            Counters used = answers.values().stream().reduce(Counters.getDefaultInstance(), UnitCounters::higher);
            context.log()
                    .record(Fact.newBuilder()
                            .setHandedOver(
                                    HandedOver.newBuilder().addAllDevices(free).setCounters(used)));
            cells.followPlan();
        }
    }

    private boolean isFree(DeviceSpec device) {
        return answers.keySet().containsAll(device.getFormerBuildingsList());
    }

    private long version() {
        return context.plan().source().getVersion();
    }
}
