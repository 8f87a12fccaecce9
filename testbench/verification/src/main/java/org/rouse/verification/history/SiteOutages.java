package org.rouse.verification.history;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.record.FaultLine;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;
import org.rouse.rules.SyntaxException;
import org.rouse.scenario.Request;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Wan;
import org.rouse.site.Place;
import org.rouse.site.Site;

/**
 * When each site's shards may have been unable to serve. A site that no transaction ties to another, by saying {@code across sites}, is excused by the faults of its own
 * coordinators alone, and never by a line.
 */
final class SiteOutages {
    private final Site site;
    private final Map<String, Spans> bySite = new HashMap<>();
    private final Set<String> tied = new HashSet<>();
    private final Spans anywhere;

    SiteOutages(Scenario scenario, List<FaultLine> faults, Function<String, Spans> lineDown, Spans pauses) {
        site = scenario.site();
        Map<String, Place> all = Wan.of(scenario).places();
        int usual = scenario.settings().replicas();
        Spans lines =
                all.values().stream().map(Place::site).distinct().map(lineDown).reduce(Spans.NONE, Spans::union);
        site.buildings().stream().map(site::residence).distinct().forEach(residence -> {
            Map<String, Place> there = new LinkedHashMap<>(all);
            there.values().removeIf(place -> !place.site().equals(residence.site()));
            boolean central = residence.site().equals(Place.DATA_CENTRES);
            boolean borrows = central && there.size() < usual;
            int replicas = residence.replicas() > 0 ? residence.replicas() : central ? usual : 3;
            Spans lacking =
                    Majority.lacking(faults, borrows ? all : there, replicas).union(pauses);
            bySite.merge(residence.site(), borrows ? lacking.union(lines) : lacking, Spans::union);
        });
        anywhere = bySite.values().stream().reduce(lines, Spans::union);
        if (bySite.size() > 1) {
            site.rules().stream().filter(Rule::acrossSites).forEach(rule -> tie(rule.lines()));
            scenario.requests().stream()
                    .filter(request -> RuleText.isAcrossSites(request.ops()))
                    .forEach(request -> tie(linesOf(request)));
        }
    }

    /** With the times at which a site's line was down. */
    Spans anywhere() {
        return anywhere;
    }

    /** For work in these buildings. With none, it may be anywhere. */
    Spans of(Stream<String> buildings) {
        List<String> sites = buildings
                .map(building -> site.residence(building).site())
                .distinct()
                .toList();
        return sites.size() != 1 || tied.contains(sites.get(0))
                ? anywhere
                : bySite.getOrDefault(sites.get(0), anywhere);
    }

    private void tie(List<Line> lines) {
        Set<String> sites = lines.stream()
                .map(Line::bag)
                .filter(bag -> bag != null && !Names.belongsToNoBuilding(bag))
                .map(bag -> site.residence(Names.building(bag)).site())
                .collect(Collectors.toSet());
        if (sites.size() > 1) {
            tied.addAll(sites);
        }
    }

    private static List<Line> linesOf(Request request) {
        try {
            return RuleText.parseLines(request.ops());
        } catch (SyntaxException refused) {
            return List.of();
        }
    }
}
