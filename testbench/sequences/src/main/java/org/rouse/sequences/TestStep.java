package org.rouse.sequences;

import java.time.Duration;
import java.time.LocalTime;
import java.time.ZonedDateTime;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.device.BoardCondition;
import org.rouse.rules.Priority;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Value;

/** What one line of a test does. */
sealed interface TestStep {
    /** Readings or events, which several devices may have at once. */
    record Sense(List<String> devices, String point, Value value) implements TestStep {}

    /** A change of condition. Null is a loss of power. */
    record Become(List<String> devices, @Nullable BoardCondition condition) implements TestStep {}

    /** An operator takes devices out of service for as long as a test can last, or puts them back. */
    record Serve(List<String> devices, boolean isOut, boolean leaveOut) implements TestStep {}

    /** A person's transaction. With {@code resets}, the person names each latch that is in the way. */
    record Send(String building, Priority priority, String lines, boolean resets) implements TestStep {}

    record Wait(Duration time) implements TestStep {}

    record WaitUntil(ZonedDateTime time) implements TestStep {}

    record WaitUntilNext(LocalTime time) implements TestStep {}

    /** A claim that must hold once within the time, or throughout it. */
    record Expect(Claim claim, boolean isDenied, Duration time, boolean throughout) implements TestStep {}

    /** Something that is true or false of the running site. */
    sealed interface Claim {}

    /** The output in force, at each of the devices. If denied, at none. */
    record Stands(List<String> devices, String point, Pattern pattern) implements Claim {}

    /** Each of the bags has a tuple that fits. If denied, none has. */
    record Contains(List<String> bags, Pattern pattern) implements Claim {}

    /** An alarm is open. An empty field fits any. */
    record Alarmed(String kind, String subject, String text) implements Claim {}

    record Fired(String rule) implements Claim {}

    /** A refusal by this interlock. With none named, any refusal of a person's command. */
    record Refused(String interlock) implements Claim {}

    /** No rule has committed, no output has moved and no alarm has been raised. */
    record Still() implements Claim {}
}
