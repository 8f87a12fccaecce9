package org.rouse.shard.leading;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Alarm;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.state.OldRecords;
import org.rouse.shard.state.RaisedAlarms;

/**
 * The inputs that have met an internal error, and that no leader takes up again. The open alarm is the only record of one, so
 * nothing is set aside unseen, and acknowledging the alarm is what has it tried again.
 */
public final class Quarantine {

    private final LeaderContext context;
    private List<Alarm> errors = List.of();

    Quarantine(LeaderContext context) {
        this.context = context;
    }

    /** Says where, and not what the exception says, which may quote a user and differs each time. */
    public static String cause(Throwable error) {
        return error.getClass().getSimpleName()
                + Arrays.stream(error.getStackTrace())
                        .filter(frame -> frame.getClassName().startsWith("org.rouse."))
                        .findFirst()
                        .map(frame -> " at " + frame.getFileName() + ":" + frame.getLineNumber())
                        .orElse("");
    }

    public static Alarm alarm(ErrorSource.Input input, String cause) {
        return alarm(
                input, cause, ". It is set aside until this is acknowledged. Keep the coordinators' logs for a report");
    }

    /** For an error that sets nothing aside. */
    public static Alarm alarm(String subject, String what, String cause) {
        return alarm(new ErrorSource.Input("", subject, what), cause, ". Keep the coordinators' logs for a report");
    }

    /** The alarm that sets the input aside, if one of these does. */
    public static @Nullable Alarm of(ErrorSource.Input input, Collection<Alarm> alarms) {
        return alarms.stream().filter(alarm -> names(alarm, input)).findFirst().orElse(null);
    }

    List<Alarm> alarms(ErrorSource.Input input) {
        return errors.stream().filter(alarm -> names(alarm, input)).toList();
    }

    boolean isOpen(Alarm alarm) {
        return errors.stream().anyMatch(open -> open.getText().equals(alarm.getText()));
    }

    public boolean isEmpty() {
        return errors.isEmpty();
    }

    public boolean holds(ErrorSource.Input input) {
        return of(input, errors) != null;
    }

    public void raise(Alarm alarm) {
        context.log().record(raised(alarm, context.loop().wallUs(), context.clusterVersion()));
        followAlarms();
    }

    public static Fact.Builder raised(Alarm alarm, long wallUs, int clusterVersion) {
        Alarm.Builder dated = alarm.toBuilder().setSinceUs(wallUs);
        return Fact.newBuilder().setRaised(clusterVersion >= 6 ? dated : dated.clearSetsAside());
    }

    /** True if anything has been set aside or let go since the last call. */
    public boolean followAlarms() {
        List<Alarm> before = errors;
        errors = context.state().alarms().all().stream()
                .filter(alarm -> alarm.getKind().equals(RaisedAlarms.ERROR))
                .toList();
        return errors.size() != before.size();
    }

    private static boolean names(Alarm alarm, ErrorSource.Input input) {
        return alarm.getKind().equals(RaisedAlarms.ERROR)
                && (alarm.hasSetsAside()
                        ? alarm.getSetsAside().equals(input.key())
                        : OldRecords.setsAside(input.what(), alarm));
    }

    static Alarm alarm(ErrorSource.Input input, String cause, String advice) {
        return Alarm.newBuilder()
                .setKind(RaisedAlarms.ERROR)
                .setSubject(input.subject())
                .setSetsAside(input.key())
                .setText(input.what() + " met an internal error (" + cause + ")" + advice)
                .build();
    }
}
