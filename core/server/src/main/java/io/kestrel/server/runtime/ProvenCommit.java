package io.kestrel.server.runtime;

/** The furthest commit position that a reader has proven to this node. The feeds' threads raise it, and the core's reads it. */
public final class ProvenCommit {
    private record Commit(Identity identity, long end) {}

    private volatile Commit furthest = new Commit(null, 0);

    /** 0 if nothing has been proven of that cluster. */
    public long endIn(Identity identity) {
        Commit commit = furthest;
        return identity.equals(commit.identity) ? commit.end : 0;
    }

    public synchronized void raise(Identity identity, long end) {
        furthest = new Commit(identity, Math.max(end, endIn(identity)));
    }
}
