package org.rouse.shard.leading;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.shard.proto.Fact;

/**
 * Keeps an internal error that repeats in one {@link Culprit.Duty} from ending every leader in turn.
 *
 * <pre>
 * done --error--> done, with an alarm --the same error--> left out, with a second alarm --a rest--> on trial
 * on trial --error--> left out for twice as long;   on trial --no error--> done, and the second alarm goes
 * </pre>
 *
 * <p>Leaving out a duty only delays its work, unless it is vital. While a vital one is left out the shard is halted, so nothing is
 * decided on a clock, a health or a vote that is out of date.
 */
public final class Duties {
    private static final long FIRST_REST_US = 2_000_000;
    private static final int MOST_DOUBLINGS = 5;
    private static final long TRIAL_US = 10_000_000;

    private final Tenure tenure;
    private final long tookOverUs;
    private final Set<Culprit.Duty> vitalLeftOut = new LinkedHashSet<>();

    Duties(Tenure tenure) {
        this.tenure = tenure;
        tookOverUs = tenure.steadyUs();
    }

    public void run(Culprit.Duty duty, Runnable work) {
        List<Alarm> repeats =
                tenure.quarantine().isEmpty() ? List.of() : tenure.quarantine().alarms(again(duty));
        long triedUs = repeats.isEmpty() ? 0 : tenure.steadyUs() - tookOverUs - restUs(repeats);
        if (triedUs < 0) {
            if (duty.vital()) {
                vitalLeftOut.add(duty);
            }
            return;
        }
        vitalLeftOut.remove(duty);
        tenure.agenda().actFor(() -> duty, work);
        if (triedUs >= TRIAL_US) {
            repeats.forEach(alarm -> tenure.log()
                    .record(Fact.newBuilder()
                            .setAcknowledged(Acknowledge.newBuilder().setAlarm(alarm.getId()))));
            tenure.quarantine().followAlarms();
        }
    }

    /** For the leader's last entry. */
    public Alarm alarm(Culprit.Duty duty, String cause) {
        Alarm first = Quarantine.alarm(tenure.building(), duty.what(), cause);
        return tenure.quarantine().isOpen(first)
                ? Quarantine.alarm(
                        tenure.building(),
                        again(duty).what(),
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

    private Culprit.Input again(Culprit.Duty duty) {
        return new Culprit.Input(tenure.building(), duty.what() + " has again");
    }

    private static long restUs(List<Alarm> repeats) {
        return FIRST_REST_US
                << Math.min(repeats.stream().mapToLong(Alarm::getCount).sum() - 1, MOST_DOUBLINGS);
    }
}
