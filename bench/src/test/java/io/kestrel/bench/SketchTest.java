package io.kestrel.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class SketchTest {
    @Test
    void numbersKeepTwoDigitsAtAnySize() {
        String written = Sketch.write(new double[] {0, 7.4, 99.4, 99.6, 2349, Double.NaN, 1_996_000});

        assertThat(written).isEqualTo("0,7,99,101,232,,205");
        assertThat(Sketch.read(written)).containsExactly(0, 7, 99, 100, 2300, Double.NaN, 2_000_000);
    }

    @Test
    void lineThatWasCutShortIsRefused() {
        assertThatThrownBy(new Sketch("2;101,102,103;101,102,103;5,kill-leader,1.5,1.5;101,10")::charts)
                .hasMessageContaining("copy the whole");
    }
}
