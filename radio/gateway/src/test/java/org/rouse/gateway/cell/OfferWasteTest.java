package org.rouse.gateway.cell;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OfferWasteTest {
    private final OfferWaste waste = new OfferWaste();

    @Test
    void aBarThatASlowLogBroughtOnLastsUntilTheFirstQuickAnswer() {
        leaveUnused(10, 900_000);
        waste.answeredIn(800_000);
        assertThat(waste.isTooMuch(0)).isTrue();
        waste.answeredIn(10_000);
        assertThat(waste.isTooMuch(0)).isFalse();
    }

    @Test
    void aBarForOffersThatNoRuleWantsOutlastsAQuickAnswer() {
        leaveUnused(100, 10_000);
        waste.answeredIn(5_000);
        assertThat(waste.isTooMuch(0)).isTrue();
    }

    private void leaveUnused(int offers, long heldUs) {
        waste.allow(6);
        for (int offer = 0; offer < offers; offer++) {
            waste.unused(heldUs, 2, 0);
        }
    }
}
