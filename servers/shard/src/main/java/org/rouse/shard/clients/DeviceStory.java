package org.rouse.shard.clients;

import static org.rouse.shard.clients.Explainer.seconds;

import java.util.ArrayList;
import java.util.List;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.HoldRow;
import org.rouse.messages.proto.ServiceMark;
import org.rouse.rules.Fitness;
import org.rouse.shard.inspect.HoldRows;
import org.rouse.shard.inspect.LatchRows;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.EarlierOutput;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.HealthFacts;
import org.rouse.shard.state.LeftOut;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.Ops;
import org.rouse.shard.state.ServiceMarks;
import org.rouse.shard.state.ShardState;
import org.rouse.tuples.Tuple;

/** What a person needs to know of a device besides its bag, which shows neither its health nor its holds. */
final class DeviceStory {

    private DeviceStory() {}

    static List<String> of(DeviceSpec device, LeaderContext context) {
        DeviceState state = context.state().device(device.getName());
        List<String> facts = new ArrayList<>();
        facts.add("It is in the cell " + device.getCell() + ", and "
                + (state.incarnation() == 0
                        ? "has never joined."
                        : "last reported " + seconds(context.steadyUs() - state.sampledUs()) + " ago."));
        Fitness fitness =
                HealthFacts.toAPerson(context.state(), device, HealthFacts.shown(context.state(), device.getName()));
        if (fitness != null) {
            facts.add("Its health is " + fitness + ".");
        }
        ServiceMark mark = context.state().serviceMarks().of(device.getName());
        if (mark != null) {
            facts.add("For another " + seconds(mark.getUntilSteadyUs() - context.steadyUs()) + ", "
                    + ServiceMarks.words(mark));
        }
        HoldRows.of(context, device.getName())
                .forEach(hold -> facts.add(held(hold, context.loop().wallUs())
                        + (hold.getInForce() ? ", whatever its bag shows." : ", below another hold.")));
        HoldRows.endedUnseen(context, device)
                .forEach(held -> facts.add(
                        "The time of its hold at " + Protos.tuple(held) + " is up, but it has not confirmed the end."));
        LatchRows.of(context, device.getName())
                .forEach(latch -> facts.add(Tuple.point(latch.getPoint(), Protos.value(latch.getValue()))
                        + (latch.getOwed() ? " is going to be latched by " : " is latched by ")
                        + (latch.getRule().isEmpty() ? "a safety request" : "the safety rule " + latch.getRule())
                        + ". To reset it, begin a request with: resets " + latch.getTxn()));
        state.pending()
                .values()
                .forEach(part -> facts.add("Its part of " + Protos.text(part.getTxn()) + " has been pending for "
                        + seconds(context.steadyUs() - part.getSinceSteadyUs()) + "."));
        LeftOut.owedTo(context.state(), device.getName())
                .forEach(part -> facts.add("It is owed a command: " + owed(context.state(), part) + "."));
        return facts;
    }

    /** A part that was left out, and what keeps it from the device. */
    static String owed(ShardState state, StagedPart part) {
        Fitness absence = LeftOut.absence(state, part.getBag());
        return Protos.text(part.getStage().getTxn()) + " went ahead without '" + LeftOut.words(part) + "', which "
                + (absence == null
                        ? whyStillOwed(state, part)
                        : "is delivered when the device returns; its health is " + absence);
    }

    private static String whyStillOwed(ShardState state, StagedPart part) {
        if (part.getOpsList().stream()
                .allMatch(op -> Lists.any(
                        state.device(part.getBag()).output(Ops.point(op)).holds(),
                        hold -> LeftOut.liesBeneath(op, hold.getOp())))) {
            return "follows when the newer hold of its priority ends";
        }
        return state.earlierStages().before(part.getStage()).stream()
                .map(EarlierOutput::getDevice)
                .filter(device -> !state.plan().owns(device)
                        || (LeftOut.absence(state, device) == null
                                && !device.equals(part.getBag())
                                && LeftOut.isBehind(state, device)))
                .findFirst()
                .map(device ->
                        "may be waiting for its earlier stage on " + device + "; if not, the device's history says why")
                .orElse("could not be delivered yet; the device's history says why");
    }

    static String held(HoldRow hold, long nowUs) {
        return Tuple.point(hold.getPoint(), Protos.value(hold.getValue())) + " is held"
                + (hold.getOwner().isEmpty() ? "" : " by " + hold.getOwner())
                + " at the priority " + hold.getPriority()
                + (hold.getUntilUs() == 0
                        ? " until a release"
                        : hold.getUntilUs() > nowUs
                                ? " for another " + seconds(hold.getUntilUs() - nowUs)
                                : " past its time, until the device can be told");
    }
}
