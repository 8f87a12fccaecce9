package org.rouse.shard.leading;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.shard.proto.Fact;

/**
 * Keeps an internal error that repeats in one {@link ErrorSource.Duty} from ending every leader in turn.
 *
 * <pre>
 * done --error--> done, with an alarm --the same error--> left out, with a second alarm --a rest--> on trial
 * on trial --error--> left out for twice as long;   on trial --no error--> done, and the second alarm goes
 * </pre>
 *
 * <p>Leaving out a duty only delays its work, unless it is vital. While a vital one is left out the shard is halted, so nothing is
 * decided on a clock, a health or a vote that is out of date.
 */
public final class DutyGuard {
    private static final long FIRST_REST_US = 2_000_000;
    private static final int MOST_DOUBLINGS = 5;
    private static final long TRIAL_US = 10_000_000;

    private final LeaderContext context;
    private final long tookOverUs;
    private final Set<ErrorSource.Duty> vitalLeftOut = new LinkedHashSet<>();

    DutyGuard(LeaderContext context) {
        this.context = context;
        tookOverUs = context.steadyUs();
    }

    public void run(ErrorSource.Duty duty, Runnable work) {
        List<Alarm> repeats = context.quarantine().isEmpty()
                ? List.of()
                : context.quarantine().alarms(again(duty));
        long triedUs = repeats.isEmpty() ? 0 : context.steadyUs() - tookOverUs - restUs(repeats);
        if (triedUs < 0) {
            if (duty.vital()) {
                vitalLeftOut.add(duty);
            }
            return;
        }
        vitalLeftOut.remove(duty);
        context.agenda().actFor(() -> duty, work);
        if (triedUs >= TRIAL_US) {
            repeats.forEach(alarm -> context.log()
                    .record(Fact.newBuilder()
                            .setAcknowledged(Acknowledge.newBuilder().setAlarm(alarm.getId()))));
            context.quarantine().followAlarms();
        }
    }

    /** For the leader's last entry. */
    public Alarm alarm(ErrorSource.Duty duty, String cause) {
        Alarm first = Quarantine.alarm(context.building(), duty.what(), cause);
        return context.quarantine().isOpen(first)
                ? Quarantine.alarm(
                        again(duty),
                        cause,
                        ". It is left out" + (duty.vital() ? ", and no transaction starts," : "")
                                + " until it works. It is tried about once a minute, and when this is acknowledged")
                : first;
    }

    /** Why the shard cannot vouch for its bags, or null if it can. */
    public @Nullable String lapse() {
        return vitalLeftOut.isEmpty()
                ? null
                : vitalLeftOut.iterator().next().what() + " keeps meeting an internal error; see its 'error' alarms";
    }

    private ErrorSource.Input again(ErrorSource.Duty duty) {
        return new ErrorSource.Input("duty/" + duty.what(), context.building(), duty.what() + " has again");
    }

    private static long restUs(List<Alarm> repeats) {
        return FIRST_REST_US
                << Math.min(repeats.stream().mapToLong(Alarm::getCount).sum() - 1, MOST_DOUBLINGS);
    }
}
