package org.rouse.coordinator.plans;

import java.util.List;
import org.rouse.coordinator.proto.CellEntry;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.messages.proto.GatewayDirectory;

/**
 * One version of a site, ready to be logged.
 *
 * @param changedPlans the plans that differ from those before; a building that is gone gets an empty one
 * @param book what the next version needs to keep addresses and keepers as they are
 */
public record CompiledSite(List<StoredPlan> changedPlans, List<CellEntry> book, List<GatewayDirectory.Cell> cells) {}
