package org.rouse.bacnet.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.rouse.bacnet.codec.BacnetError;
import org.rouse.bacnet.codec.PropertyRef;
import org.rouse.bacnet.codec.PropertyResult;

/**
 * One reading of an object whose properties take a request each, so that it may change in between. The status flags and the priority array
 * say what a present value means. They are read before it and after it, and the value counts only if they have stayed the same.
 *
 * @param last the object's last whole reading. One that repeats it brings no news, and needs no second look.
 */
record PiecewiseReading(
        PropertyReader reader,
        MappedObject object,
        Map<PropertyRef, PropertyResult> last,
        Consumer<Ending<Map<PropertyRef, PropertyResult>>> then) {
    private static final int MOST_TRIES = 4;

    void begin() {
        read(meaning(), before -> readValue(before, MOST_TRIES));
    }

    private void readValue(Map<PropertyRef, PropertyResult> before, int triesLeft) {
        if (triesLeft == 0) {
            then.accept(new Ending.Answered<>(Map.of(presentValue(), BacnetError.DEVICE_BUSY)));
            return;
        }
        read(List.of(presentValue()), value -> {
            Map<PropertyRef, PropertyResult> whole = new HashMap<>(before);
            whole.putAll(value);
            if (whole.equals(last)) {
                then.accept(new Ending.Answered<>(whole));
                return;
            }
            read(meaning(), after -> {
                if (meanTheSame(before, after)) {
                    then.accept(new Ending.Answered<>(whole));
                } else {
                    readValue(after, triesLeft - 1);
                }
            });
        });
    }

    /** A program may modulate an analog output all the time, so of a slot that is not Rouse's it counts only whether it is filled. */
    private boolean meanTheSame(Map<PropertyRef, PropertyResult> before, Map<PropertyRef, PropertyResult> after) {
        if (!object.spec().getCommandable() || !object.type().isAnalog()) {
            return after.equals(before);
        }
        ObjectReading first = ObjectReading.of(object, before);
        ObjectReading second = ObjectReading.of(object, after);
        return first.flags().equals(second.flags())
                && first.filled().keySet().equals(second.filled().keySet())
                && object.slots().stream()
                        .allMatch(slot -> Objects.equals(
                                first.filled().get(slot), second.filled().get(slot)));
    }

    private void read(List<PropertyRef> refs, Consumer<Map<PropertyRef, PropertyResult>> next) {
        reader.readEach(refs, ending -> {
            if (ending instanceof Ending.Answered<Map<PropertyRef, PropertyResult>> answered) {
                next.accept(answered.answer());
            } else {
                then.accept(ending);
            }
        });
    }

    private PropertyRef presentValue() {
        return object.id().property(PropertyRef.PRESENT_VALUE);
    }

    private List<PropertyRef> meaning() {
        return object.properties().stream()
                .filter(ref -> !ref.equals(presentValue()))
                .toList();
    }
}
