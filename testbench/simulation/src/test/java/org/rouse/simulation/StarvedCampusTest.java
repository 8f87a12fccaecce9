package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StarvedCampusTest {
    @Test
    void coordinatorsWithAQuarterOfTheirProcessorTimeGoOnServingAndAreSoonBackToUsual() {
        OverloadedCampus campus =
                new OverloadedCampus(OverloadedCampus.peak(12, 3, 1), OverloadedCampus.COORDINATORS, 0.25);

        assertThat(campus.report.violations()).isEmpty();
        assertThat(campus.shareOfTheLoad("committed")).isGreaterThan(0.2);
        assertThat(campus.shareOfTheLoad("within_1s")).isGreaterThan(0.15);
        assertThat(campus.promptAfter(10)).isGreaterThan(0.98);
    }
}
