/*
 * A node with the true stream, beside peers that may return on a fork (PrefixCheck, DigestQuorum, RepairCheck).
 *
 * Node 0 is the survivor. Its log has two sealed segments and a tail. The fork has the same ID, history, epochs and positions, and other
 * bytes from some segment on. It may have been given an order to expire. Any peer may restart on either stream at any time, so the fork may
 * be a majority, and an account may arrive long after its sender has changed sides. A pause of the survivor is a step that is not taken.
 * The survivor may also lose a seal, have rot in a segment, or have a segment forged together with its seal.
 *
 * Checked: the survivor neither overwrites nor deletes a segment that has true bytes, unless it puts the true bytes there.
 */
#ifndef N
#define N 3
#endif
#ifndef RESTARTS
#define RESTARTS 3
#endif
/* When a seal that the survivor does not have counts. */
#define ONCE_JOINED 0     /* once its log has joined a leader's since it started, as before release 0.3.0 */
#define ONCE_CONFIRMED 1  /* when the same life says it again, after a majority has confirmed a leader */
#define SAME_PREFIX 2     /* when the same account shows, by the chained checksum, that the peer has this log */
#ifndef SEAL_RULE
#define SEAL_RULE SAME_PREFIX
#endif
/* That rule holds for a seal that the survivor lacks, as for one that differs. */
#ifndef MISSING_TOO
#define MISSING_TOO 1
#endif
/* A peer's bytes replace a damaged segment only if this disk names their checksum. */
#ifndef CHECKED_REPAIR
#define CHECKED_REPAIR 1
#endif
/* The survivor may lead a later epoch than the fork's. */
#ifndef MAY_LEAD
#define MAY_LEAD 1
#endif
/* The survivor may lose a seal. */
#ifndef LOST_SEALS
#define LOST_SEALS 1
#endif
#ifndef SEEK_RECOVERY
#define SEEK_RECOVERY 0
#endif

#define SEGMENTS 2
#define MAJORITY (N / 2 + 1)
#define NONE 0
#define SOUND 1
#define FORKED 2
#define FORGED 3
#define require(condition, text) if :: (condition) -> skip :: else -> printf(text); assert(false) fi
#define size(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define bytesOf(isForked, s) ((isForked) && (s) >= forkedFrom -> FORKED : SOUND)
#define at(peer, s) ((peer) * SEGMENTS + (s))

/* The fork. */
byte forkedFrom;
bool hasOrder;
byte onFork;    /* a bit for each peer that runs on it */
byte restarts;

/* The survivor's disk. A seal is named by the bytes that it is of. */
byte bytes[SEGMENTS];
byte seal[SEGMENTS];
bool isDamaged[SEGMENTS];
bool hasHadFault;
bool wasForged;

/* The survivor's memory: for each peer and segment, the differing seal that counts, and the one that waits for a confirmation. */
byte claim[N * SEGMENTS];
byte heard[N * SEGMENTS];
bool isConfirmedSince[N * SEGMENTS];

/* For each peer, one account on its way. Its prefix shows which stream its sender had. */
bool isSent[N];
bool wasSentOnFork[N];
bool isOfPresentLife[N];

hidden byte i, votes;
hidden byte counts;

inline onSeal(peer, s, theirs) {
    counts = SEAL_RULE == ONCE_JOINED || (SEAL_RULE == SAME_PREFIX && !wasSentOnFork[peer]) || (seal[s] == NONE && !MISSING_TOO);
    if
    :: SEAL_RULE == ONCE_CONFIRMED && theirs != seal[s] && isOfPresentLife[peer] ->
        counts = counts || (heard[at(peer, s)] == theirs && isConfirmedSince[at(peer, s)]);
        isConfirmedSince[at(peer, s)] = counts;
        heard[at(peer, s)] = theirs
    :: else
    fi;
    if
    :: counts && seal[s] == NONE -> printf("the survivor takes the seal that it lacks for segment %d\n", s); seal[s] = theirs
    :: counts && seal[s] != NONE && theirs != seal[s] ->
        claim[at(peer, s)] = theirs;
        votes = 0;
        for (i : 1 .. N - 1) { votes = votes + (claim[at(i, s)] == theirs) }
        if
        :: votes >= MAJORITY -> printf("the survivor takes a majority's seal for segment %d\n", s); seal[s] = theirs
        :: else
        fi
    :: else
    fi
}

