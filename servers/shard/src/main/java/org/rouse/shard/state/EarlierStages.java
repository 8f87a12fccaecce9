package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Stage;
import org.rouse.messages.proto.TxnId;
import org.rouse.rules.AbleLines;
import org.rouse.shard.proto.EarlierOutput;
import org.rouse.shard.proto.PassedStages;
import org.rouse.shard.proto.StagedPart;

/**
 * The outputs that a commit's later stages have gone on without, for as long as this shard has a part of that commit. The parts that were
 * left out cannot tell, since a newer command may take their place. An output in another building is kept if it may have been left out.
 */
public final class EarlierStages {
    private static final int HEAP_BYTES_EACH = 192;

    private final ShardState state;
    private final Map<TxnId, List<EarlierOutput>> byTxn = new LinkedHashMap<>();
    private long outputs;

    EarlierStages(ShardState state) {
        this.state = state;
    }

    /** Those that come before this stage, which may be one that is left out. */
    public List<EarlierOutput> before(Stage stage) {
        int written = AbleLines.writtenStage(stage.getNumber());
        return Lists.only(byTxn.getOrDefault(stage.getTxn(), List.of()), output -> output.getStage() < written);
    }

    /** The commands that the home of a commit has in other buildings, if any of its commands may be left out. */
    List<EarlierOutput> abroad(List<Op> ops) {
        if (!Lists.any(ops, op -> op.getIfAble() || !op.getLeftOut().isEmpty())) {
            return List.of();
        }
        return ops.stream()
                .filter(op -> Ops.writes(op)
                        && (op.getNumber() > 0
                                || op.getIfAble()
                                || !op.getLeftOut().isEmpty())
                        && !state.plan.owns(op.getBag()))
                .map(op -> output(op.getBag(), Ops.point(op), AbleLines.writtenStage(op.getStage())))
                .toList();
    }

    /** Call it once the parts of a commit with {@code then}, or those that its follow-up has left out, have been added. */
    void note(TxnId txn, List<Op> ops, List<EarlierOutput> abroad) {
        if (state.factVersion < LeftOut.CATCH_UP_VERSION
                || (abroad.isEmpty() && !Lists.any(ops, op -> AbleLines.isOwed(op.getStage())))) {
            return;
        }
        List<StagedPart> parts = state.staged.of(txn);
        List<EarlierOutput> passed = new ArrayList<>(abroad);
        int last = 0;
        for (StagedPart part : parts) {
            last = Math.max(last, part.getStage().getNumber());
            if (part.getIsPassed()) {
                passed.add(output(part.getBag(), "", part.getStage().getNumber()));
            }
        }
        for (StagedPart part : leftOutBy(txn, ops)) {
            int stage = AbleLines.writtenStage(part.getStage().getNumber());
            last = Math.max(last, stage);
            part.getOpsList().forEach(op -> passed.add(output(part.getBag(), Ops.point(op), stage)));
        }
        Set<EarlierOutput> kept = new LinkedHashSet<>(byTxn.getOrDefault(txn, List.of()));
        int lastStage = last;
        kept.addAll(Lists.only(passed, output -> output.getStage() < lastStage));
        if (!kept.isEmpty()) {
            put(txn, List.copyOf(kept));
        }
    }

    void stood(PassedStages standing) {
        Set<EarlierOutput> gone = Set.copyOf(standing.getOutputsList());
        List<EarlierOutput> rest =
                Lists.only(byTxn.getOrDefault(standing.getTxn(), List.of()), output -> !gone.contains(output));
        if (rest.isEmpty()) {
            forget(standing.getTxn());
        } else {
            put(standing.getTxn(), List.copyOf(rest));
        }
    }

    /** The shard has no part of the commit any more. */
    void forget(TxnId txn) {
        List<EarlierOutput> gone = byTxn.remove(txn);
        outputs -= gone == null ? 0 : gone.size();
    }

    void rename(Map<String, String> renames) {
        byTxn.replaceAll((txn, earlier) -> earlier.stream()
                .map(output -> output.toBuilder()
                        .setDevice(renames.getOrDefault(output.getDevice(), output.getDevice()))
                        .build())
                .toList());
    }

    long heapBytes() {
        return outputs * HEAP_BYTES_EACH;
    }

    List<PassedStages> image() {
        return byTxn.entrySet().stream()
                .map(each -> PassedStages.newBuilder()
                        .setTxn(each.getKey())
                        .addAllOutputs(each.getValue())
                        .build())
                .toList();
    }

    void restore(List<PassedStages> image) {
        byTxn.clear();
        outputs = 0;
        image.forEach(each -> put(each.getTxn(), each.getOutputsList()));
    }

    private List<StagedPart> leftOutBy(TxnId txn, List<Op> ops) {
        return ops.stream()
                .filter(op -> AbleLines.isOwed(op.getStage()))
                .map(Op::getBag)
                .distinct()
                .flatMap(device -> LeftOut.owedTo(state, device).stream())
                .filter(part -> part.getStage().getTxn().equals(txn))
                .toList();
    }

    private void put(TxnId txn, List<EarlierOutput> earlier) {
        List<EarlierOutput> former = byTxn.put(txn, earlier);
        outputs += earlier.size() - (former == null ? 0 : former.size());
    }

    private static EarlierOutput output(String device, String point, int stage) {
        return EarlierOutput.newBuilder()
                .setDevice(device)
                .setPoint(point)
                .setStage(stage)
                .build();
    }
}
