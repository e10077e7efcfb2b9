package io.kestrel.checks;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * A test that breaks an assumption of docs/internals/assumptions.md, and so shows that a promise needs it. Like a {@link KnownIssue}, the test
 * is expected to fail, and a pass fails the build.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownIssue.Handler.class)
@interface Assumption {
    /** The assumption's heading in that document. */
    String value();
}
