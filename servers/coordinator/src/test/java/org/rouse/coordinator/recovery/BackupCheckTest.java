package org.rouse.coordinator.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Backup;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.StorePage;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;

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

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void aSiteWhoseBagsShowThatItsLabelsWereReadWholeIsRestoredSo(int format) {
        String rules = "bag h/log\nbag {t}-token for device t in h/tag* where feeds = \"a\"\n";

        assertThat(restored(rules, format, "h/log", "h/tag-token").bags()).hasSize(2);
        assertThat(restored(rules, format, "h/log", "h/tag-token", "h/tag2-token")
                        .bags())
                .hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({"4, 1", "5, 2"})
    void anOldBackupGainsNoRuleByABarInALabel(int format, int rules) {
        String rule =
                "bag h/log\nrule r for device t in h/tag* where feeds = \"a\"; when; rd {t} (\"at\", \"x\"); do; put h/log (1); end\n";

        assertThat(restored(rule, format, "h/log").rules()).hasSize(rules);
    }

    private static void check(String... bags) {
        assertThat(restored(RULES, 4, bags).rules()).hasSize(1);
    }

    private static Site restored(String rules, int format, String... bags) {
        StorePage.Builder page = StorePage.newBuilder().setBuilding("h");
        for (String bag : bags) {
            page.addBagsBuilder().setName(bag);
        }
        BuildingImage.Builder image =
                BuildingImage.newBuilder().setBuilding("h").setPages(1);
        image.addDevicesBuilder().getUnitBuilder().setDevice("h/tag");
        image.addDevicesBuilder().getUnitBuilder().setDevice("h/tag2");
        BackupCheck check = new BackupCheck(1L << 30);
        check.add(page.build());
        Backup backup = check.finish(
                Backup.newBuilder()
                        .putFiles("gateways.csv", "gateway\nh/gw\n")
                        .putFiles(
                                "devices.csv",
                                "device,gateway,wake_period_s,on_demand,feeds\nh/tag,h/gw,1,yes,a\nh/tag2,h/gw,1,yes,a|b\n")
                        .putFiles(
                                "points.csv",
                                "device,point,role,type,initial\nh/tag,at,sensor,string,h\nh/tag2,at,sensor,string,h\n")
                        .putFiles("rules/a.rules", rules)
                        .addBuildings(image)
                        .build(),
                format);
        return SiteLoader.loadStored(SiteFiles.of(backup.getFilesMap()));
    }
}
