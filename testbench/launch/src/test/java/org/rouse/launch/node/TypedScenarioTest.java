package org.rouse.launch.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.launch.TwoCoreScenario;
import org.rouse.scenario.Scenario;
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
}
