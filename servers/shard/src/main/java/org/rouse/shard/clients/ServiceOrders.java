package org.rouse.shard.clients;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Explanation;
import org.rouse.messages.proto.HoldRow;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.SafetyRule;
import org.rouse.messages.proto.ServiceMark;
import org.rouse.messages.proto.ServiceOrder;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.AbleLines;
import org.rouse.rules.Durations;
import org.rouse.rules.Names;
import org.rouse.shard.inspect.HoldRows;
import org.rouse.shard.inspect.Stamps;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.state.LeftOut;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.Ops;
import org.rouse.shard.state.SafetyNeeds;
import org.rouse.shard.state.ServiceMarks;

/** Takes devices out of service for operators, and puts them back on their word or when the time is up. Each change goes into the audit. */
public final class ServiceOrders {
    private final LeaderContext context;
    private final Consumer<DeviceSpec> onChange;
    private final Consumer<String> onTakenOut;

    public ServiceOrders(LeaderContext context, Consumer<DeviceSpec> onChange, Consumer<String> onTakenOut) {
        this.onTakenOut = onTakenOut;
        this.context = context;
        this.onChange = onChange;
    }

    /** The answer is an explanation, whose facts say what holds the device and what it is owed. */
    public void request(ServiceOrder order, Consumer<ShardReply> reply) {
        DeviceSpec device = context.plan().devices().get(order.getDevice());
        String mistake = device == null ? null : objection(order, device);
        ShardReply.Builder answer = ShardReply.newBuilder();
        if (device == null) {
            answer.setNotFound("the site has no device " + Names.quoted(order.getDevice()));
        } else if (mistake != null) {
            answer.setMistake(mistake);
        } else {
            if (order.getForMs() > 0) {
                takeOut(order, device);
            } else if (context.state().serviceMarks().of(device.getName()) != null) {
                putBack(device, order.getBy(), order.getWhy());
            }
            answer.setExplanation(Explanation.newBuilder().addAllFacts(DeviceStory.of(device, context)));
        }
        context.log().afterBarrier(() -> reply.accept(answer.build()));
    }

    public void tick() {
        for (ServiceMark mark : List.copyOf(context.state().serviceMarks().all())) {
            DeviceSpec device = context.plan().devices().get(mark.getDevice());
            if (mark.getUntilSteadyUs() > context.steadyUs()) {
                context.ticker().within(mark.getUntilSteadyUs() - context.steadyUs());
            } else if (device != null) {
                putBack(device, "", "its time was up");
            } else {
                context.recordAction("", "its time was up", "in-service", mark.getDevice(), "it has left the site");
                context.log()
                        .record(Fact.newBuilder()
                                .setServiceMarked(ServiceMark.newBuilder().setDevice(mark.getDevice())));
            }
        }
    }

    private @Nullable String objection(ServiceOrder order, DeviceSpec device) {
        if (context.clusterVersion() < AbleLines.CLUSTER_VERSION) {
            return AbleLines.NOT_YET_OUT_OF_SERVICE;
        }
        ServiceMark mark = context.state().serviceMarks().of(device.getName());
        if (order.hasShown()
                && !order.getShown().equals(Stamps.ofService(mark, HoldRows.of(context, device.getName())))) {
            return Stamps.CHANGED + (mark == null ? "it is in service" : ServiceMarks.words(mark));
        }
        if (order.getForMs() == 0) {
            return device.getOutOfService() && mark == null
                    ? "devices.csv marks " + device.getName() + " out of service; clear that cell, and apply the site"
                    : null;
        }
        if (order.getWhy().isBlank()) {
            return "a device is taken out of service only with a reason; give --why";
        }
        for (SafetyRule rule : order.getMayDisarm()
                ? List.<SafetyRule>of()
                : SafetyNeeds.in(context.plan().source())) {
            if (rule.getDevicesList().contains(device.getName())) {
                return "the safety rule " + rule.getName() + " uses " + device.getName()
                        + ", so only an admin, or somebody who may use the priority safety there, can take it out of service";
            }
        }
        return null;
    }

    private void takeOut(ServiceOrder order, DeviceSpec device) {
        String detail = "for " + Durations.print(Duration.ofMillis(order.getForMs()))
                + (order.getLeaveOut() ? ", left out of all commands" : "");
        context.recordAction(order.getBy(), order.getWhy(), "out-of-service", device.getName(), detail);
        record(
                device,
                ServiceMark.newBuilder()
                        .setBy(order.getBy())
                        .setWhy(order.getWhy())
                        .setLeaveOut(order.getLeaveOut())
                        .setUntilSteadyUs(context.steadyUs() + order.getForMs() * 1000));
        onTakenOut.accept(device.getName());
    }

    /** A hold that nobody has released may be older than anyone remembers, so somebody has to see it. */
    private void putBack(DeviceSpec device, String by, String why) {
        List<String> holds = HoldRows.of(context, device.getName()).stream()
                .filter(hold -> !isReleased(hold))
                .map(hold -> DeviceStory.held(hold, context.loop().wallUs()))
                .toList();
        context.recordAction(by, why, "in-service", device.getName(), String.join("; ", holds));
        record(device, ServiceMark.newBuilder());
        if (!holds.isEmpty()) {
            context.log()
                    .record(Fact.newBuilder()
                            .setRaised(Alarm.newBuilder()
                                    .setKind("returned")
                                    .setSubject(device.getName())
                                    .setText("it is back in service, and " + holds.get(0)
                                            + (holds.size() > 1 ? " (and " + (holds.size() - 1) + " more)" : ""))
                                    .setSinceUs(context.loop().wallUs())));
        }
    }

    private boolean isReleased(HoldRow hold) {
        return Lists.any(
                LeftOut.owedTo(context.state(), hold.getDevice()),
                part -> Lists.any(part.getOpsList(), op -> ends(op, hold)));
    }

    private static boolean ends(Op op, HoldRow hold) {
        return op.getVerb() == Verb.RELEASE
                && Ops.point(op).equals(hold.getPoint())
                && op.getOwner().equals(hold.getOwner())
                && op.getPriority().name().equalsIgnoreCase(hold.getPriority());
    }

    private void record(DeviceSpec device, ServiceMark.Builder mark) {
        context.log().record(Fact.newBuilder().setServiceMarked(mark.setDevice(device.getName())));
        onChange.accept(device);
        context.wakeups().signal(device.getName());
        context.ticker().within(0);
    }
}
