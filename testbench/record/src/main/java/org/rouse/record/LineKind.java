package org.rouse.record;

/** The tag that tells lines apart in a file that mixes them. */
enum LineKind {
    DEVICE(DeviceLine.class),
    ATTEMPT(Attempt.class),
    NUMBERED(RecordLine.Numbered.class),
    ANSWER(ClientAnswer.class),
    BAG(RecordLine.Bag.class),
    ACKNOWLEDGED(RecordLine.Acknowledged.class),
    ENERGY(Energy.class),
    FAULT(FaultLine.class),
    SHOWN_APPLIED(RecordLine.ShownApplied.class),
    SHOWN_SAMPLE(RecordLine.ShownSample.class),
    SKIPPED(RecordLine.Skipped.class),
    WAKE_CALLS(RecordLine.WakeCalls.class),
    COLD_START(RecordLine.ColdStart.class),
    TIMER_LAG(RecordLine.TimerLag.class),
    USAGE(NodeUsage.class),
    DISAGREEMENT(RecordLine.Disagreement.class),
    CLOCK(RecordLine.Clock.class),
    STALE_VOTE(RecordLine.StaleVote.class),
    ADDED_RULES(RecordLine.AddedRules.class),
    HEALTH(RecordLine.Health.class),
    ORDER(RecordLine.Order.class),
    OPEN_ALARMS(RecordLine.OpenAlarms.class),
    WITHHELD(RecordLine.Withheld.class),
    PROPOSED(RecordLine.Proposed.class),
    LAST_HEARD(RecordLine.LastHeard.class),
    SILENCE(RecordLine.Silence.class),
    RUN(RecordLine.Run.class);

    private static final LineKind[] ALL = values();

    @SuppressWarnings("ImmutableEnumChecker")
    private final Class<? extends RecordLine> type;

    LineKind(Class<? extends RecordLine> type) {
        this.type = type;
    }

    static LineKind of(RecordLine line) {
        for (LineKind kind : ALL) {
            if (kind.type == line.getClass()) {
                return kind;
            }
        }
        throw new IllegalArgumentException("no tag for " + line.getClass());
    }
}
