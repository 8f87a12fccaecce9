package org.rouse.shard.inspect;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.rouse.messages.Figures;
import org.rouse.messages.proto.CellRow;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.RadioPath;
import org.rouse.messages.proto.SlowRow;
import org.rouse.rules.Rule;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.RunningTally;

/** The rules or rooms that have waited longest, each with the device that is most to blame. */
final class SlowRows {
    private SlowRows() {}

    static Stream<SlowRow> page(LeaderContext context, Cells cells, Inspect request, WordFilter search) {
        Map<String, RunningTally> sums = new LinkedHashMap<>();
        for (Rule rule : context.plan().rules().values()) {
            if (search.showsAny(() -> rule.lines().stream().flatMap(line -> Stream.ofNullable(line.bag())))) {
                context.trace()
                        .addWaits(
                                rule.name(),
                                sums.computeIfAbsent(
                                        group(search.shown(rule.name()), request), any -> new RunningTally()));
            }
        }
        Map<String, CellRow> byName = new LinkedHashMap<>();
        cells.rows().forEach(cell -> byName.put(cell.getName(), cell));
        FirstRows<SlowRow> page = new FirstRows<>(Figures.SLOWEST_FIRST, request.getLimit());
        sums.forEach((name, sum) -> {
            if (sum.count == 0) {
                return;
            }
            SlowRow.Builder row = SlowRow.newBuilder()
                    .setName(name)
                    .setBuilding(context.building())
                    .setFirings(sum.count)
                    .setMeanMs(sum.waitedUs / sum.count / 1000)
                    .setWorstMs(sum.worstUs / 1000)
                    .setCountedS(context.trace().talliedUs() / 1_000_000);
            DeviceSpec device = context.plan().devices().get(sum.chiefCause().getKey());
            if (device != null && search.shows(device.getName())) {
                RadioPath path = cells.path(device);
                row.setDevice(device.getName())
                        .setDeviceShare(Math.min(1, (double) sum.chiefCause().getValue() / Math.max(1, sum.waitedUs)))
                        .setHops(path.getHops())
                        .setLossPercent(path.getLossPercent())
                        .setCell(search.known(device.getCell()));
                CellRow cell = byName.getOrDefault(row.getCell(), CellRow.getDefaultInstance());
                row.setChannelUse(cell.getChannelUse()).setGatewayDelayMs(cell.getDelayMs());
            }
            if (search.fits(() -> name + " " + row.getDevice() + " " + row.getCell())) {
                page.offer(row.build());
            }
        });
        return page.rows();
    }

    /** A template's rules are named for it and their room. A rule that is of no template stands alone. */
    private static String group(String rule, Inspect request) {
        int colon = rule.indexOf(':');
        return switch (request.getBy()) {
            case ROOM -> rule.substring(colon + 1);
            case TEMPLATE -> colon < 0 ? rule : rule.substring(0, colon);
            case RULE, UNRECOGNIZED -> rule;
        };
    }
}
