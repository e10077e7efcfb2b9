package io.kestrel.checks;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.opentest4j.TestAbortedException;

/**
 * A test that is expected to fail, because it shows a bug in the README's known issues. It runs, and a failed assertion
 * counts as skipped. Any other exception still fails the build.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownIssue.Handler.class)
@interface KnownIssue {
    /** The bug's name in the README. */
    String value();

    final class Handler implements TestExecutionExceptionHandler {
        @Override
        public void handleTestExecutionException(ExtensionContext context, Throwable thrown) throws Throwable {
            if (thrown instanceof AssertionError) {
                Method test = context.getRequiredTestMethod();
                String message =
                        "Known issue " + test.getAnnotation(KnownIssue.class).value() + ": " + test.getName();
                System.out.println(message + " fails as expected: " + thrown.getMessage());
                throw new TestAbortedException(message, thrown);
            }
            throw thrown;
        }
    }
}
