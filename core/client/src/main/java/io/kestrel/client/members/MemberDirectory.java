package io.kestrel.client.members;

import io.kestrel.client.Cluster;
import io.kestrel.log.MemberList;
import io.kestrel.transport.Host;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.MembersDecoder;
import io.kestrel.transport.wire.MembersEncoder;

/** The latest that one node, relay or client knows of the cluster's members. One thread changes it, and any may read it. */
public final class MemberDirectory {
    private final Host host;
    private volatile Cluster cluster;
    private volatile MemberList committed;

    public MemberDirectory(Host host, Cluster first) {
        this.host = host;
        this.cluster = first;
        this.committed = first.memberList();
    }

    /** On a node, its list may not be committed yet. */
    public Cluster cluster() {
        return cluster;
    }

    /** The list that may be passed on to others. */
    public MemberList committed() {
        return committed;
    }

    /** Takes a committed list, or null, and returns whether it is later than the one that was known. */
    public boolean learn(MemberList list) {
        boolean isLater = list != null && list.version() > committed.version();
        if (isLater) {
            replace(list, list);
        }
        return isLater;
    }

    /** For a node, whose latest list goes back when its log is cut. */
    public void replace(MemberList latest, MemberList latestCommitted) {
        Cluster next = cluster.with(latestCommitted, host.locator()).with(latest, host.locator());
        cluster = next;
        committed = latestCommitted;
    }

    /** Begins a datagram with the committed list. */
    public MembersEncoder beginDatagram(Wire wire, long session) {
        MemberList list = committed;
        MembersEncoder out = wire.begin(new MembersEncoder()).session(session);
        list.write(wire.out(), wire.extend(list.bytes()));
        return out;
    }

    /** The list in the open datagram, whose block is left in that decoder; null if it is malformed. */
    public static MemberList readDatagram(Wire wire, MembersDecoder in) {
        return wire.read(in) ? MemberList.read(wire.in(), wire.restOffset(), wire.restBytes()) : null;
    }
}
