/*
 * Withholding bytes that no keyed hash proves, until the peers have had their say (TailCheck, RangeVote).
 *
 * One range of the log is committed, so a majority has it. Nodes stop and start at any time. While a node is down, its keyed hash may be
 * lost, as with a new key, and the copy of a minority may then be forged. Any node that has the range may lead, and send it to one that lacks it.
 *
 * A forger may win if a node with the true bytes stays silent for the whole wait. That is an assumption, and such a life of a node is excused.
 *
 * Checked, but for that excuse:
 *   1. No reader is served the forged bytes.
 *   2. No node gives up the true bytes.
 */
#ifndef N
#define N 3
#endif
/* A node serves nothing unproven until the vote accepts it. */
#ifndef WITHHOLDS
#define WITHHOLDS 1
#endif
/* Nor does a leader replicate it. */
#ifndef LEADER_WAITS
#define LEADER_WAITS 1
#endif
/* Without a majority, the vote waits until each peer has answered or counts as silent. */
#ifndef AWAITS_PEERS
#define AWAITS_PEERS 1
#endif
/* What passed only in silence gets no keyed hash. */
#ifndef HASHES_CONFIRMED
#define HASHES_CONFIRMED 1
#endif
#ifndef SEEK_RECOVERY
#define SEEK_RECOVERY 0
#endif

#define MAJORITY (N / 2 + 1)
#define EVERYONE ((1 << N) - 1)
#define ABSENT 0
#define SOUND 1
#define FORGED 2
#define require(condition, text) if :: (condition) -> skip :: else -> printf(text); assert(false) fi
#define size(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define isHeardOut(n) (!AWAITS_PEERS || (same[n] | lacking[n] | against[n] | silent[n]) == EVERYONE)
#define isAccepted(n) (size(same[n]) >= MAJORITY || (isHeardOut(n) && against[n] == 0))
#define isConfirmed(n) (size(same[n]) >= MAJORITY || (same[n] | lacking[n]) == EVERYONE)

/* On disk. */
byte copy[N];
bool isHashed[N];

/* In memory. Each of the four sets has a bit for each node. */
bool isUp[N];
bool isCleared[N];
byte same[N];
byte lacking[N];
byte against[N];
byte silent[N];

/* Only for the checks. */
bool isExcused[N];
bool hasExcusedSpread;
byte forgeries;

inline closeVote(n) {
    same[n] = 0; lacking[n] = 0; against[n] = 0; silent[n] = 0
}

inline stop(n) {
    isUp[n] = false; isCleared[n] = false; isExcused[n] = false; closeVote(n)
}

proctype Node(byte me) {
    end: do
    :: d_step { isUp[me] -> printf("node %d stops\n", me); stop(me) }
    :: d_step { !isUp[me] && isHashed[me] -> printf("node %d loses its keyed hash\n", me); isHashed[me] = false }
    :: d_step {
        !isUp[me] && !isHashed[me] && copy[me] == SOUND && forgeries < N - MAJORITY ->
        printf("the copy of node %d is forged\n", me); copy[me] = FORGED; forgeries++
    }
    :: d_step {
        !isUp[me] -> printf("node %d starts\n", me);
        isUp[me] = true; isCleared[me] = isHashed[me];
        same[me] = (copy[me] != ABSENT && !isHashed[me] -> 1 << me : 0)
    }
    :: d_step { same[me] != 0 && !isCleared[me] && isAccepted(me) -> printf("node %d accepts its copy\n", me); isCleared[me] = true }
    :: d_step {
        same[me] != 0 && isCleared[me] && (!HASHES_CONFIRMED || isConfirmed(me)) ->
        printf("node %d hashes its copy\n", me); isHashed[me] = true; closeVote(me)
    }
    :: d_step {
        size(against[me]) >= MAJORITY -> printf("node %d is outvoted, and drops its copy\n", me);
        require(copy[me] == FORGED || hasExcusedSpread, "wrong bytes have outvoted the true ones\n");
        copy[me] = ABSENT; stop(me)
    }
    :: d_step {
        isUp[me] && copy[me] == FORGED && (!WITHHOLDS || isCleared[me]) ->
        require(isExcused[me] || hasExcusedSpread, "wrong bytes are served\n")
    }
    od
}

proctype Pair(byte me; byte peer) {
    end: do
    :: d_step {
        same[me] != 0 && isUp[peer] -> printf("node %d has the answer of node %d\n", me, peer);
        same[me] = same[me] & ~(1 << peer) | (copy[peer] == copy[me]) << peer;
        lacking[me] = lacking[me] & ~(1 << peer) | (copy[peer] == ABSENT) << peer;
        against[me] = against[me] & ~(1 << peer) | (copy[peer] != copy[me] && copy[peer] != ABSENT) << peer
    }
    :: d_step {
        same[me] != 0 && !isUp[peer] -> printf("node %d counts node %d as silent\n", me, peer);
        silent[me] = silent[me] | 1 << peer;
        isExcused[me] = isExcused[me] || (copy[me] == FORGED && copy[peer] == SOUND)
    }
    :: d_step {
        isUp[me] && isUp[peer] && copy[me] != ABSENT && copy[peer] == ABSENT && (!LEADER_WAITS || isCleared[me]) ->
        printf("node %d leads, and sends its copy to node %d\n", me, peer);
        copy[peer] = copy[me]; isHashed[peer] = true; isCleared[peer] = true;
        hasExcusedSpread = hasExcusedSpread || isExcused[me];
        require(!SEEK_RECOVERY || forgeries == 0 || copy[0] != SOUND || copy[1] != SOUND || copy[2] != SOUND,
                "the cluster has recovered\n")
    }
    od
}

init {
    byte one, other;
    atomic {
        for (one : 0 .. N - 1) {
            copy[one] = (one < MAJORITY -> SOUND : ABSENT);
            run Node(one);
            for (other : 0 .. N - 1) {
                if :: one != other -> run Pair(one, other) :: else fi
            }
        }
    }
}
