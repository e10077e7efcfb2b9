package io.kestrel.cli;

import io.kestrel.log.Checkpoint;
import io.kestrel.transport.VersionRange;
import java.util.Objects;
import picocli.CommandLine.IVersionProvider;

/** What {@code kestrel --version} prints. The build writes the release's number into the jar's manifest. */
final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
        String release =
                Objects.requireNonNullElse(Version.class.getPackage().getImplementationVersion(), "(not packaged)");
        return new String[] {
            "kestrel " + release,
            VersionRange.CURRENT.toString(),
            "file format " + Checkpoint.VERSION + " (opens formats from " + Checkpoint.FIRST_VERSION + ")"
        };
    }
}
