package org.rouse.shard.state;

import org.rouse.messages.proto.Alarm;

/**
 * The identity of an alarm in its building. At most one alarm with a key is open, and its id stands for the key outside the shard.
 *
 * @param detail a limit's side, a condition's point or transaction, or any other alarm's words
 */
public record AlarmKey(String kind, String subject, String detail) {
    /** The cluster version from which the log holds details. */
    public static final int DETAILS_VERSION = 5;

    /** The cluster version from which each name in a match has its own alarm, and only a declared number measures. */
    public static final int NAMES_VERSION = 6;

    /**
     * What a shelving of an alarm that has its id covers: a rule's with any measurements. A limit's alarm from before an upgrade has the key that its
     * next reading will give it.
     */
    public static AlarmKey of(Alarm alarm) {
        if (alarm.hasWording()) {
            return new AlarmKey(alarm.getKind(), alarm.getSubject(), alarm.getWording());
        }
        return alarm.getId() != 0 ? ofRaised(RaisedAlarms.withSide(alarm)) : ofCondition(alarm);
    }

    public static AlarmKey ofCondition(Alarm alarm) {
        return new AlarmKey(alarm.getKind(), alarm.getSubject(), alarm.getDetail());
    }

    static AlarmKey ofRaised(Alarm alarm) {
        boolean isOfALimit = alarm.getKind().equals(Excursions.ALARM_KIND);
        return new AlarmKey(alarm.getKind(), alarm.getSubject(), isOfALimit ? alarm.getDetail() : alarm.getText());
    }
}
