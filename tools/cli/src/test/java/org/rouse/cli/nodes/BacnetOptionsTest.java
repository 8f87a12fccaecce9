package org.rouse.cli.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Only the options are parsed. No socket is opened. */
class BacnetOptionsTest {
    @ParameterizedTest
    @CsvSource({
        "--bacnet-listen=10.0.4.5 --bacnet-broadcast=10.0.4.255, true",
        "--bacnet-listen=0.0.0.0 --bacnet-broadcast=10.0.4.255, false",
        "--bacnet-listen=10.0.4.5 --bacnet-bbmd=10.0.9.2, false",
        "--bacnet-broadcast=10.0.4.255, false"
    })
    void onlyAnAddressThatHearsNoBroadcastIsWarnedOf(String options, boolean isWarnedOf) {
        assertThat(CommandLine.populateCommand(new BacnetOptions(), options.split(" ", -1))
                        .warning()
                        .isPresent())
                .isEqualTo(isWarnedOf);
    }
}
