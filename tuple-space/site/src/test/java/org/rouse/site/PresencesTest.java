package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PresencesTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "bag {z}/log for z in h/* where lacks {z}/damper-c",
                "rule r; when; rd h/state (1); do; put h/state (2); put h/lab/damper-c (\"position\", 1) where has h/lab/damper-c; end",
                "rule r; when; rd h/state (1); do; put h/state (2) where lacks h/lab/*-c; end",
                "rule r; when; rd h/state (1); do; put h/state (has h/lab/damper-c); end"
            })
    void aHasThatADeviceOutOfServiceDecidesIsPointedOut(String rules) {
        Site site = SiteLoader.load(SmallSite.files(rules, "floor", "out_of_service", ",3\n", ",\n", ",4\n", ",yes\n"));

        assertThat(SmallSite.warnings(site)).anyMatch(warning -> warning.contains("h/lab/damper-c is out of service"));
    }
}
