package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Alarm;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.site.SiteFiles;

/** Health belongs to the hardware, whatever an edit calls it. */
class RenamedHealthTest {
    private static final String FAN = "b1/fan,speed,actuator,number,,0,\n";
    private static final String SPARE = "b1/spare,speed,actuator,number,,0,\n";
    private static final String RULES = """
            bag b2/calls
            rule near; when; rd b1/health (_, "silent"); do; put b1/notes (1); end
            rule far; when; rd b1/health (_, "silent"); do; put b2/calls (1); end
            """;

    private final EditedCampus site = new EditedCampus(FAN + SPARE, RULES);

    RenamedHealthTest() {
        site.device("b1/fan", Action.KILL, true);
        site.pass(70);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeadDeviceStaysSilentUnderANewNameUntilItIsHeard(boolean withAFailover) {
        long sinceUs = site.alarms("b1", "silent").get(0).getSinceUs();
        site.apply(FAN.replace("fan", "blower") + SPARE, RULES, Map.of("b1/blower", "b1/fan"));
        if (withAFailover) {
            site.campus.fault(Target.COORDINATOR, String.valueOf(site.campus.leaderOf("b1")), Action.KILL, true);
            site.pass(3);
        }

        assertHealthStays("b1/blower", "silent", "b1/spare", "ok");
        assertThat(site.alarms("b1", "silent")).extracting(Alarm::getSubject).containsExactly("b1/blower");
        assertThat(site.alarms("b1", "silent").get(0).getSinceUs()).isLessThan(sinceUs + 5_000_000);

        site.device("b1/fan", Action.KILL, false);
        site.pass(20);
        assertHealthStays("b1/blower", "ok", "b1/spare", "ok");
    }

    @Test
    void aDeadDevicesSilenceDoesNotPassToTheUnitThatTakesItsName() {
        site.apply(FAN + SPARE, RULES, Map.of("b1/fan", "b1/spare", "b1/spare", "b1/fan"));

        assertHealthStays("b1/fan", "ok", "b1/spare", "silent");
    }

    @Test
    void aRenamedDevicesSilenceDoesNotWaitForTheUnitUnderItsFormerName() {
        site.apply(FAN.replace("fan", "blower") + SPARE, RULES, Map.of("b1/blower", "b1/fan"));
        site.device("b1/fan", Action.KILL, false);
        site.pass(20);
        site.apply(FAN + SPARE, RULES, Map.of());

        assertHealthStays("b1/fan", "ok", "b1/spare", "ok");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aUnitThatIsYetToBeFittedIsNotHealthyForTheWordOfTheLastOfItsName(boolean byARename) {
        if (byARename) {
            site.apply(
                    FAN + SPARE + SPARE.replace("spare", "old"),
                    RULES,
                    Map.of("b1/old", "b1/spare", "b1/spare", "a new one"));
        } else {
            site.apply(FAN, RULES, Map.of());
            site.apply(FAN + SPARE, RULES, Map.of("b1/spare", "a new one"));
        }

        for (int second = 0; second < 70; second++) {
            assertThat(site.tuples("b1/health")).doesNotContain(tuple("b1/spare", "ok"));
            site.pass(1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeviceThatIsBackInServiceIsSilentUnlessItWasHeardMeanwhile(boolean isMended) {
        SiteFiles inService = EditedCampus.files(FAN + SPARE, RULES, Map.of());
        Map<String, String> marked = new TreeMap<>(inService.files());
        marked.put(
                SiteFiles.DEVICES,
                String.valueOf(marked.get(SiteFiles.DEVICES))
                        .replaceAll("(b1/fan.*)", "$1,yes")
                        .replaceAll("(b1/spare.*)", "$1,no")
                        .replace("hardware_id", "hardware_id,out_of_service"));
        site.await(site.apply(SiteFiles.of(marked), false));
        if (isMended) {
            site.device("b1/fan", Action.KILL, false);
        }
        site.pass(20);
        String leader = String.valueOf(site.campus.leaderOf("b1"));
        site.campus.fault(Target.COORDINATOR, leader, Action.KILL, true);
        site.pass(3);
        site.campus.fault(Target.COORDINATOR, leader, Action.KILL, false);
        site.pass(5);
        site.await(site.apply(inService, false));

        for (int second = 0; second < 70; second++) {
            assertThat(site.tuples("b1/health")).contains(tuple("b1/fan", isMended ? "ok" : "silent"));
            site.pass(1);
        }
    }

    private void assertHealthStays(String one, String state, String other, String otherState) {
        for (int second = 0; second < 70; second++) {
            assertThat(site.tuples("b1/health")).containsExactlyInAnyOrder(tuple(one, state), tuple(other, otherState));
            site.pass(1);
        }
        assertThat(site.tuples("b1/notes")).hasSize(1);
        assertThat(site.tuples("b2/calls")).hasSize(1);
    }

    private static String tuple(String device, String state) {
        return "(\"" + device + "\", \"" + state + "\")";
    }
}
