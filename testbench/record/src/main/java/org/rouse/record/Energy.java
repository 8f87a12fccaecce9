package org.rouse.record;

/**
 * A device's counters, from time 0 up to {@code atUs}. One is written at the end, and in long runs every ten minutes.
 *
 * @param unavoidableUc the share of {@code extraUc} that went on its own samples, joining, and waiting for outcomes
 * @param nvBytes how many bytes its flash writes came to
 * @param nvErases how often its most worn page of flash was erased
 * @param earlierUc what it had spent on transactions before time 0
 */
public record Energy(
        long atUs,
        String device,
        double extraAwakeMs,
        double extraUc,
        double allowanceUcADay,
        long wakeCalls,
        long framesSent,
        long nvWrites,
        double unavoidableUc,
        long nvBytes,
        long nvErases,
        double earlierUc)
        implements RecordLine {
    /** The extra charge, in days of the allowance. */
    public double days() {
        return extraUc == 0 ? 0 : extraUc / allowanceUcADay;
    }
}
