package org.rouse.bacnet.client;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.rouse.bacnet.codec.Apdu;
import org.rouse.bacnet.codec.PropertyRef;
import org.rouse.bacnet.codec.PropertyResult;
import org.rouse.bacnet.codec.ReadMultiple;
import org.rouse.bacnet.codec.ReadProperty;

/** Reads properties of one controller, in one request or in one for each. */
record PropertyReader(ControllerQueue queue, ControllerQueue.Asker asker) {
    /** An error is the property's result, as it would be among many, unless it says that the controller is busy. */
    void readOne(PropertyRef ref, Consumer<Ending<PropertyResult>> then) {
        ReadProperty request = new ReadProperty(ref);
        queue.ask(
                asker,
                ReadProperty.SERVICE,
                request.encode(),
                Long.MAX_VALUE,
                ending -> then.accept(
                        ending instanceof Ending.Declined<ByteString> declined
                                        && declined.response() instanceof Apdu.Failed failed
                                        && !declined.isBusy()
                                ? new Ending.Answered<>(failed.error())
                                : ending.map(request::decodeAnswer)));
    }

    void readTogether(List<PropertyRef> refs, Consumer<Ending<Map<PropertyRef, PropertyResult>>> then) {
        ReadMultiple request = new ReadMultiple(refs);
        queue.ask(
                asker,
                ReadMultiple.SERVICE,
                request.encode(),
                Long.MAX_VALUE,
                ending -> ending.map(request::decodeAnswer)
                                instanceof Ending.Answered<Map<PropertyRef, PropertyResult>> answered
                        && answered.answer().values().stream().anyMatch(PropertyResult::isBusy),
                ending -> then.accept(ending.map(request::decodeAnswer)));
    }

    void readEach(List<PropertyRef> refs, Consumer<Ending<Map<PropertyRef, PropertyResult>>> then) {
        readRest(refs.iterator(), new HashMap<>(), then);
    }

    private void readRest(
            Iterator<PropertyRef> rest,
            Map<PropertyRef, PropertyResult> results,
            Consumer<Ending<Map<PropertyRef, PropertyResult>>> then) {
        if (!rest.hasNext()) {
            then.accept(new Ending.Answered<>(results));
            return;
        }
        PropertyRef ref = rest.next();
        readOne(ref, ending -> {
            if (ending instanceof Ending.Answered<PropertyResult> answered) {
                results.put(ref, answered.answer());
                readRest(rest, results, then);
            } else {
                then.accept(ending.map(none -> results));
            }
        });
    }
}
