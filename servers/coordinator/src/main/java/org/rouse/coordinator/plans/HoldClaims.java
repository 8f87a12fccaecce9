package org.rouse.coordinator.plans;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rouse.messages.proto.HoldClaim;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.site.Site;
import org.rouse.tuples.Value;

/** The holds that a site's rules make or release on each device. */
final class HoldClaims {
    /** Whether some rule releases it, by the claim without that. */
    private final Map<String, Map<HoldClaim, Boolean>> byDevice = new HashMap<>();

    HoldClaims(Site site) {
        for (Rule rule : site.rulesThatFireOnMatches()) {
            for (Line line : rule.lines()) {
                if (line instanceof Line.Put put
                        && put.claims()
                        && put.fields().get(0) instanceof Expression.Literal literal
                        && literal.value() instanceof Value.Text point) {
                    HoldClaim claim = HoldClaim.newBuilder()
                            .setPoint(point.text())
                            .setPriority(Urgency.valueOf(rule.priority().name()))
                            .setOwner(put.owner())
                            .build();
                    byDevice.computeIfAbsent(put.bag(), any -> new LinkedHashMap<>())
                            .merge(claim, put.write() == Line.Write.RELEASE, Boolean::logicalOr);
                }
            }
        }
    }

    List<HoldClaim> on(String device) {
        return byDevice.getOrDefault(device, Map.of()).entrySet().stream()
                .map(claim ->
                        claim.getKey().toBuilder().setReleased(claim.getValue()).build())
                .toList();
    }
}
