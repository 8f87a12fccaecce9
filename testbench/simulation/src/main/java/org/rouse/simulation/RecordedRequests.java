package org.rouse.simulation;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.rouse.messages.proto.ServiceOrder;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.record.RecordLine;
import org.rouse.record.Recorder;

/** Puts an operator's orders, and the alarms that an operator was shown, in the record. */
final class RecordedRequests {
    private RecordedRequests() {}

    /** Call as the request is sent. */
    static CompletableFuture<ShardReply> note(
            Recorder recorder,
            LongSupplier wallUs,
            String building,
            ShardRequest request,
            CompletableFuture<ShardReply> answer) {
        long sentUs = wallUs.getAsLong();
        if (request.hasService()) {
            recorder.write(line(request.getService(), sentUs, sentUs, false));
        }
        CompletableFuture<?> unused = answer.thenAccept(reply -> {
            if (request.hasService() && reply.hasExplanation()) {
                recorder.write(line(request.getService(), sentUs, wallUs.getAsLong(), true));
            } else if (reply.hasStatus()) {
                recorder.write(new RecordLine.OpenAlarms(
                        sentUs,
                        wallUs.getAsLong(),
                        building,
                        reply.getStatus().getAlarmsList().stream()
                                .map(alarm -> alarm.getKind() + " " + alarm.getSubject())
                                .toList()));
            }
        });
        return answer;
    }

    private static RecordLine line(ServiceOrder order, long sentUs, long atUs, boolean accepted) {
        return new RecordLine.Order(
                sentUs, atUs, accepted, order.getDevice(), order.getForMs() * 1000, order.getLeaveOut());
    }
}
