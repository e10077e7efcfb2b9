package io.kestrel.cli.metrics;

import io.kestrel.cli.process.SizeConverter;
import io.kestrel.cli.process.UsageException;
import io.kestrel.log.trace.StageTrace;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options with which a node writes its samples to a {@link TraceFile}. */
public final class TraceOptions {
    // A trace lets one message be followed across nodes, which histograms cannot do. It is off by default because the
    // file grows without limit. Turn it on for an experiment, as `bench` does. See journal/stage-timing.md.
    @Option(
            names = "--trace",
            paramLabel = "FILE",
            description =
                    "Append the times of sampled messages at each stage to this file, as CSV. It grows until the node stops.")
    Path file;

    @Option(
            names = "--trace-every",
            paramLabel = "SIZE",
            defaultValue = "1MiB",
            converter = SizeConverter.class,
            description =
                    "With --trace: one sample for this much of the stream, on average. Default: ${DEFAULT-VALUE}.")
    long spacingBytes;

    public TraceFile open() {
        if (spacingBytes < StageTrace.SPACING_BYTES) {
            throw new UsageException("Give --trace-every at least " + (StageTrace.SPACING_BYTES >> 10) + "KiB.");
        }
        return new TraceFile(file, spacingBytes);
    }
}
