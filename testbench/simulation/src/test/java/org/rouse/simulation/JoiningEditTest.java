package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.hardware.MemoryFlash;
import org.rouse.site.SiteFiles;
import org.rouse.tuples.Value;

/** An edit after which a device joins again waits for whatever the join would end. */
class JoiningEditTest {
    private static final String POINTS = """
            b1/door,speed,actuator,number,100,60,,
            b1/door,lamp,actuator,number,9,,,
            b1/door,release,actuator,number,1,0,yes,
            b1/door,call,event,number,,,,never
            """;

    private final EditedCampus site = new EditedCampus(files("", ""), id -> new MemoryFlash());

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"9,,|9,0,", "100,60|99,60"})
    void anEditThatMakesADeviceJoinIsRefusedUnderABriefHoldUntilThatHasEnded(String was, String is) {
        site.commit("hold b1/door (\"speed\", 0) for 55s");
        assertRefused(was, is, "so brief a hold");
        assertThat(site.holds()).hasSize(1);

        site.pass(60);
        site.await(site.apply(files(was, is), false));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"9,,|9,0,", "100,60|99,60"})
    void anEditThatMakesADeviceJoinIsRefusedUnderAHoldOnAMomentaryPoint(String was, String is) {
        site.commit("hold b1/door (\"release\", 1)");
        assertRefused(was, is, "a hold on a momentary point");

        site.commit("release b1/door (\"release\")");
        site.await(site.apply(files(was, is), false));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"9,,|9,0,", "100,60|99,60"})
    void anEditThatMakesADeviceJoinIsRefusedWhileAnEventThatNeverExpiresIsUntaken(String was, String is) {
        call();
        assertRefused(was, is, "get b1/door (\"call\", _)");

        site.commit("get b1/door (\"call\", _)");
        site.await(site.apply(files(was, is), false));
    }

    @Test
    void anotherGatewayOrHardwareIdCountsAsAnEditThatMakesADeviceJoin() {
        site.commit("hold b1/door (\"release\", 1)");
        for (String slip : List.of("b1/door,b1/gw-2,5,yes,$1", "b1/door,b1/gw,5,yes,00000000000000a1")) {
            Map<String, String> files = new TreeMap<>(files("", "").files());
            files.replaceAll((file, rows) -> rows.replaceAll("b1/door,b1/gw,5,yes,(.*)", slip));

            assertThatThrownBy(() -> site.await(site.apply(SiteFiles.of(files), false)))
                    .hasMessageContaining("a hold on a momentary point");
        }
    }

    @Test
    void aChangeOfAnInitialValueIsNoSuchEdit() {
        call();
        site.commit("hold b1/door (\"speed\", 0) for 55s; hold b1/door (\"release\", 1)");

        site.await(site.apply(files("100,60", "100,50"), false));
        site.pass(20);

        assertThat(site.holds()).hasSize(2);
        assertThat(site.tuples("b1/door")).contains("(\"call\", 1)");
    }

    private void call() {
        site.sample("b1/door", "call", Value.of(1));
    }

    private void assertRefused(String was, String is, String why) {
        assertThatThrownBy(() -> site.await(site.apply(files(was, is), false))).hasMessageContaining(why);
    }

    private static SiteFiles files(String was, String is) {
        Map<String, String> files = new TreeMap<>(
                EditedCampus.files(POINTS.replace(was, is), "", Map.of()).files());
        files.replaceAll((file, rows) -> rows.replace("momentary\n", "momentary,expires_s\n"));
        return SiteFiles.of(files);
    }
}
