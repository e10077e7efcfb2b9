package io.kestrel.cli.admin;

import io.kestrel.cli.cluster.ClusterOption;
import io.kestrel.cli.cluster.KeyRegister;
import io.kestrel.cli.cluster.Operator;
import io.kestrel.cli.cluster.RevokedKeysFile;
import io.kestrel.cli.process.Output;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.KeyFile;
import io.kestrel.client.status.AdminChange;
import io.kestrel.client.status.AdminClient;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "renew",
        description = "After `key rotate switch`, replace keys with ones that descend from the new secret.",
        footer = {
            "",
            "Each file gets a key with a new ID, and the same name, rights and cap. A key",
            "that is new already stays as it is, and a revoked one is refused.",
            "",
            "Example:",
            "  kestrel key renew operator.key gateway-12.key"
        })
final class KeyRenewCommand implements Runnable {
    @Mixin
    ClusterOption cluster;

    @Option(names = "--key", paramLabel = "FILE", description = "The nodes' key. Default: beside the cluster file.")
    Path nodeKeyFile;

    @Parameters(arity = "1..*", paramLabel = "FILE", description = "The keys to replace.")
    List<Path> files;

    @Option(names = "--timeout", paramLabel = "TIME", defaultValue = "5s", description = "Default: ${DEFAULT-VALUE}.")
    Duration timeout;

    @Mixin
    Output output;

    @Override
    public void run() {
        Key nodeKey = cluster.nodeKey(nodeKeyFile);
        if (nodeKey.roots().next() != null) {
            throw new KestrelException(
                    "The nodes do not use the new secret yet; run `kestrel key rotate switch` first.");
        }
        for (Path file : files) {
            Key old = cluster.key(file, null);
            // The file may have come back from its holder, who must not gain rights by editing it.
            if (!nodeKey.issue(old.grant()).write().toHex().equals(old.write().toHex())) {
                throw new KestrelException(
                        file + " does not descend from this node.key; make a new key with `kestrel key add`.");
            }
            boolean isOutdated = nodeKey.roots().isOutdated(old.grant().keyId());
            String id =
                    HexFormat.of().toHexDigits((isOutdated ? renew(nodeKey, old.grant(), file) : old.grant()).keyId());
            output.print(
                    file + " has the key " + id + ".",
                    Output.object().put("id", id).put("key", file.toString()).put("renewed", isOutdated));
        }
    }

    /** The file is written last, so the new key is never in use without its cap. */
    private Grant renew(Key nodeKey, Grant old, Path file) {
        if (old.role() == Grant.Role.NODE) {
            throw new KestrelException(file + " is an earlier node.key; replace it with a copy of the present one.");
        }
        Operator operator = new Operator(cluster.cluster(), nodeKey.asClient());
        AdminClient.Report state = KeyCapCommand.commit(operator, AdminChange.nothing(old.keyId()), timeout);
        KeyRegister register = new KeyRegister(cluster.file());
        // If release 0.2.0 has renewed another copy of this file, the two must stay one key.
        long hashedId = nodeKey.hashedSuccessorOf(old.keyId());
        long freshId = register.names().containsKey(hashedId) ? hashedId : nodeKey.successorOf(old.keyId());
        AdminClient.Report freshState = KeyCapCommand.commit(operator, AdminChange.nothing(freshId), timeout);
        // A revocation that was never confirmed may yet take effect.
        boolean isNoted = RevokedKeysFile.beside(cluster.file()).lists(old.keyId());
        if (state.isRevoked() || freshState.isRevoked() || isNoted) {
            throw new KestrelException(
                    file + " has been revoked; leave it out, or make a new key with `kestrel key add`.");
        }
        Grant fresh = old.renewedAs(freshId);
        long cap = KeyCapCommand.capInForce(state);
        // A renewal with another serial number does not share the cap, and so needs this copy.
        if (cap != 0 && freshState.cap() == 0) {
            AdminChange change = AdminChange.cap(fresh.keyId(), Math.clamp(cap, 1, Integer.MAX_VALUE));
            AdminClient.Report _ = KeyCapCommand.commit(operator, change, timeout, noRoomFor(file));
        }
        register.noteRenewed(register.names().getOrDefault(old.keyId(), KeyCommand.nameOf(file)), old.keyId(), fresh);
        KeyFile.write(file, nodeKey.issue(fresh));
        return fresh;
    }

    private String noRoomFor(Path file) {
        return "The log has no room for the cap of %s, so %d of the %d files are left; lift another key's with `kestrel key cap --remove`, and run this again."
                .formatted(file, files.size() - files.indexOf(file), files.size());
    }
}
