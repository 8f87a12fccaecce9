package org.rouse.api;

import org.rouse.messages.proto.BagContents;
import org.rouse.messages.proto.HoldRow;
import org.rouse.messages.proto.Inspection;
import org.rouse.messages.proto.TimelineRow;
import org.rouse.rules.TreeScope;

/** Takes the names of other zones out of the rows that a scope may see. */
record RowNames(TreeScope scope, ScopeFilter filter) {
    Inspection shown(Inspection found) {
        Inspection.Builder rows = found.toBuilder().clearTimelines();
        found.getTimelinesList().forEach(row -> rows.addTimelines(shown(row)));
        rows.getHoldsBuilderList().forEach(this::mask);
        rows.getLatchesBuilderList().forEach(row -> row.setRule(scope.shown(row.getRule())));
        rows.getPointsBuilderList().forEach(row -> row.getHoldsBuilderList().forEach(this::mask));
        rows.getDevicesBuilderList().forEach(row -> row.setCell(filter.masked(row.getCell()))
                .setOutOfService(filter.masked(row.getOutOfService()))
                .getHoldsBuilderList()
                .forEach(this::mask));
        rows.getLinksBuilderList().forEach(row -> row.setCell(filter.masked(row.getCell())));
        rows.getRulesBuilderList().forEach(row -> row.setName(scope.shown(row.getName())));
        rows.getBatteriesBuilderList().forEach(row -> row.setDrainedBy(scope.shown(row.getDrainedBy())));
        return rows.build();
    }

    BagContents shown(BagContents contents) {
        BagContents.Builder bags = contents.toBuilder();
        bags.getBagsBuilderList().forEach(bag -> bag.getHoldsBuilderList().forEach(this::mask));
        return bags.build();
    }

    TimelineRow shown(TimelineRow row) {
        return row.toBuilder()
                .setRule(scope.shown(row.getRule()))
                .setKey(filter.masked(row.getKey()))
                .build();
    }

    private void mask(HoldRow.Builder hold) {
        hold.setOwner(scope.shown(hold.getOwner()));
    }
}
