package org.rouse.coordinator.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.coordinator.volumes.VolumeStore;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.AuditQuery;
import org.rouse.messages.proto.AuditRecord;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

class AuditSearchTest {
    /** audit-misses-a-point. */
    @Test
    void aPointFindsItsCommandsAndWhatNamesOnlyItsDevice() {
        AuditRecord.Builder abort = AuditRecord.newBuilder().setAtUs(4);
        abort.getDecisionBuilder().setBag("h/lab/fan");
        AuditRecord.Builder alarm = AuditRecord.newBuilder().setAtUs(5);
        alarm.getAlarmBuilder().getAlarmBuilder().setSubject("fast:h/lab/fan");
        AuditRecord.Builder action = AuditRecord.newBuilder().setAtUs(6);
        action.getActionBuilder().setSubject("h/lab/fan");
        List<AuditRecord> all = List.of(
                put(1, "h/lab/fan", "speed"),
                put(2, "h/lab/fan", "mode"),
                put(3, "h/lab/fan-2", "speed"),
                abort.build(),
                alarm.build(),
                action.build());

        assertThat(AuditSearch.page(
                                new VolumeStore.Contents<>(List.of(), all, true),
                                AuditQuery.newBuilder()
                                        .setName("h/lab/fan.speed")
                                        .build())
                        .getRecordsList())
                .extracting(AuditRecord::getAtUs)
                .containsExactly(1L, 4L, 5L, 6L);
    }

    private static AuditRecord put(long atUs, String device, String point) {
        AuditRecord.Builder record = AuditRecord.newBuilder().setAtUs(atUs);
        record.getDecisionBuilder()
                .addOpsBuilder()
                .setBag(device)
                .getEntryBuilder()
                .setTuple(Protos.data(Tuple.point(point, Value.of(1))));
        return record.build();
    }
}
