package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.rouse.gateway.Protocol;
import org.rouse.record.RunRecord;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.sites.SmallSystem;
import org.rouse.site.SiteFiles;
import org.rouse.verification.Verifier;
import org.rouse.verification.history.History;
import org.rouse.verification.room.Expected;

class BuildingMoveTest {
    @Test
    void everyFiringIsServedWhileBuildingsTradePlacesAcrossTheLines() {
        Duration busy = Duration.ofSeconds(40);
        Settings settings = Settings.of(1, Duration.ZERO, busy)
                .withGeography(new Settings.Geography(SmallSystem.places(1), Duration.ofMillis(20)));
        Scenario scenario =
                new SmallSystem().busy(new Dice(1), Duration.ofSeconds(2), busy).scenario(settings, List.of());
        Map<String, String> moved = new HashMap<>(scenario.siteFiles().files());
        moved.put(SiteFiles.BUILDINGS, "building,site\nsouth-1,south\nclinic,north\n");
        List<String> clinicsMembers = new ArrayList<>();

        RunRecord record = Simulation.run(scenario, Protocol.WAKE_AWARE, progress -> {}, campus -> {
            campus.loop().after(5_000_000, () -> {
                var unused = campus.apply(SiteFiles.of(moved));
            });
            campus.loop().after(35_000_000, () -> clinicsMembers.addAll(campus.membersOf(SmallSystem.CLINIC)));
        });

        assertThat(clinicsMembers).containsExactlyInAnyOrder("coordinator-4", "coordinator-5", "coordinator-6");
        assertThat(Verifier.verify(scenario, record).violations()).isEmpty();
        assertThat(Expected.in(new History(scenario, record)))
                .hasSizeGreaterThan(50)
                .allMatch(firing -> firing.waitUs() < 3_000_000);
    }
}
