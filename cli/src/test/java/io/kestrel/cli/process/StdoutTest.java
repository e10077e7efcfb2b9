package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import org.junit.jupiter.api.Test;

class StdoutTest {
    @Test
    void whatAFailedWriteGotOutIsNotPrintedAgain() {
        StringBuilder printed = new StringBuilder();
        Stdout out = new Stdout(new OutputStream() {
            private boolean hasFailed;

            @Override
            public void write(int character) throws IOException {
                if (character == 's' && !hasFailed) {
                    hasFailed = true;
                    throw new IOException("No space left on device");
                }
                printed.append((char) character);
            }
        });
        out.ascii("buy").endLine();
        out.ascii("sell").endLine();

        assertThatThrownBy(out::flush).hasMessageContaining("No space left");
        out.flush();

        assertThat(printed).hasToString("buy\n");
    }
}
