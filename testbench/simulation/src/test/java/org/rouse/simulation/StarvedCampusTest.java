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

    /** The simulation knows no compiler or collector, so this is what a quarter leaves to a real coordinator's loops. */
    @Test
    void coordinatorsWithAnEighthKeepTheirBuildingsAndGoOnServing() {
        OverloadedCampus campus =
                new OverloadedCampus(OverloadedCampus.peak(12, 3, 1), OverloadedCampus.COORDINATORS, 0.125);

        assertThat(campus.report.violations()).isEmpty();
        assertThat(campus.report.json().path("failures").has("failover")).isFalse();
        assertThat(campus.shareOfTheLoad("committed")).isGreaterThan(0.2);
        assertThat(campus.promptAfter(10)).isGreaterThan(0.98);
    }
}
