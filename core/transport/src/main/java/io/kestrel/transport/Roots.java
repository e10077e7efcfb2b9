package io.kestrel.transport;

import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The secrets in the nodes' key, from which all others descend. There are two while that key is being changed. The ID of a key that descends
 * from the newer one starts with that root's {@link #label}, so a node knows which root proves a grant.
 *
 * @param current tags what this node sends and stores, and issues new keys
 * @param next a newer root that is accepted already; or null
 * @param previous an older root that is still accepted; or null
 */
public record Roots(Secret current, Secret next, Secret previous) {
    /** The rest of an ID, after the label. It is 0 only in the nodes' own. */
    static final long SERIAL_MASK = (1L << 40) - 1;

    public Roots(Secret only) {
        this(only, null, null);
    }

    /** The ID of the nodes' key under that root, unless it is the founders', whose ID is 0. It reveals nothing of the root. */
    public static long label(Secret root) {
        return root.derive("label").firstWord() & ~SERIAL_MASK;
    }

    /** Keys whose IDs have the same label descend from the same root. Keys from before there were labels differ, though they do too. */
    public static boolean haveSameLabel(long keyId, long otherKeyId) {
        return ((keyId ^ otherKeyId) & ~SERIAL_MASK) == 0;
    }

    /** The current one comes first. */
    public List<Secret> accepted() {
        return next == null && previous == null ? List.of(current) : List.of(current, next != null ? next : previous);
    }

    /** Whether the key with that ID descends from a root that is being replaced. */
    public boolean isOutdated(long keyId) {
        return (next != null || previous != null) && (keyId & ~SERIAL_MASK) != label(newest());
    }

    public Secret newest() {
        return next != null ? next : current;
    }

    public Secret oldest() {
        return previous != null ? previous : current;
    }

    /** For datagrams between nodes: it sends them under the current root, and accepts them under either. */
    public SharedKey sharedKey(UnaryOperator<Secret> derivation) {
        SharedKey other = accepted().size() > 1
                ? new SharedKey(derivation.apply(accepted().getLast()))
                : null;
        return new SharedKey(derivation.apply(current), other);
    }

    /** The root from which the key with that ID descends. */
    public Secret of(long keyId) {
        return isOutdated(keyId) ? oldest() : newest();
    }
}
