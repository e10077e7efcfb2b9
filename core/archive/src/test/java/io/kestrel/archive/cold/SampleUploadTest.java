package io.kestrel.archive.cold;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SampleUploadTest {
    @Test
    void segmentIsNeverEstimatedToBeQuickerThanOneByteWas() {
        assertThat(SampleUpload.segmentNs(2200, 3900)).isEqualTo(3900);
    }
}
