package io.kestrel.client.members;

import io.kestrel.client.Cluster;
import io.kestrel.log.MemberList;
import io.kestrel.transport.Host;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.MembersDecoder;
import io.kestrel.transport.wire.MembersEncoder;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicReference;

/** The latest that one node, relay or client knows of the cluster's members. One thread changes it, and any may read it. */
public final class MemberDirectory {
    private final Host host;
    private final Cluster first;
    private final AtomicReference<MemberList> shared;
    private final int lastGivenId;
    private volatile Cluster cluster;
    private volatile MemberList committed;

    /** A directory that shares nothing with the rest of the program, such as a node's, which follows its log. */
    public MemberDirectory(Host host, Cluster first) {
        this(host, first, new AtomicReference<>());
    }

    private MemberDirectory(Host host, Cluster first, AtomicReference<MemberList> shared) {
        this.host = host;
        this.first = first;
        this.shared = shared;
        this.lastGivenId = Collections.max(first.ids());
        this.cluster = first;
        this.committed = first.memberList();
    }

    /** A client's directory. It starts from the latest list that the program has learned, as every node of {@code given} may have left. */
    public static MemberDirectory ofProgram(Host host, Cluster given) {
        MemberDirectory directory =
                new MemberDirectory(host, given, host.knownMembers().of(given.id(), given.membersChecksum()));
        directory.learnFromProgram();
        return directory;
    }

    /**
     * Takes any later list that another part of the program has learned. That may come from a replay, and a cluster file has no version.
     * But IDs only rise, so a list that has yet to give out one of the file's IDs is older than the file. Returns whether it took one.
     */
    public boolean learnFromProgram() {
        MemberList list = shared.get();
        return list != null && list.nextId() > lastGivenId && learn(list);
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
            replace(list, list, list);
            shared.updateAndGet(known -> known == null || list.version() > known.version() ? list : known);
        }
        return isLater;
    }

    /** The cluster has been formatted again. What was learned of the earlier stream's members would outrank the new one's lists. */
    public void forget() {
        long learned = committed.version();
        shared.updateAndGet(known -> known == null || known.version() <= learned ? null : known);
        cluster = first;
        committed = first.memberList();
    }

    /** For a node, whose latest list goes back when its log is cut, and which may know a later list than it passes on. */
    public void replace(MemberList latest, MemberList latestCommitted, MemberList toPassOn) {
        Cluster next = cluster.with(latestCommitted, host.locator()).with(latest, host.locator());
        cluster = next;
        committed = toPassOn;
    }

    /** Begins a datagram with the committed list. */
    public MembersEncoder beginDatagram(Wire wire, long session) {
        return beginDatagram(wire, session, committed);
    }

    public static MembersEncoder beginDatagram(Wire wire, long session, MemberList list) {
        MembersEncoder out = wire.begin(new MembersEncoder()).session(session);
        list.write(wire.out(), wire.extend(list.bytes()));
        return out;
    }

    /** The list in the open datagram, whose block is left in that decoder; null if it is malformed. */
    public static MemberList readDatagram(Wire wire, MembersDecoder in) {
        return wire.read(in) ? MemberList.read(wire.in(), wire.restOffset(), wire.restBytes()) : null;
    }
}
