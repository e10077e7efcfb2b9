package io.kestrel.cli.admin;

import io.kestrel.cli.cluster.ClientOptions;
import io.kestrel.cli.cluster.KeyRegister;
import io.kestrel.cli.process.Errors;
import io.kestrel.client.KestrelException;
import io.kestrel.client.status.AdminClient;
import io.kestrel.log.ClusterVersion;
import io.kestrel.transport.Key;
import io.kestrel.transport.Roots;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;

/**
 * The IDs that changes of the nodes' key have given one key, as far as this folder can tell. The nodes' key computes an ID's successor,
 * whether or not the key has been renewed yet. A node or relay of 0.2.0 must be told each of them.
 *
 * @param all the oldest first
 * @param isFirstKnown whether the register shows that the key had no ID before the first of those
 * @param lastIssued the latest ID that the register shows as issued, unless it also shows that one as retired
 */
record KeyIds(List<Long> all, boolean isFirstKnown, OptionalLong lastIssued) {
    /** A register that cannot be read is only a warning, as it must not hold a revocation up. */
    static KeyIds of(long keyId, ClientOptions client) {
        List<Long> all = new ArrayList<>(List.of(keyId));
        boolean isFirstKnown = false;
        OptionalLong lastIssued = OptionalLong.empty();
        try {
            KeyRegister register = new KeyRegister(client.file());
            all = new ArrayList<>(register.idsOfSameKey(keyId));
            isFirstKnown = register.names().containsKey(all.getFirst());
            if (register.names().containsKey(all.getLast())
                    && register.liveIdsOfSameKey(keyId).contains(all.getLast())) {
                lastIssued = OptionalLong.of(all.getLast());
            }
        } catch (KestrelException e) {
            Errors.say(e.getMessage());
        }
        Key key = strongestKey(client);
        if (key.roots() != null) {
            all.addAll(key.possibleSuccessorsOf(all.getLast()));
        }
        return new KeyIds(List.copyOf(all), isFirstKnown, lastIssued);
    }

    /** The nodes' key if it is named or at hand, and otherwise the operator's. */
    static Key strongestKey(ClientOptions client) {
        return client.keyFile == null && client.hasNodeKey() ? client.nodeKey(null) : client.key();
    }

    /** Whether the register has missed a change of the nodes' key, and so perhaps a renewal: no member accepts the root of its latest ID. */
    boolean isRegisterStale(Collection<AdminClient.Report> members) {
        return lastIssued.stream()
                .anyMatch(id -> members.stream()
                        .noneMatch(member -> Roots.haveSameLabel(id, member.oldestRoot())
                                || Roots.haveSameLabel(id, member.newestRoot())));
    }

    /** The ID that {@code init} gives the operator's key has no label, but is not retired while the founders' root is accepted. */
    boolean isOperatorsUnderFoundersRoot(AdminClient.Report member, ClientOptions client) {
        return "operator".equals(new KeyRegister(client.file()).names().get(all.getFirst()))
                && (member.hasFoundersRoot() || showsFoundersRoot(member, client));
    }

    /** A node of 0.2.0 does not say so itself. */
    private static boolean showsFoundersRoot(AdminClient.Report member, ClientOptions client) {
        Key nodeKey = client.key().roots() == null && client.hasNodeKey() ? client.nodeKey(null) : client.key();
        return nodeKey.roots() != null
                && nodeKey.grant().keyId() == 0
                && member.oldestRoot() == Roots.label(nodeKey.roots().oldest());
    }

    /** Whether the key works under no further ID of any root that those members accept. */
    boolean isWhole(Collection<AdminClient.Report> members) {
        return members.stream()
                .filter(member -> member.oldestRoot() != member.newestRoot())
                .allMatch(member -> namesBothIds(member) || isKnownBySerial(member));
    }

    private boolean namesBothIds(AdminClient.Report member) {
        return Roots.haveSameLabel(all.getLast(), member.newestRoot()) && (all.size() > 1 || isFirstKnown);
    }

    /** Once the version has been raised, every node and relay goes by serial numbers. Those do not lead back from a renewal by 0.2.0. */
    private boolean isKnownBySerial(AdminClient.Report member) {
        boolean mayHideOldId =
                Roots.haveSameLabel(all.getFirst(), member.newestRoot()) && Key.mayBeHashedSuccessor(all.getFirst());
        return member.clusterVersion() > ClusterVersion.FIRST && !mayHideOldId;
    }
}
