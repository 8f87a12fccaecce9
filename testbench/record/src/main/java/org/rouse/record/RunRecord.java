package org.rouse.record;

import java.util.List;

/**
 * The merged record of one run. Times count from time 0, and each list with times is in their order.
 *
 * @param uncertaintyUs how far the times of two lines from different machines can be apart although they were equal
 * @param energy each device's counters over time; its last line has the totals
 * @param extras the optional lines, and disagreements between replicas
 */
public record RunRecord(
        RecordLine.Run run,
        long uncertaintyUs,
        List<DeviceLine> devices,
        List<Attempt> transactions,
        List<ClientAnswer> answers,
        List<RecordLine.Bag> bags,
        List<Energy> energy,
        List<FaultLine> faults,
        List<RecordLine> extras) {

    public <T extends RecordLine> List<T> extras(Class<T> type) {
        return extras.stream().filter(type::isInstance).map(type::cast).toList();
    }
}
