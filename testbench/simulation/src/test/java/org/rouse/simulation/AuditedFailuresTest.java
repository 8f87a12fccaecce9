package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.messages.proto.AuditQuery;
import org.rouse.messages.proto.AuditRecord;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;

/** An outcome that no running transaction decides is audited by its priority, like any other. */
class AuditedFailuresTest {
    private final Workshop shop;

    AuditedFailuresTest(@TempDir Path folder) throws IOException {
        shop = new Workshop(folder);
    }

    @Test
    void aManualCommandThatTheNextLeaderAbortsIsAudited() {
        shop.withoutGateways(() -> {
            var unused = shop.send("put b1/fan (\"speed\", 1)", Urgency.MANUAL);
            shop.passMs(100);
            shop.restartLeaderOf("b1");
        });

        assertThat(audited()).containsExactly("MANUAL ABORTED FAILOVER");
    }

    @Test
    void aSafetyCommandThatIsRefusedIsAudited() {
        shop.await(shop.send("put b1/nowhere (1)", Urgency.SAFETY));

        assertThat(audited()).containsExactly("SAFETY REFUSED INVALID");
    }

    @Test
    void aMatchThatASafetyRuleMissesIsAudited() {
        shop.apply(shop.edited("rule purge", "rule purge\npriority safety"));
        shop.withoutGateways(() -> List.of(2000, 400).forEach(ppm -> shop.sample("b1/co2", "ppm", ppm)));

        assertThat(audited()).containsExactly("SAFETY ABORTED MISSED");
    }

    private List<String> audited() {
        return shop
                .ask(
                        "b1",
                        ShardRequest.newBuilder()
                                .setAudit(AuditQuery.newBuilder().setLimit(100)))
                .getAudit()
                .getRecordsList()
                .stream()
                .filter(AuditRecord::hasDecision)
                .map(record -> record.getUrgency() + " " + record.getDecision().getOutcome() + " "
                        + record.getDecision().getReason())
                .toList();
    }
}
