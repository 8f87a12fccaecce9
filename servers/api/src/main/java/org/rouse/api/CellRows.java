package org.rouse.api;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.rouse.messages.proto.CellRow;

/** A cell that spans buildings is reported by each of them. */
final class CellRows {
    private CellRows() {}

    /** One row for each cell, by name. It has no gateway if any of its buildings says so. */
    static List<CellRow> merged(List<CellRow> shares) {
        Map<String, CellRow> cells = new TreeMap<>();
        for (CellRow share : shares) {
            cells.merge(
                    share.getName(), share, (one, other) -> (one.getGateway().isEmpty() ? one : other)
                            .toBuilder()
                                    .setChannelUse(Math.max(one.getChannelUse(), other.getChannelUse()))
                                    .setDelayMs(Math.max(one.getDelayMs(), other.getDelayMs()))
                                    .mergeFrom(spareOf(one.hasSpare() ? one : other))
                                    .setDevices(one.getDevices() + other.getDevices())
                                    .build());
        }
        return List.copyOf(cells.values());
    }

    /** Only the cell's keeper knows. */
    private static CellRow spareOf(CellRow row) {
        return row.hasSpare() ? CellRow.newBuilder().setSpare(row.getSpare()).build() : CellRow.getDefaultInstance();
    }
}
