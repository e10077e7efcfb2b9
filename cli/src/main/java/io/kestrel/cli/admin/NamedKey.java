package io.kestrel.cli.admin;

import io.kestrel.cli.cluster.ClusterOption;
import io.kestrel.cli.cluster.KeyRegister;
import io.kestrel.log.os.FileKind;
import io.kestrel.transport.Grant;
import java.nio.file.Path;
import java.util.HexFormat;

/**
 * A key that the operator has named by its ID, or else its file, or else its name in the register.
 *
 * @param grant null unless it was named by its file
 */
record NamedKey(long id, Grant grant) {
    static final String ID_PATTERN = "\\p{XDigit}{16}";

    static NamedKey find(String target, ClusterOption cluster) {
        if (target.matches(ID_PATTERN)) {
            return new NamedKey(HexFormat.fromHexDigitsToLong(target), null);
        }
        if (FileKind.of(Path.of(target)) == FileKind.ABSENT) {
            return new NamedKey(new KeyRegister(cluster.file()).idOf(target), null);
        }
        Grant grant = cluster.key(Path.of(target), null).grant();
        return new NamedKey(grant.keyId(), grant);
    }
}
