package org.rouse.bacnet.client;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.rouse.bacnet.codec.EngineeringUnits;
import org.rouse.bacnet.codec.ObjectId;
import org.rouse.bacnet.codec.PropertyRef;
import org.rouse.bacnet.codec.PropertyResult;
import org.rouse.bacnet.codec.Tag;
import org.rouse.proxy.Port;
import org.rouse.site.BacnetType;

/** Lists the objects of one controller. A list that it cannot send whole is read an element at a time. */
final class ObjectSurvey {
    private static final long TIMEOUT_US = 3_000_000;
    private static final int TRIES = 2;
    private static final int MOST_OBJECTS = 100_000;
    private static final List<Integer> PROPERTIES = List.of(
            PropertyRef.OBJECT_NAME,
            PropertyRef.DESCRIPTION,
            PropertyRef.UNITS,
            PropertyRef.STATE_TEXT,
            PropertyRef.MIN_PRESENT_VALUE,
            PropertyRef.MAX_PRESENT_VALUE,
            PropertyRef.PRIORITY_ARRAY);

    private final ObjectId device;
    private final PropertyRef list;
    private final PropertyReader reader;
    private final Consumer<ListedController> then;
    private final Consumer<String> otherwise;
    private final Set<ObjectId> objects = new LinkedHashSet<>();
    private boolean readsMany = true;

    /** An asker with nothing urgent to ask. */
    record Patient(long timeoutUs) implements ControllerQueue.Asker {
        @Override
        public Port.Urgency urgency() {
            return Port.Urgency.POLL;
        }

        @Override
        public boolean isClosed() {
            return false;
        }
    }

    ObjectSurvey(int number, ControllerQueue queue, Consumer<ListedController> then, Consumer<String> otherwise) {
        this.then = then;
        this.otherwise = otherwise;
        device = ObjectId.device(number);
        list = device.property(PropertyRef.OBJECT_LIST);
        reader = new PropertyReader(queue, new Patient(TIMEOUT_US));
    }

    void start() {
        reader.readOne(list, ending -> {
            if (ending instanceof Ending.Answered<PropertyResult> answered
                    && answered.answer() instanceof PropertyResult.Contents) {
                note(answered.answer());
                readName();
            } else {
                insist(List.of(list.at(0)), TRIES, results -> {
                    int count = requireNonNull(results.get(list.at(0)))
                            .decimal()
                            .map(BigDecimal::intValue)
                            .orElse(-1);
                    if (count < 0 || count > MOST_OBJECTS) {
                        otherwise.accept("it gives no list of up to " + MOST_OBJECTS + " objects");
                    } else {
                        readElements(1, count);
                    }
                });
            }
        });
    }

    private void readElements(int next, int count) {
        if (next > count) {
            readName();
            return;
        }
        insist(List.of(list.at(next)), TRIES, results -> {
            if (results.get(list.at(next)) instanceof PropertyResult.Contents element) {
                note(element);
                readElements(next + 1, count);
            } else {
                otherwise.accept("it does not give element " + next + " of its list of objects");
            }
        });
    }

    private void note(PropertyResult elements) {
        elements.tags().stream()
                .filter(Tag::isObjectId)
                .map(Tag::objectId)
                .filter(id -> !id.equals(device))
                .forEach(objects::add);
    }

    private void readName() {
        PropertyRef name = device.property(PropertyRef.OBJECT_NAME);
        insist(List.of(name), TRIES, results -> {
            ListedController controller = new ListedController(
                    device.instance(),
                    texts(requireNonNull(results.get(name))),
                    reader.queue().address());
            Deque<ObjectId> points = new ArrayDeque<>();
            for (ObjectId id : objects) {
                BacnetType.of(id.type()).ifPresentOrElse(type -> points.add(id), () -> controller
                        .otherTypes()
                        .merge(id.type(), 1, Integer::sum));
            }
            describe(controller, points);
        });
    }

    private void describe(ListedController controller, Deque<ObjectId> left) {
        ObjectId id = left.poll();
        if (id == null) {
            then.accept(controller);
            return;
        }
        List<PropertyRef> refs = PROPERTIES.stream().map(id::property).toList();
        Consumer<Map<PropertyRef, PropertyResult>> goOn = results -> {
            controller.objects().add(listed(id, property -> requireNonNull(results.get(id.property(property)))));
            describe(controller, left);
        };
        if (!readsMany) {
            insist(refs, TRIES, goOn);
            return;
        }
        reader.readTogether(refs, ending -> {
            if (ending instanceof Ending.Answered<Map<PropertyRef, PropertyResult>> answered) {
                goOn.accept(answered.answer());
            } else {
                readsMany = false;
                insist(refs, TRIES, goOn);
            }
        });
    }

    private void insist(List<PropertyRef> refs, int triesLeft, Consumer<Map<PropertyRef, PropertyResult>> goOn) {
        reader.readEach(refs, ending -> {
            if (ending instanceof Ending.Answered<Map<PropertyRef, PropertyResult>> answered) {
                goOn.accept(answered.answer());
            } else if (triesLeft > 1) {
                insist(refs, triesLeft - 1, goOn);
            } else {
                otherwise.accept("it gives no answer about " + refs.get(0).object());
            }
        });
    }

    private static ListedController.ListedObject listed(ObjectId id, Function<Integer, PropertyResult> read) {
        return new ListedController.ListedObject(
                BacnetType.of(id.type()).orElseThrow(),
                id.instance(),
                texts(read.apply(PropertyRef.OBJECT_NAME)),
                texts(read.apply(PropertyRef.DESCRIPTION)),
                read.apply(PropertyRef.UNITS)
                        .decimal()
                        .map(code -> EngineeringUnits.name(code.intValue()))
                        .orElse(""),
                texts(read.apply(PropertyRef.STATE_TEXT)),
                read.apply(PropertyRef.MIN_PRESENT_VALUE).decimal().orElse(null),
                read.apply(PropertyRef.MAX_PRESENT_VALUE).decimal().orElse(null),
                read.apply(PropertyRef.PRIORITY_ARRAY).tags().size() == PropertyRef.SLOTS);
    }

    private static String texts(PropertyResult result) {
        return result.tags().stream().flatMap(tag -> tag.text().stream()).collect(Collectors.joining("|"));
    }
}
