package org.rouse.coordinator.catalog;

import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.TokenGrant;
import org.rouse.coordinator.proto.CatalogRequest;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.Seat;
import org.rouse.coordinator.proto.StoredSite;
import org.rouse.messages.ActionLog;
import org.rouse.messages.proto.Action;
import org.rouse.site.Place;

/** How changes to the catalog read in the audit trail. */
final class CatalogActions {
    private CatalogActions() {}

    static Action of(StoredSite site) {
        return ActionLog.action(
                        site.getAtUs(), site.getWho(), "apply", "site version " + site.getVersion(), site.getWhy())
                .toBuilder()
                .setWhy(site.getWhy())
                .build();
    }

    static Action of(CatalogRequest request, long wallUs) {
        return described(request, wallUs).toBuilder().setWhy(request.getWhy()).build();
    }

    /** Null unless an operator has told one of the founders that no cluster exists. */
    static @Nullable Action ofFounding(Directory founding, CatalogHost host, long wallUs) {
        Stream<String> told = founding.getCoordinatorsList().stream()
                .flatMap(seat -> Stream.ofNullable(host.heartbeat(seat.getNode())))
                .map(Heartbeat::getToldBy);
        return Stream.concat(Stream.of(host.toldToFoundBy()), told)
                .filter(by -> !by.isEmpty())
                .findFirst()
                .map(by -> ActionLog.action(wallUs, by, "found", "the cluster", ""))
                .orElse(null);
    }

    /** The verb is the request's kind, and the subject is its value, so that no new kind can go unrecorded. */
    private static Action described(CatalogRequest request, long wallUs) {
        FieldDescriptor kind = request.getDescriptorForType()
                .findFieldByNumber(request.getKindCase().getNumber());
        String verb = kind.getName().replace('_', '-');
        if (request.hasCreateToken()) {
            TokenGrant token = Tokens.grant(request.getCreateToken());
            String rights = String.join(", ", token.roleTexts())
                    + (token.safety() ? ", safety" : "")
                    + (token.expires() == null ? "" : ", until " + token.expires());
            return ActionLog.action(wallUs, request.getBy(), token.person() ? "sign-in" : verb, token.name(), rights);
        }
        if (request.hasPlaceCoordinator()) {
            Seat seat = request.getPlaceCoordinator();
            String place =
                    Place.describe(seat.getSite()) + (seat.getRoom().isEmpty() ? "" : ", room " + seat.getRoom());
            return ActionLog.action(wallUs, request.getBy(), verb, seat.getNode(), place);
        }
        if (request.hasRestoreRevocations()) {
            return ActionLog.action(wallUs, request.getBy(), verb, "a backup", "");
        }
        if (request.hasRenewCertificates()) {
            String nodes = String.join(
                    " ",
                    new TreeSet<>(request.getRenewCertificates().getRenewedMap().keySet()));
            return ActionLog.action(wallUs, request.getBy(), verb, nodes, "the earlier certificates have ended");
        }
        String subject = request.getField(kind).toString().strip().replace('\n', ' ');
        return ActionLog.action(wallUs, request.getBy(), verb, subject, "");
    }
}
