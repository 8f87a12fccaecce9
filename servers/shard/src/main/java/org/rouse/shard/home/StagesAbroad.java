package org.rouse.shard.home;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.messages.proto.TxnId;
import org.rouse.rules.Names;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.EarlierOutput;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.OrderAnswer;
import org.rouse.shard.proto.OrderQuestion;
import org.rouse.shard.proto.PassedStages;
import org.rouse.shard.proto.PeerMessage;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.state.LeftOut;

/**
 * Logs which of a left-out part's earlier stages in other buildings have been carried out, while its own device is still absent. Its
 * return then needs no answer from there, so it does not wait for a line that is down.
 */
final class StagesAbroad {
    private static final long ASK_EVERY_US = 5_000_000;

    private final LeaderContext context;
    private final Home home;
    /** By building, what the last question was about. */
    private final Map<String, Map<TxnId, Set<EarlierOutput>>> asked = new HashMap<>();

    private long id;
    private long nextUs;

    StagesAbroad(Home home) {
        context = home.context;
        this.home = home;
    }

    void askIfDue() {
        if (context.steadyUs() < nextUs) {
            return;
        }
        nextUs = context.steadyUs() + ASK_EVERY_US;
        id = context.uniqueId();
        asked.clear();
        for (String device : context.state().staged().leftOutDevices()) {
            LeftOut.owedTo(context.state(), device).forEach(this::note);
        }
        asked.forEach((building, byTxn) -> {
            Set<EarlierOutput> outputs = new LinkedHashSet<>();
            byTxn.values().forEach(outputs::addAll);
            home.peers.send(
                    building,
                    PeerMessage.newBuilder()
                            .setOrderQuestion(OrderQuestion.newBuilder()
                                    .setInquiry(id)
                                    .setIsRoutine(true)
                                    .addAllOutputs(outputs)));
        });
    }

    void answered(String building, OrderAnswer answer) {
        Map<TxnId, Set<EarlierOutput>> byTxn = answer.getQuestion().getInquiry() == id ? asked.remove(building) : null;
        if (byTxn == null || context.halted() != null) {
            return;
        }
        Set<EarlierOutput> awaited = new HashSet<>();
        answer.getAwaitedList().forEach(each -> awaited.add(each.getAsked()));
        byTxn.forEach((txn, outputs) -> {
            List<EarlierOutput> standing =
                    outputs.stream().filter(output -> !awaited.contains(output)).toList();
            if (!standing.isEmpty()) {
                context.log()
                        .recordLazily(Fact.newBuilder()
                                .setStagesStood(
                                        PassedStages.newBuilder().setTxn(txn).addAllOutputs(standing)));
            }
        });
    }

    private void note(StagedPart part) {
        for (EarlierOutput earlier : context.state().earlierStages().before(part.getStage())) {
            String building = Names.building(earlier.getDevice());
            if (!building.equals(context.building()) && home.peers.exists(building)) {
                asked.computeIfAbsent(building, any -> new LinkedHashMap<>())
                        .computeIfAbsent(part.getStage().getTxn(), any -> new LinkedHashSet<>())
                        .add(earlier);
            }
        }
    }
}
