package org.rouse.coordinator.recovery;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Backup;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.StorePage;

class BackupCheckTest {
    private static final String RULES = """
            bag h/log
            rule r for lab in h; when; if count of h/tag* ("at", "{lab}") > 0; do; put h/log (1); end
            """;
    private static final String OLDER_AGGREGATE = "h/_count.0123456789ab";

    @Test
    void anAggregateThatAnEarlierReleaseReadDifferentlyDoesNotSpoilABackup() {
        assertThatCode(() -> check("h/log", OLDER_AGGREGATE)).doesNotThrowAnyException();
    }

    @Test
    void aDeclaredBagThatIsMissingOrStrayDoes() {
        assertThatThrownBy(() -> check(OLDER_AGGREGATE)).hasMessageContaining("its bags are not those");
        assertThatThrownBy(() -> check("h/log", "h/other")).hasMessageContaining("its bags are not those");
    }

    private static void check(String... bags) {
        StorePage.Builder page = StorePage.newBuilder().setBuilding("h");
        for (String bag : bags) {
            page.addBagsBuilder().setName(bag);
        }
        BuildingImage.Builder image =
                BuildingImage.newBuilder().setBuilding("h").setPages(1);
        image.addDevicesBuilder().getUnitBuilder().setDevice("h/tag");
        BackupCheck check = new BackupCheck(1L << 30);
        check.add(page.build());
        check.finish(Backup.newBuilder()
                .putFiles("gateways.csv", "gateway\nh/gw\n")
                .putFiles("devices.csv", "device,gateway,wake_period_s,on_demand\nh/tag,h/gw,1,yes\n")
                .putFiles("points.csv", "device,point,role,type,initial\nh/tag,at,sensor,string,h\n")
                .putFiles("rules/a.rules", RULES)
                .addBuildings(image)
                .build());
    }
}
