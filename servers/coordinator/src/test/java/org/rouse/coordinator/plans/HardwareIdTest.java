package org.rouse.coordinator.plans;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.coordinator.proto.CellEntry;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.messages.Release;
import org.rouse.messages.Units;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Unit;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.wire.HardwareId;

class HardwareIdTest {
    private static final String OF_ITS_NAME = "%016x".formatted(HardwareId.of("a/fan"));
    private static final String MISTYPED = HardwareId.text(HardwareId.of("a/mistake"));

    private final Set<String> versions = new HashSet<>();
    private List<StoredPlan> plans = List.of();
    private List<CellEntry> book = List.of();
    private long version;

    @ParameterizedTest
    @ValueSource(
            strings = {"f4:ce:36:00:1a:2b:3c:4d", "F4-CE-36-00-1A-2B-3C-4D", "0xF4CE36001A2B3C4D", "f4ce 3600 1a2b 3c4d"
            })
    void anIdIsReadAsLabelsPrintIt(String written) {
        assertThat(Units.hardwareId(fan(written, ""))).isEqualTo(0xf4ce36001a2b3c4dL);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1.23457E+15", "124b001a2b3c4d", "0000000000000000"})
    void anIdThatASpreadsheetHasSpoiltIsRefused(String written) {
        assertThatThrownBy(() -> fan(written, "")).hasMessageContaining("devices.csv:2: hardware_id");
    }

    @Test
    void writingDownTheIdThatADeviceHasKeepsItsUnitAndAnotherIdIsANewUnit() {
        DeviceSpec first = fan("", "");

        assertThat(fan(OF_ITS_NAME, "").toBuilder()
                        .clearHardwareId()
                        .clearLabels()
                        .build())
                .isEqualTo(first);
        DeviceSpec second = fan("f4:ce:36:00:1a:2b:3c:4d", "");
        assertThat(second.getReplacements()).isOne();
        assertThat(second.getAddress()).isNotEqualTo(first.getAddress());
    }

    @Test
    void twoDevicesAreNeverTheSameHardware() {
        assertThatThrownBy(() -> fan("f4ce36001a2b3c4d", "F4:CE:36:00:1A:2B:3C:4D"))
                .hasMessageContaining("already on line 2");
        assertThatThrownBy(() -> fan("", OF_ITS_NAME))
                .hasMessageContaining("a/fan and a/lamp would be the same hardware");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 500})
    void undoingARenameKeepsTheUnit(int unit) {
        DeviceSpec installed = replaced(unit);
        install("a/exhaust,gw,5,yes," + HardwareId.text(Units.hardwareId(installed)));

        assertThat(fan("", "")).isEqualTo(installed);
    }

    @Test
    void undoingASwapOfNamesKeepsTheUnits() {
        DeviceSpec installed = replaced(3);
        fan(HardwareId.text(HardwareId.of("a/lamp")), HardwareId.text(Units.hardwareId(installed)));

        assertThat(fan("", "")).isEqualTo(installed);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 52})
    void aDeviceThatIsPutBackIsItsLastUnit(int unit) {
        DeviceSpec installed = replaced(unit);
        install("a/lamp,gw,5,yes,");

        assertThat(fan("", ""))
                .isEqualTo(installed.toBuilder().setReturning(true).build());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 52})
    void undoingAMistypedIdGivesTheInstalledUnitBack(int unit) {
        DeviceSpec installed = replaced(unit);
        fan(MISTYPED, "");

        assertThat(fan("", ""))
                .as("the unit after the rollback")
                .isEqualTo(installed.toBuilder().setReturning(true).build());
    }

    @Test
    void undoingAnIdThatWasAnotherDevicesUnitGivesTheInstalledUnitBack() {
        DeviceSpec installed = fan("", "");
        install("a/fan,gw,5,yes," + HardwareId.text(HardwareId.of("a/lamp")));

        assertThat(Units.hardwareId(fan("", ""))).isEqualTo(Units.hardwareId(installed));
    }

    @Test
    void newFilesThatLeaveAnIdOutAreRefusedWithBothUnits() {
        fan("", "");
        fan(MISTYPED, "");

        assertThatThrownBy(() -> install("a/fan,gw,6,yes,"))
                .hasMessageContainingAll(MISTYPED, HardwareId.text(HardwareId.of("a/fan")));
    }

    private DeviceSpec replaced(int unit) {
        DeviceSpec first = fan("", "");
        if (unit == 1) {
            return first;
        }
        Unit next =
                Unit.newBuilder().setDevice("a/fan").setReplacements(unit - 1).build();
        UnitReplacement unitReplacement = UnitReplacement.of(++version, plans, book, List.of(next));
        plans = unitReplacement.changedPlans();
        book = unitReplacement.book();
        return Compression.plan(plans.get(0)).getDevices(0);
    }

    private DeviceSpec fan(String fanId, String lampId) {
        return install("a/fan,gw,5,yes," + fanId + "\na/lamp,gw,5,yes," + lampId);
    }

    private DeviceSpec install(String rows) {
        Site site = SiteLoader.load(SiteFiles.of(Map.of(
                SiteFiles.GATEWAYS,
                "gateway\ngw\n",
                SiteFiles.DEVICES,
                "device,gateway,wake_period_s,on_demand,Hardware ID\n" + rows,
                SiteFiles.POINTS,
                "device,point,role,type\n")));
        CompiledSite compiled = PlanCompiler.compile(
                site, !versions.add(rows), Release.NEWEST_VERSION, ++version, plans, book, List.of());
        plans = compiled.changedPlans();
        book = compiled.book();
        return Compression.plan(plans.get(0)).getDevices(0);
    }
}
