package org.rouse.cli.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.rouse.coordinator.EditWaivers;
import org.rouse.coordinator.plans.CompiledSite;
import org.rouse.coordinator.plans.DisarmedRules;
import org.rouse.coordinator.plans.PlanCompiler;
import org.rouse.coordinator.plans.RunningSite;
import org.rouse.coordinator.plans.SiteChangePreview;
import org.rouse.coordinator.proto.SiteChange;
import org.rouse.site.Site;
import org.rouse.site.SiteDifference;
import org.rouse.site.SiteLoader;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

class UpgradedPlanTest {
    private static final String RULES = """
            rule r for x in a; when; rd a/mode (1); do; put a/ahu ("to", "{x}"); end
            rule same for x in a; when; rd a/mode (1); do; put a/ahu ("speed", 0); end
            never n for x in a; a/ahu ("speed", > 0); a/ahu ("to", "{x}"); end
            """;

    @Test
    void whatAnEarlierReleaseCompiledDifferentlyIsListedThoughNoFileDiffers() {
        Site read = SiteLoader.load(BuildingBoundsTest.files(RULES));
        Site unfilled = SiteLoader.load(BuildingBoundsTest.files(RULES.replace("for x", "for y")));
        CompiledSite compiled = PlanCompiler.compile(unfilled, 1, List.of(), List.of(), List.of());
        Site running = RunningSite.of(read, compiled.changedPlans());
        SiteChangePreview preview = new SiteChangePreview(
                SiteChange.newBuilder()
                        .addAllPlans(compiled.changedPlans())
                        .addAllCells(compiled.book())
                        .build(),
                read);

        SiteDifference difference = SiteDifference.of(running, read, List.of());
        Forecast forecast = Forecast.of(
                read,
                difference,
                Forecast.Before.of(running, preview, Map.of()),
                Instant.EPOCH,
                Map.of(),
                bag -> bag.equals("a/mode") ? List.of(Tuple.of(Value.of(1))) : List.of());

        assertThat(difference.rules().changed()).containsExactly("r:a");
        assertThat(difference.interlocks().changed()).containsExactly("n:a");
        assertThat(forecast.rules())
                .filteredOn(Forecast.Prospect::firesAtOnce)
                .extracting(Forecast.Prospect::rule)
                .containsExactly("r:a");
        assertThat(new DisarmedRules(preview.changes(), preview.ruleSuccessors(), EditWaivers.NONE).ended())
                .isEmpty();
    }
}
