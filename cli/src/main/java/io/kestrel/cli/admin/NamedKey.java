package io.kestrel.cli.admin;

import io.kestrel.cli.cluster.ClientOptions;
import io.kestrel.cli.cluster.ClusterOption;
import io.kestrel.cli.cluster.KeyRegister;
import io.kestrel.client.KestrelException;
import io.kestrel.log.os.FileKind;
import io.kestrel.transport.Key;
import java.nio.file.Path;
import java.util.HexFormat;

/**
 * A key that the operator has named by its ID, or else its file, or else its name in the register.
 *
 * @param file null unless it was named by its file
 */
record NamedKey(long id, Key file) {
    static final String ID_PATTERN = "\\p{XDigit}{16}";

    static NamedKey find(String target, ClusterOption cluster) {
        if (target.matches(ID_PATTERN)) {
            return new NamedKey(HexFormat.fromHexDigitsToLong(target), null);
        }
        if (FileKind.of(Path.of(target)) == FileKind.ABSENT) {
            return new NamedKey(new KeyRegister(cluster.file()).idOf(target), null);
        }
        Key file = cluster.key(Path.of(target), null);
        return new NamedKey(file.grant().keyId(), file);
    }

    /**
     * The cluster takes any ID, as it keeps no list of keys. So only the register, or the nodes' key, can show that the operator has
     * named a real one.
     *
     * @param done a sentence that says what has been done to that ID all the same
     */
    void requireIssued(ClientOptions client, String done) {
        if (!Key.isNodesId(id) && isMissingFrom(new KeyRegister(client.file())) && !isGenuine(client)) {
            throw new KestrelException("The file issued-keys has no key "
                    + HexFormat.of().toHexDigits(id)
                    + ", so the key that you mean may be untouched; compare the ID with `kestrel key list`. " + done);
        }
    }

    /** A register that cannot be read shows nothing. */
    private boolean isMissingFrom(KeyRegister register) {
        try {
            return register.lacks(id);
        } catch (KestrelException _) {
            return false;
        }
    }

    private boolean isGenuine(ClientOptions client) {
        Key issuer = KeyIds.strongestKey(client);
        return file != null
                && issuer.roots() != null
                && issuer.issue(file.grant()).write().isSameAs(file.write());
    }
}
