package org.rouse.commands;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.rouse.client.SiteVersion;
import org.rouse.messages.ActionLog;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;

/** Version N is applied at the second 10 N, and calls the room h/room-N. */
class FormerNamesTest {
    @Test
    void aRoomsDevicesAndBagsAreFollowedThroughEachRename() {
        FormerNames names = since(0, "the first");

        assertThat(names.today("h/room-1/fan", Instant.ofEpochSecond(15))).isEqualTo("h/room-3/fan");
        assertThat(names.today("h/room-2/calls", Instant.ofEpochSecond(25))).isEqualTo("h/room-3/calls");
        assertThat(names.today("h/room-1/fan", Instant.ofEpochSecond(25))).isEqualTo("h/room-1/fan");
        assertThat(names.of("h/room-3/calls", Instant.EPOCH, Instant.ofEpochSecond(40)))
                .extracting(FormerNames.Span::name)
                .containsExactly("h/room-1/calls", "h/room-2/calls", "h/room-3/calls");
        assertThat(names.areAllKnown()).isTrue();
    }

    @Test
    void theTimeBeforeARestoreIntoANewClusterIsNotKnown() {
        assertThat(since(0, ActionLog.AFTER_A_LOST_CLUSTER).areAllKnown()).isFalse();
        assertThat(since(25, ActionLog.AFTER_A_LOST_CLUSTER).areAllKnown()).isTrue();
    }

    private static FormerNames since(long second, String firstWhy) {
        return new FormerNames(
                List.of(version(1, firstWhy), version(2, ""), version(3, "")),
                FormerNamesTest::files,
                SiteLoader.loadStored(SiteFiles.of(files(3))),
                Instant.ofEpochSecond(second));
    }

    private static SiteVersion version(long number, String why) {
        return new SiteVersion(number, Instant.ofEpochSecond(10 * number).toString(), "ann", why, 0L);
    }

    private static Map<String, String> files(long version) {
        String room = "h/room-" + version;
        return Map.of(
                "gateways.csv", "gateway\nh/gw\n",
                "devices.csv",
                        "device,gateway,wake_period_s,on_demand,hardware_id\n" + room
                                + "/fan,h/gw,5,yes,f4ce360000000001\n",
                "points.csv", "device,point,role,type,initial\n" + room + "/fan,speed,actuator,number,0\n",
                "rules/a.rules", "bag " + room + "/calls\n");
    }
}
