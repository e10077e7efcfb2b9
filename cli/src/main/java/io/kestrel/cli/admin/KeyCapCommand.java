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
import io.kestrel.transport.Key;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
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
        NamedKey named = NamedKey.find(target, client);
        long keyId = named.id();
        Operator operator = client.operator();
        AdminClient.Report ruling = commit(operator, AdminChange.nothing(keyId), timeout);
        boolean liftsACap = removes && ruling.sharedCap() != 0;
        long newestId = ruling.newestRoot() | Key.serialOf(keyId);
        if (bytesPerSecond != null || removes) {
            for (long id : idsToChange(keyId, newestId)) {
                ruling = commit(operator, AdminChange.cap(id, removes ? 0 : bytesPerSecond.intValue()), timeout);
            }
        }
        long cap = capInForce(ruling);
        String text = "Key " + describe(keyId, cap, ruling);
        if (!liftsACap) {
            named.requireIssued(client, text);
        }
        if (cap == 0 && newestId != keyId) {
            // A retired ID shares nothing, but whoever names it means the key.
            AdminClient.Report renewal = commit(operator, AdminChange.nothing(newestId), timeout);
            long capOfRenewal = capInForce(renewal);
            text += capOfRenewal == 0 ? "" : " Its renewal " + describe(newestId, capOfRenewal, renewal);
        }
        output.print(
                text,
                Output.object().put("id", HexFormat.of().toHexDigits(keyId)).put("bytes_per_s", cap == 0 ? null : cap));
    }

    /**
     * The named ID comes last. A renewal with another serial number has an entry of its own. The leader takes the removal
     * of an old ID's entry for that ID's retirement, so only the newest ID lifts a key's cap.
     */
    private SequencedSet<Long> idsToChange(long keyId, long newestId) {
        SequencedSet<Long> ids = new LinkedHashSet<>(new KeyRegister(client.file()).liveIdsOfSameKey(keyId));
        if (removes) {
            ids.add(newestId);
        }
        ids.addLast(keyId);
        return ids;
    }

    private static String describe(long keyId, long cap, AdminClient.Report ruling) {
        String source = ruling.sharedCap() == 0 ? ", by key_rates in the cluster file." : ".";
        return HexFormat.of().toHexDigits(keyId)
                + (cap == 0 ? " has no cap." : " may publish " + cap + " bytes a second" + source);
    }

    /** From the log or else from the leader's key_rates; 0 if there is none. */
    static long capInForce(AdminClient.Report ruling) {
        return ruling.sharedCap() != 0 ? ruling.sharedCap() : ruling.fileCap();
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
