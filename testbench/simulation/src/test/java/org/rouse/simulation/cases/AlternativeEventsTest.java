package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.record.Attempt;
import org.rouse.record.RunRecord;
import org.rouse.verification.Verifier;
import org.rouse.verification.checks.Violation;

class AlternativeEventsTest {
    @Test
    void eventsOfTwoDevicesAreTwoMatchesThoughTheirIdsAreEqual(@TempDir Path folder) {
        Played played = new Stage(folder)
                .device("a/east", "event", "")
                .device("a/west", "event", "")
                .rules("""
                        bag a/seen
                        rule either
                        when
                          rd a/east ("v", _)
                          or a/west ("v", _)
                        do
                          put a/seen ("v", 1)
                        end""")
                .sample(1_000, "a/east", 1, "")
                .request(2_000, "take", 1_000, "get a/east (\"v\", _)")
                .sample(3_000, "a/west", 1, "")
                .play(4);
        List<Attempt> firings = played.commits("either");
        assertThat(firings).hasSize(2);
        assertThat(firings.get(0).ops().get(0).id())
                .isEqualTo(firings.get(1).ops().get(0).id());

        RunRecord record = played.record();
        Attempt last = firings.get(1);
        List<Attempt> thrice = new ArrayList<>(record.transactions());
        thrice.add(new Attempt(
                "a.1.99",
                last.rule(),
                null,
                last.decidedUs(),
                last.decidedUs() + 1,
                last.outcome(),
                null,
                null,
                last.ops()));
        RunRecord forged = new RunRecord(
                record.run(),
                record.uncertaintyUs(),
                record.devices(),
                thrice,
                record.answers(),
                record.bags(),
                record.energy(),
                record.faults(),
                record.extras());
        assertThat(Verifier.verify(played.scenario(), forged).violations())
                .extracting(Violation::check)
                .contains("once-a-match");
    }
}
