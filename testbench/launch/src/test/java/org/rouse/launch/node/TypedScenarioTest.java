package org.rouse.launch.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.launch.TwoCoreScenario;
import org.rouse.scenario.Scenario;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.tuples.Value;

class TypedScenarioTest {
    @Test
    void aTypedSampleMustFitASensorOrAnEventOfTheSite(@TempDir Path folder) throws IOException {
        Scenario scenario = TypedScenario.load(TwoCoreScenario.write(folder, 5).resolve("site"));

        assertThat(TypedScenario.stimulus(scenario, " b1/button pressed 7 ").value())
                .isEqualTo(Value.of(7));
        for (String wrong :
                List.of("b1/button", "b1/buton pressed 7", "b2/lamp call 7", "b1/button pressed \"seven\"")) {
            assertThatIllegalArgumentException().isThrownBy(() -> TypedScenario.stimulus(scenario, wrong));
        }
    }

    @Test
    void devicesStartOnASiteThatOnlyAnEarlierReleaseAccepts(@TempDir Path folder) throws IOException {
        Path site = TwoCoreScenario.write(folder, 5).resolve("site");
        Files.writeString(site.resolve("rules/old.rules"), """
                bag b1/armed
                rule reset; priority safety; when; get b1/button ("pressed", 99); rd b1/armed (1); do; put b1/armed (2); end
                """);

        assertThatThrownBy(() -> SiteLoader.load(SiteFiles.read(site))).hasMessageContaining("early events");
        assertThat(TypedScenario.load(site).site().devices()).isNotEmpty();
    }
}
