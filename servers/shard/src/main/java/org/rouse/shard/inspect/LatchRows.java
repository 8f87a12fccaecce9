package org.rouse.shard.inspect;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.LatchRow;
import org.rouse.messages.proto.SafetyCommand;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.outputs.Output;
import org.rouse.shard.state.CommittedOutputs;

/** A device's latches, as people are shown them. */
public final class LatchRows {
    private LatchRows() {}

    /** The oldest first, without those that a left-out put has reset. */
    public static List<LatchRow> of(LeaderContext context, String device) {
        List<Output> outputs = context.outputs().inUse(device);
        return Stream.concat(
                        outputs.stream()
                                .flatMap(
                                        output -> output.latches().stream()
                                                .filter(CommittedOutputs.latches(
                                                        context.state(), device, output.point())::contains))
                                .map(put -> row(device, put, false)),
                        outputs.stream()
                                .flatMap(output -> output.owedLatches().stream())
                                .map(put -> row(device, put, true)))
                .toList();
    }

    static Stream<LatchRow> page(LeaderContext context, Inspect request, WordFilter search) {
        FirstRows<List<LatchRow>> page =
                new FirstRows<>(Comparator.comparing(rows -> rows.get(0).getDevice()), request.getLimit());
        for (String device : context.plan().devices().keySet()) {
            List<LatchRow> rows = of(context, device).stream()
                    .filter(row -> search.shows(device)
                            && search.fits(() -> String.join(
                                    " ", device, row.getPoint(), row.getTxn(), search.shown(row.getRule()))))
                    .toList();
            if (!rows.isEmpty() && device.compareTo(request.getAfter()) > 0) {
                page.offer(rows);
            }
        }
        return page.rows().flatMap(List::stream);
    }

    private static LatchRow row(String device, SafetyCommand put, boolean isOwed) {
        return LatchRow.newBuilder()
                .setDevice(device)
                .setPoint(put.getTuple().getFields(0).getText())
                .setValue(put.getTuple().getFields(1))
                .setTxn(Protos.text(put.getTxn()))
                .setRule(put.getRule())
                .setOwed(isOwed)
                .build();
    }
}
