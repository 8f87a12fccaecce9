package org.rouse.shard.home;

import java.util.Comparator;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Parcel;
import org.rouse.messages.proto.TxnId;
import org.rouse.shard.state.Parcels;

/** The puts of a home's earlier commits that are still on their way to a building in which a later transaction would bind lines. */
final class ParcelsAhead {
    private static final Comparator<TxnId> AS_BEGUN =
            Comparator.comparingLong(TxnId::getTerm).thenComparingLong(TxnId::getCounter);

    private ParcelsAhead() {}

    /**
     * A building that has yet to take such a put, or null. Transactions that began later do not count, so a steady flow starves nobody.
     * Within a site there are parcels only just after a move, and only those for the same bags count, so {@code safety} waits for no others.
     */
    static @Nullable String firstBuilding(Parcels parcels, HomeTransaction transaction, Script script) {
        if (parcels.isEmpty() || script.otherBuildings().isEmpty()) {
            return null;
        }
        Set<String> bags =
                script.steps().stream().flatMap(step -> step.names().stream()).collect(Collectors.toSet());
        for (String building : script.otherBuildings()) {
            for (Parcel parcel : parcels.queuedFor(building)) {
                if (AS_BEGUN.compare(parcel.getStage().getTxn(), transaction.id) < 0
                        && (transaction.work.program().acrossSites
                                || parcel.getOpsList().stream().anyMatch(op -> bags.contains(op.getBag())))) {
                    return building;
                }
            }
        }
        return null;
    }
}
