package io.kestrel.client;

import io.kestrel.log.MemberList;
import io.kestrel.transport.Host;

/** The latest that one node, relay or client knows of the cluster's members. One thread changes it, and any may read it. */
public final class MemberDirectory {
    private final Host host;
    private volatile Cluster cluster;

    public MemberDirectory(Host host, Cluster first) {
        this.host = host;
        this.cluster = first;
    }

    public Cluster cluster() {
        return cluster;
    }

    /** Takes a committed list, unless a later one is known. */
    public void learn(MemberList list) {
        if (list.version() > cluster.memberList().version()) {
            replace(list);
        }
    }

    /** For a node, whose list goes back when its log is cut. */
    public synchronized void replace(MemberList list) {
        cluster = cluster.with(list, host.locator());
    }
}
