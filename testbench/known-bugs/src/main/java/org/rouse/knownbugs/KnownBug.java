package org.rouse.knownbugs;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/** The test shows an open bug. The build fails if the test passes, or fails in another way. */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
    /** The name in docs/reference/known-issues.md. */
    String name();

    /** A part of the failure's message. */
    String failsWith();
}
