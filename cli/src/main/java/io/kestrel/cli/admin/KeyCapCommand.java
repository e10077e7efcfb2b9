package io.kestrel.cli.admin;

import io.kestrel.cli.cluster.ClientOptions;
import io.kestrel.cli.cluster.KeyRegister;
import io.kestrel.cli.cluster.Operator;
import io.kestrel.cli.process.Output;
import io.kestrel.cli.process.SizeConverter;
import io.kestrel.cli.process.UsageException;
import io.kestrel.client.KestrelException;
import io.kestrel.client.status.AdminChange;
import io.kestrel.client.status.AdminClient;
import io.kestrel.client.status.NodeState;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cap",
        description = "Show or change the most that a key may publish. Needs an admin key and a majority.",
        footer = {
            "",
            "The cap is kept in the log, works at once, and goes before any in key_rates.",
            "",
            "Example:",
            "  kestrel key cap gateway-12 10MB"
        })
final class KeyCapCommand implements Runnable {
    @Mixin
    ClientOptions client;

    @Parameters(
            index = "0",
            paramLabel = "ID|FILE|NAME",
            description = "The key: its ID, or else its file, or else its name in `key list`.")
    String target;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            description = "Its payload bytes a second. Default: only show the cap.")
    Long bytesPerSecond;

    @Option(names = "--remove", description = "Remove the cap.")
    boolean removes;

    @Option(names = "--timeout", paramLabel = "TIME", defaultValue = "5s", description = "Default: ${DEFAULT-VALUE}.")
    Duration timeout;

    @Mixin
    Output output;

    @Override
    public void run() {
        if (bytesPerSecond != null && (removes || bytesPerSecond < 1 || bytesPerSecond > Integer.MAX_VALUE)) {
            throw new UsageException("Give either a size from 1B to 2GB, or --remove.");
        }
        long keyId = NamedKey.find(target, client).id();
        AdminChange change = bytesPerSecond != null
                ? AdminChange.cap(keyId, bytesPerSecond.intValue())
                : removes ? AdminChange.cap(keyId, 0) : AdminChange.nothing(keyId);
        if (bytesPerSecond != null || removes) {
            applyToOtherIds(keyId, change.amount());
        }
        AdminClient.Report ruling = commit(client.operator(), change, timeout);
        int cap = ruling.sharedCap();
        long inForce = cap != 0 ? cap : capOfFile(ruling, keyId);
        String id = HexFormat.of().toHexDigits(keyId);
        String source = cap == 0 ? ", by key_rates in the cluster file." : ".";
        output.print(
                "Key " + id + (inForce == 0 ? " has no cap." : " may publish " + inForce + " bytes a second" + source),
                Output.object().put("id", id).put("bytes_per_s", inForce == 0 ? null : inForce));
    }

    /** A leader of 0.2.0 does not say, and goes by the ID's own line. */
    private long capOfFile(AdminClient.Report ruling, long keyId) {
        return ruling.fileCap() >= 0
                ? ruling.fileCap()
                : client.cluster().settings().keyBytesPerSecond().getOrDefault(keyId, 0L);
    }

    /** A leader of 0.2.0 needs an entry for each ID of a renewed key. An old ID's can be removed alone, as that release's `key renew` advises. */
    private void applyToOtherIds(long keyId, int cap) {
        List<Long> ids = new KeyRegister(client.file()).liveIdsOfSameKey(keyId);
        for (long id : ids) {
            boolean isOldIdFreed = removes && keyId != ids.getLast() && target.matches(NamedKey.ID_PATTERN);
            if (id != keyId && !isOldIdFreed) {
                AdminClient.Report _ = commit(client.operator(), AdminChange.cap(id, cap), timeout);
            }
        }
    }

    /** Returns what the leader says once the change is committed. */
    static AdminClient.Report commit(Operator operator, AdminChange change, Duration timeout) {
        return commit(
                operator,
                change,
                timeout,
                "The log has no room for another key's cap; remove one with `kestrel key cap --remove`.");
    }

    /** @param noRoom the error if the log has no place left for a cap */
    static AdminClient.Report commit(Operator operator, AdminChange change, Duration timeout, String noRoom) {
        NodeState _ = operator.requireLeader(timeout);
        AdminClient.Report ruling = operator.administer(
                        change, it -> it.ruling().isPresent(), timeout)
                .ruling()
                .orElseThrow(
                        () -> new KestrelException(
                                "No majority confirmed that in time, though it may yet take effect; check `kestrel status`, then try again."));
        if (ruling.verdict() != AdminChange.Verdict.DONE) {
            throw new KestrelException(noRoom);
        }
        return ruling;
    }
}
