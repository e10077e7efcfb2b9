package io.kestrel.cli.admin;

import io.kestrel.cli.cluster.ClientOptions;
import io.kestrel.cli.cluster.KeyRegister;
import io.kestrel.cli.process.Errors;
import io.kestrel.client.KestrelException;
import io.kestrel.client.status.AdminClient;
import io.kestrel.transport.Key;
import io.kestrel.transport.Roots;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The IDs that changes of the nodes' key have given one key, as far as this folder can tell. Renewals keep the serial
 * number, by which nodes and relays go, but those that release 0.2.0 made did not. A revocation is therefore reported
 * as a success only if it provably reaches the key. See journal/revocation-fails-closed.md.
 *
 * @param known the named ID and those that the register links to it, the oldest first
 * @param isFirstKnown whether the register shows that the key had no ID before the first of those
 */
record KeyIds(List<Long> known, boolean isFirstKnown) {
    /** A register that cannot be read is only a warning, as it must not hold a revocation up. */
    static KeyIds of(long keyId, KeyRegister register) {
        try {
            List<Long> known = register.idsOfSameKey(keyId);
            return new KeyIds(known, register.names().containsKey(known.getFirst()));
        } catch (KestrelException e) {
            Errors.say(e.getMessage());
            return new KeyIds(List.of(keyId), false);
        }
    }

    /** The nodes' key if it is named or at hand, and otherwise the operator's. */
    static Key strongestKey(ClientOptions client) {
        return client.keyFile == null && client.hasNodeKey() ? client.nodeKey(null) : client.key();
    }

    /** The newest first. The nodes' key computes an ID's successors, whether or not the key has been renewed yet. */
    List<Long> toRevoke(Key revoker) {
        List<Long> successors = revoker.roots() == null ? List.of() : revoker.possibleSuccessorsOf(known.getLast());
        return Stream.concat(known.stream(), successors.stream()).toList().reversed();
    }

    /** @throws KestrelException if the key may still work under another ID at those members */
    void requireWhole(Collection<AdminClient.Report> members) {
        if (members.stream().noneMatch(this::acceptsRootOfLatest)) {
            throw new KestrelException(
                    "That ID is from before a change of the nodes' key, so revoking it may have missed the key's renewal;"
                            + " name the key's present ID or file, or run this again beside the latest issued-keys.");
        }
        if (members.stream().anyMatch(this::mayAcceptEarlierId)) {
            throw new KestrelException(
                    "That ID is revoked, but the nodes' key is being changed, so the key may still work under its old ID;"
                            + " run this again beside the issued-keys in which the key was made or renewed.");
        }
    }

    /** The oldest keys have no label, but no root has been retired while the founders' is in use. */
    private boolean acceptsRootOfLatest(AdminClient.Report member) {
        return member.hasFoundersRoot()
                || Roots.haveSameLabel(known.getLast(), member.oldestRoot())
                || Roots.haveSameLabel(known.getLast(), member.newestRoot());
    }

    private boolean mayAcceptEarlierId(AdminClient.Report member) {
        return member.oldestRoot() != member.newestRoot()
                && !isFirstKnown
                && Roots.haveSameLabel(known.getFirst(), member.newestRoot())
                && Key.mayBeHashedSuccessor(known.getFirst());
    }
}
