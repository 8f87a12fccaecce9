package org.rouse.bacnet.client;

import java.util.Set;
import java.util.function.Function;
import org.rouse.bacnet.codec.Apdu;
import org.rouse.bacnet.codec.BadPacketException;

/** How a request to a controller ended. */
sealed interface Ending<T> {
    record Answered<T>(T answer) implements Ending<T> {}

    /** The controller did nothing, and said so with an error, a reject or an abort. */
    record Declined<T>(Apdu.Response response) implements Ending<T> {
        /** Preempted-by-higher-priority-task, application-exceeded-reply-time and out-of-resources. */
        private static final Set<Integer> BUSY_ABORTS = Set.of(3, 8, 9);

        boolean isBusy() {
            return (response instanceof Apdu.Failed failed && failed.error().isBusy())
                    || (response instanceof Apdu.Abort abort && BUSY_ABORTS.contains(abort.reason()));
        }

        String why() {
            return response instanceof Apdu.Failed failed
                    ? failed.error().toString()
                    : response instanceof Apdu.Reject reject
                            ? "it rejects the request for reason " + reject.reason()
                            : "it aborts the request for reason " + ((Apdu.Abort) response).reason();
        }
    }

    record Lost<T>(String why) implements Ending<T> {}

    /** It was never sent. */
    record Unsent<T>() implements Ending<T> {}

    /** An answer that the parser cannot read counts as lost. */
    default <U> Ending<U> map(Function<T, U> parser) {
        if (this instanceof Answered<T> answered) {
            try {
                return new Answered<>(parser.apply(answered.answer));
            } catch (BadPacketException bad) {
                return new Lost<>("its answer cannot be read: " + bad.getMessage());
            }
        }
        if (this instanceof Declined<T> declined) {
            return new Declined<>(declined.response);
        }
        return this instanceof Lost<T> lost ? new Lost<>(lost.why) : new Unsent<>();
    }
}
