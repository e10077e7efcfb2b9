package io.kestrel.checks;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.extension.AfterTestExecutionCallback;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.opentest4j.TestAbortedException;

/**
 * A test that is expected to fail, because it shows a bug in docs/known-issues.md. It runs, and a failed assertion
 * counts as skipped. Any other exception fails the build, and so does a pass: either the bug is mended, or the test
 * no longer reaches it.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownIssue.Handler.class)
public @interface KnownIssue {
    /** The bug's name in docs/known-issues.md. */
    String value();

    /**
     * For a test that shows its bug only on a few seeds. Any change of the product changes what a seed does, so a pass
     * does not show that the bug is mended, and does not fail the build.
     */
    boolean mayPass() default false;

    /** JUnit closes this after a test's last case. A test with parameters shows its bug if any of its cases fails. */
    record Verdict(Method test, AtomicBoolean hasFailed) implements AutoCloseable {
        @Override
        public void close() {
            KnownIssue issue = test.getAnnotation(KnownIssue.class);
            boolean mayPass = issue != null && issue.mayPass();
            if (!hasFailed.get() && !mayPass) {
                throw new AssertionError(
                        Handler.describe(test) + " was expected to fail, but passed. If the cause is"
                                + " mended, remove the annotation and its entry in the documents; otherwise make the test reach it again.");
            }
        }
    }

    final class Handler implements TestExecutionExceptionHandler, AfterTestExecutionCallback {
        @Override
        public void afterTestExecution(ExtensionContext context) {
            Method test = context.getRequiredTestMethod();
            Verdict verdict = context.getParent()
                    .filter(parent -> parent.getTestMethod().isPresent())
                    .orElse(context)
                    .getStore(ExtensionContext.Namespace.create(KnownIssue.class))
                    .getOrComputeIfAbsent(test, _ -> new Verdict(test, new AtomicBoolean()), Verdict.class);
            context.getExecutionException().ifPresent(_ -> verdict.hasFailed().set(true));
        }

        @Override
        public void handleTestExecutionException(ExtensionContext context, Throwable thrown) throws Throwable {
            if (thrown instanceof AssertionError) {
                Method test = context.getRequiredTestMethod();
                String message = describe(test);
                System.out.println(message + " fails as expected: " + thrown.getMessage());
                throw new TestAbortedException(message, thrown);
            }
            throw thrown;
        }

        private static String describe(Method test) {
            KnownIssue issue = test.getAnnotation(KnownIssue.class);
            String cause = issue != null
                    ? "Known issue " + issue.value()
                    : "Assumption '" + test.getAnnotation(Assumption.class).value() + "'";
            return cause + ": " + test.getName();
        }
    }
}
