package org.rouse.shard.state;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.TxnId;
import org.rouse.rules.AbleLines;
import org.rouse.rules.Names;
import org.rouse.shard.proto.Delivery;

/** The parts of a shard's commits, in any building, that it did not know to be over at one moment. */
public final class UnfinishedParts {
    private final Map<TxnId, Set<String>> devices = new HashMap<>();
    private final Map<TxnId, Set<String>> unheardBuildings = new HashMap<>();

    UnfinishedParts(ShardState state) {

        state.devices.forEach((name, device) -> device.pending.values().forEach(part -> of(part.getTxn())
                .add(part.getCommittedAs().isEmpty() ? name : part.getCommittedAs())));
        state.staged.all().forEach(part -> of(part.getStage().getTxn()).add(StagedParts.nameInCommit(part)));
        state.deliveries.values().forEach(deliveries -> deliveries.forEach(this::note));
    }

    /** The devices that had yet to apply their parts of this commit. A restore goes on with a commit that has stages, so that has none. */
    public List<String> devicesOf(Decision decision) {
        if (Lists.any(decision.getOpsList(), op -> AbleLines.writtenStage(op.getStage()) > 0)) {
            return List.of();
        }
        Set<String> named = devices.getOrDefault(decision.getTxn(), Set.of());
        Set<String> unheard = unheardBuildings.getOrDefault(decision.getTxn(), Set.of());
        return decision.getOpsList().stream()
                .filter(op -> op.getNumber() > 0 && Ops.writes(op))
                .map(Op::getBag)
                .filter(device -> named.contains(device) || unheard.contains(Names.building(device)))
                .distinct()
                .toList();
    }

    private void note(Delivery delivery) {
        if (delivery.hasLast()) {
            of(delivery.getTxn()).addAll(delivery.getLast().getPendingList());
            of(delivery.getTxn()).addAll(delivery.getLast().getOverdueList());
        } else {
            unheardBuildings
                    .computeIfAbsent(delivery.getTxn(), any -> new HashSet<>())
                    .add(delivery.getBuilding());
        }
    }

    private Set<String> of(TxnId txn) {
        return devices.computeIfAbsent(txn, any -> new HashSet<>());
    }
}
