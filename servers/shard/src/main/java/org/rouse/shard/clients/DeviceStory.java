package org.rouse.shard.clients;

import static org.rouse.messages.Protos.word;
import static org.rouse.shard.clients.Explainer.seconds;

import java.util.ArrayList;
import java.util.List;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Fitness;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.HealthFacts;
import org.rouse.shard.state.Ops;

/** What a person needs to know of a device besides its bag, which shows neither its health nor its holds. */
final class DeviceStory {
    private static final int DECISIONS_SEARCHED = 64;

    private DeviceStory() {}

    static List<String> of(DeviceSpec device, Tenure tenure, RecentDecisions recent) {
        DeviceState state = tenure.state().device(device.getName());
        List<String> facts = new ArrayList<>();
        facts.add("It is in the cell " + device.getCell() + ", and "
                + (state.incarnation() == 0
                        ? "has never joined."
                        : "last reported " + seconds(tenure.steadyUs() - state.sampledUs()) + " ago."));
        Fitness fitness = HealthFacts.shown(tenure.state(), device.getName());
        if (fitness != null) {
            facts.add("Its health is " + fitness + ".");
        }
        state.holds().forEach(hold -> facts.add(held(hold) + " until a release, whatever its bag shows."));
        facts.addAll(timedHolds(device.getName(), tenure.loop().wallUs(), recent));
        state.pending()
                .values()
                .forEach(part -> facts.add("Its part of " + Protos.text(part.getTxn()) + " has been pending for "
                        + seconds(tenure.steadyUs() - part.getSinceSteadyUs()) + "."));
        return facts;
    }

    /** The device times these, and the shard's state has no trace of them. Its recent decisions have. */
    private static List<String> timedHolds(String device, long nowUs, RecentDecisions recent) {
        List<String> facts = new ArrayList<>();
        List<Op> later = new ArrayList<>();
        for (Decision decision : recent.newest(one -> !claims(one, device).isEmpty(), DECISIONS_SEARCHED)) {
            List<Op> claims = claims(decision, device);
            for (int index = claims.size() - 1; index >= 0; index--) {
                Op claim = claims.get(index);
                long leftUs = decision.getProposedUs() + claim.getLastsMs() * 1000 - nowUs;
                if (claim.getLastsMs() > 0 && leftUs > 0 && later.stream().noneMatch(op -> Ops.replaces(op, claim))) {
                    facts.add(held(claim) + " by " + Protos.text(decision.getTxn()) + " for about another "
                            + seconds(leftUs) + ", unless it has lost power since.");
                }
                later.add(claim);
            }
        }
        return facts;
    }

    private static List<Op> claims(Decision decision, String device) {
        return decision.getOpsList().stream()
                .filter(op -> (op.getVerb() == Verb.HOLD || op.getVerb() == Verb.RELEASE)
                        && op.getStage() == 0
                        && op.getBag().equals(device))
                .toList();
    }

    private static String held(Op hold) {
        return Protos.tuple(hold.getEntry().getTuple()) + " is held at the priority " + word(hold.getPriority());
    }
}
