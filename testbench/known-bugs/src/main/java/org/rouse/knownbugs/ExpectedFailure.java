package org.rouse.knownbugs;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Runs a {@link KnownBug}'s test, and reports the expected failure as skipped, so that it never counts as a pass. */
final class ExpectedFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context) {
        KnownBug bug = call.getExecutable().getAnnotation(KnownBug.class);
        expect(bug.name(), bug.failsWith(), test);
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context) {
        interceptTestMethod(test, call, context);
    }

    static void expect(String bug, String failsWith, Invocation<Void> test) {
        if (failsWith.isBlank()) {
            throw new AssertionError(bug + " does not say how its test fails");
        }
        try {
            test.proceed();
        } catch (Throwable failure) {
            if (String.valueOf(failure.getMessage()).contains(failsWith)) {
                throw new TestAbortedException("known bug " + bug, failure);
            }
            throw new AssertionError(bug + " should fail with \"" + failsWith + "\", but: " + failure, failure);
        }
        throw new AssertionError(bug + " no longer shows; remove its @KnownBug and its row in known-issues.md");
    }
}
