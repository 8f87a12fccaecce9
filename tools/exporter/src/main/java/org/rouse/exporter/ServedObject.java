package org.rouse.exporter;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.rouse.bacnet.codec.PropertyRef;
import org.rouse.bacnet.codec.Tag;
import org.rouse.client.OpenAlarm;
import org.rouse.rules.Names;
import org.rouse.site.BacnetType;

/** Something of the site that is shown as a BACnet object. Its properties follow from the view. */
sealed interface ServedObject permits ServedPoint, ServedObject.DeviceHealth, ServedObject.AlarmCount {
    /** Front ends keep these numbers, so a new state goes at the end. */
    List<String> HEALTHS = List.of(
            "ok", "low-battery", "override", "fault", "silent", "unreachable", "out-of-service", "mismatch", "unknown");

    BacnetType type();

    /** No other has it, since a device's name has no space. */
    String name();

    /** The device or building that it is about. */
    String subject();

    ObjectState state(SiteView view);

    /** The status flags that are set, and the properties that only some kinds of object have. */
    record ObjectState(
            Tag value,
            String description,
            boolean isInAlarm,
            boolean isUnknown,
            boolean isOverridden,
            Map<Integer, List<Tag>> more) {}

    record DeviceHealth(String subject) implements ServedObject {
        @Override
        public BacnetType type() {
            return BacnetType.MULTI_STATE_INPUT;
        }

        @Override
        public String name() {
            return subject;
        }

        @Override
        public ObjectState state(SiteView view) {
            String health = view.device(subject).health();
            List<OpenAlarm> alarms = view.alarmsAbout(subject);
            return new ObjectState(
                    Tag.ofUnsigned(1L + HEALTHS.indexOf(HEALTHS.contains(health) ? health : "unknown")),
                    texts(alarms),
                    !alarms.isEmpty(),
                    view.standsStill(subject),
                    false,
                    Map.of(
                            PropertyRef.NUMBER_OF_STATES,
                            List.of(Tag.ofUnsigned(HEALTHS.size())),
                            PropertyRef.STATE_TEXT,
                            HEALTHS.stream().map(Tag::of).toList()));
        }
    }

    record AlarmCount(String subject) implements ServedObject {
        @Override
        public BacnetType type() {
            return BacnetType.ANALOG_INPUT;
        }

        @Override
        public String name() {
            return Names.alarms(subject);
        }

        @Override
        public ObjectState state(SiteView view) {
            List<OpenAlarm> alarms = view.alarmsIn(subject);
            return new ObjectState(
                    Tag.ofReal((float) alarms.size()),
                    texts(alarms),
                    !alarms.isEmpty(),
                    false,
                    false,
                    ServedPoint.analog(""));
        }
    }

    private static String texts(List<OpenAlarm> alarms) {
        return alarms.stream()
                .limit(5)
                .map(alarm -> alarm.kind() + " " + alarm.subject() + ": " + alarm.text())
                .collect(Collectors.joining("; "));
    }
}
