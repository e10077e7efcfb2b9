package io.kestrel.cli.process;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Settings;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.harness.Program;
import io.kestrel.transport.Impairment;

/**
 * What only a checkout offers: the simulator, the chaos runner, and the settings that inject faults. A release's jar is
 * built without the first two, and allows such settings only in the throw-away cluster that {@code bench} starts.
 */
public final class TestTools {
    public static final boolean ARE_PRESENT =
            TestTools.class.getResource("/io/kestrel/cli/trial/SimCommand.class") != null;

    private TestTools() {}

    public static void requireAllowed(Settings settings) {
        if (!ARE_PRESENT
                && !Program.isThisProcessOne()
                && !settings.impairment().equals(Impairment.NONE)) {
            throw new KestrelException(
                    "A release injects faults only in the cluster that `bench` starts; remove the settings "
                            + String.join(", ", ClusterFile.FAULT_SETTINGS) + ".");
        }
    }
}