inline confirm() {
    for (i : 0 .. N * SEGMENTS - 1) { isConfirmedSince[i] = heard[i] != NONE };
    skip
}

proctype Peer(byte peer) {
    end: do
    :: d_step {
        restarts < RESTARTS -> printf("node %d restarts on the other stream\n", peer);
        restarts++; onFork = onFork ^ 1 << peer; isOfPresentLife[peer] = false;
        for (i : 0 .. SEGMENTS - 1) { heard[at(peer, i)] = NONE; isConfirmedSince[at(peer, i)] = false };
        skip
    }
    :: d_step {
        !isSent[peer] -> isSent[peer] = true; wasSentOnFork[peer] = onFork >> peer & 1; isOfPresentLife[peer] = true
    }
    od
}

proctype Pair(byte peer; byte s) {
    end: do
    :: d_step {
        isSent[peer] -> printf("the survivor has the account of node %d for segment %d\n", peer, s);
        onSeal(peer, s, bytesOf(wasSentOnFork[peer], s));
        /* A node without room takes a peer's order, as far as their seals agree. The order covers both segments. */
        if
        :: wasSentOnFork[peer] && hasOrder && seal[s] == bytesOf(true, s) ->
            require(bytes[s] != SOUND || s < forkedFrom, "the fork's order deletes committed bytes that the fork never had\n")
        :: else
        fi;
        isSent[peer] = false; wasSentOnFork[peer] = false; isOfPresentLife[peer] = false
    }
    :: d_step {
        isDamaged[s] && (!CHECKED_REPAIR || bytesOf(onFork >> peer & 1, s) == SOUND) ->
        printf("the survivor repairs segment %d from node %d\n", s, peer);
        require(bytes[s] != SOUND || bytesOf(onFork >> peer & 1, s) == SOUND, "the fork overwrites committed bytes\n");
        bytes[s] = bytesOf(onFork >> peer & 1, s); isDamaged[s] = false;
        require(!SEEK_RECOVERY || !wasForged || bytes[s] != SOUND || seal[s] != SOUND, "the survivor has recovered\n")
    }
    od
}

proctype Segment(byte s) {
    end: do
    :: d_step { !hasHadFault -> printf("segment %d has rot\n", s); hasHadFault = true; isDamaged[s] = true }
    :: d_step {
        LOST_SEALS && !hasHadFault -> printf("the seal of segment %d is lost\n", s); hasHadFault = true; seal[s] = NONE
    }
    :: d_step {
        !hasHadFault -> printf("segment %d is forged, with its seal\n", s);
        hasHadFault = true; wasForged = true; bytes[s] = FORGED; seal[s] = FORGED
    }
    :: d_step {
        !isDamaged[s] && seal[s] != NONE && seal[s] != bytes[s] -> printf("the scrub condemns segment %d\n", s);
        require(bytes[s] != SOUND, "the fork's seal condemns committed bytes\n");
        isDamaged[s] = true
    }
    od
}

/* A follower has all that was committed only under a leader of the true stream. But any peer answers a later epoch's heartbeats. */
proctype Leader() {
    end: do
    :: d_step { SEAL_RULE == ONCE_CONFIRMED && N - size(onFork) >= MAJORITY -> printf("a true leader is confirmed\n"); confirm() }
    :: d_step { SEAL_RULE == ONCE_CONFIRMED && MAY_LEAD -> printf("the survivor leads, and a majority answers\n"); confirm() }
    od
}

init {
    byte peer, s;
    atomic {
        if :: forkedFrom = 0 :: forkedFrom = 1 :: forkedFrom = SEGMENTS fi;
        if :: hasOrder = false :: hasOrder = true fi;
        for (s : 0 .. SEGMENTS - 1) {
            bytes[s] = SOUND; seal[s] = SOUND;
            run Segment(s);
            for (peer : 1 .. N - 1) { run Pair(peer, s) }
        }
        for (peer : 1 .. N - 1) { run Peer(peer) }
        run Leader()
    }
}
