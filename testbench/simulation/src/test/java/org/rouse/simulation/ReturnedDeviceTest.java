package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.site.SiteFiles;

/** A hold that an edit has abandoned is not taken over again unseen: returned-device-keeps-an-old-hold. */
class ReturnedDeviceTest {
    private static final String RULES = """
            rule smoke; priority safety; when; get b1/notes (1); do; hold b1/* ("speed", 7) where kind = air; hold b1/lamp ("on", 7); end
            rule reset; priority safety; when; get b1/notes (2); do; release b1/* ("speed") as smoke where kind = air; release b1/lamp ("on") as smoke; end
            """;

    private final Workshop shop;

    ReturnedDeviceTest(@TempDir Path folder) throws IOException {
        shop = new Workshop(folder);
        SiteFiles files = site(RULES, false);
        shop.apply(files);
        shop.reinstall(files, "b1/door");
        shop.commit("put b1/notes (1)");
        shop.pass(10);
        assertThat(shop.holds()).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "failover", "restore", "wipe"})
    void aHoldThatItsOwnerHasReleasedElsewhereEndsWhenItsDeviceReturns(String meanwhile) {
        jamTheFan(true);
        shop.apply(site(RULES, true), true);
        shop.commit("put b1/notes (2)");
        shop.pass(10);
        assertThat(shop.holds()).containsExactly("b1/fan speed 7 smoke *");

        shop.apply(site(RULES, false));
        switch (meanwhile) {
            case "failover" -> shop.restartLeaderOf("b1");
            case "restore" -> {
                byte[] backup = shop.backUp();
                shop.loseCoordinators(Action.WIPE);
                shop.restore(backup);
                shop.resume();
            }
            case "wipe" -> shop.wipe("b1/fan");
            default -> {}
        }
        assertThat(shop.alarms("b1")).contains("orphan");
        jamTheFan(false);
        shop.pass(180);

        assertThat(shop.holds()).isEmpty();
        assertThat(shop.outputs()).contains("b1/fan (\"speed\", 0)");
        assertThat(shop.alarms("b1")).doesNotContain("orphan");
    }

    @Test
    void aDeviceThatReturnsWhileItsOwnerStillHoldsOthersStaysHeldAndTellsOfIt() {
        shop.apply(site(RULES, true), true);
        shop.apply(site(RULES, false));
        assertThat(shop.holds()).hasSize(3);
        assertThat(shop.alarms("b1")).contains("orphan");

        shop.commit("put b1/notes (2)");
        shop.pass(10);
        assertThat(shop.holds()).isEmpty();
        assertThat(shop.alarms("b1")).doesNotContain("orphan");
    }

    @Test
    void theRefusalToTakeAHeldDeviceOutFirstOffersWhatNeedsNoVote() {
        assertThatThrownBy(() -> shop.apply(site(RULES, true)))
                .hasMessageContaining("to release it; if the device is dead, pass --abandon-holds");
    }

    @Test
    void aRollbackOfARemovedRuleEndsNoHoldAndClosesNoAlarm() {
        shop.apply(site("", false), true);
        shop.apply(site(RULES, false));
        assertThat(shop.holds()).hasSize(3);
        assertThat(shop.alarms("b1")).contains("orphan");

        shop.commit("put b1/notes (1)");
        shop.pass(10);
        assertThat(shop.holds()).hasSize(3);
        assertThat(shop.alarms("b1")).doesNotContain("orphan");
    }

    private void jamTheFan(boolean begins) {
        shop.campus.fault(Target.DEVICE, "b1/fan", Action.JAM, begins);
    }

    private SiteFiles site(String rules, boolean isFanOut) {
        Map<String, String> files =
                new HashMap<>(shop.edited("bag b1/notes\n", "bag b1/notes\n" + rules, "b1/door,mode,", "b1/door,speed,")
                        .files());
        files.compute("devices.csv", (name, devices) -> String.valueOf(devices)
                .replace("\n", ",,\n")
                .replace("on_demand,,", "on_demand,out_of_service,kind")
                .replace("b1/door,b1/gw,5,yes,,", "b1/door,b1/gw,5,yes,,air")
                .replace("b1/fan,b1/gw,5,yes,,", "b1/fan,b1/gw,5,yes," + (isFanOut ? "yes" : "") + ",air"));
        return SiteFiles.of(files);
    }
}
