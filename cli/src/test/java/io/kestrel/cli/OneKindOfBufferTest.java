package io.kestrel.cli;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.implement;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.kestrel.cli.process.Stdout;
import org.agrona.AbstractMutableDirectBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/**
 * Loading a second kind of buffer would discard all of a node's compiled code that touches a buffer; see journal/a-compiled-leader.md.
 * This test is in {@code cli} because no other module sees all the code that a node's process runs.
 */
class OneKindOfBufferTest {
    private static final JavaClasses ALL = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.kestrel");

    @Test
    void rulesSeeBothTheCommandLineAndTheServer() {
        assertThat(ALL.containPackage("io.kestrel.cli.serve")).isTrue();
        assertThat(ALL.containPackage("io.kestrel.server")).isTrue();
    }

    @Test
    void nodeUsesOnlyOneKindOfBuffer() {
        noClasses()
                .that()
                .resideOutsideOfPackages("io.kestrel.service..", "io.kestrel.examples..")
                .and()
                .doNotBelongToAnyOf(Stdout.class)
                .should()
                .dependOnClassesThat(implement(DirectBuffer.class)
                        .and(not(belongToAnyOf(UnsafeBuffer.class, AbstractMutableDirectBuffer.class))))
                .check(ALL);
    }

    @Test
    void onlyTheVerbsThatPrintMessagesUseStdoutsOwnKindOfBuffer() {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.kestrel.cli.messages")
                .should()
                .dependOnClassesThat(belongToAnyOf(Stdout.class))
                .check(ALL);
    }
}
