/*
 * Accepting a loss, for the model checker Spin: who founds a history, where its positions jump, and who may join it.
 * Within one history an election, a commit and an admission are each a single step; kestrel.pml checks how they are made.
 * README.md maps each step to the code.
 */

/* ---- Bounds. Each can be set with -D. ---- */

#ifndef N
#define N 3          /* nodes */
#endif
#ifndef EPOCHS
#define EPOCHS 2     /* epochs in one history, at most 3 */
#endif
#ifndef LOG
#define LOG 2        /* entries in a log */
#endif
#ifndef LOSSES
#define LOSSES 2     /* disks that are wiped, of any number of nodes */
#endif
#ifndef RESTARTS
#define RESTARTS 0   /* restarts of a process, and reboots of a host */
#endif
#ifndef ACCEPTS
#define ACCEPTS 1    /* histories that are founded, at most 3 */
#endif

#ifndef STANDBY
#define STANDBY 0    /* 1 adds node N, which has no vote, and which a log's first entry made a member */
#endif
#ifndef ADDED
#define ADDED 0      /* with STANDBY and three nodes, 1 lets a log's second entry give node N a vote */
#endif

/* Stops when a history has committed a whole log after a loss, with every node in good standing. */
#ifndef SEEK_RECOVERY
#define SEEK_RECOVERY 0
#endif

/* ---- Rules. Setting one to 0 takes it out. ---- */

#ifndef LONGEST
#define LONGEST 1        /* The founder has the most up-to-date log of those present. */
#endif
#ifndef JUMP_AT_COMMIT
#define JUMP_AT_COMMIT 1 /* Positions jump at the last known commit, not at the log's end. */
#endif
#ifndef BY_CLOCK
#define BY_CLOCK 1       /* They jump beyond every earlier history, not only beyond the founder's. */
#endif
#ifndef NONCE
#define NONCE 1          /* An invitation is void once the node has had a leader. */
#endif
#ifndef USED_ONCE
#define USED_ONCE 1      /* It is void too once the node has left that history, where it may have voted. */
#endif
#ifndef EMPTY_ONLY
#define EMPTY_ONLY 1     /* Without an invitation, only a node that loses nothing joins. */
#endif
#ifndef SHARED_END
#define SHARED_END 1     /* A longer log of a later epoch is not taken to hold a node's own, unless it was founded from that. */
#endif
#ifndef FOUNDING_LOG
#define FOUNDING_LOG 1   /* Only a log that is not behind the founder's stands. */
#endif
#ifndef STANDBY_EPOCH
#define STANDBY_EPOCH 1  /* A standby's log is compared by epoch, and not by length alone. */
#endif
#ifndef LISTED
#define LISTED 1         /* A member that the cluster file lists is heard, though the founder's log lacks it. */
#endif
#ifndef ADDED_LONGEST
#define ADDED_LONGEST 1  /* An added voter's log is compared like a founder's. */
#endif
#ifndef ADDED_UNKNOWN
#define ADDED_UNKNOWN 1  /* A voter whose promotion the founder's log lacks is compared as a standby is. */
#endif

/* ---- State ---- */

#define EVERYONE ((1 << N) - 1)
#define IN(set, j) ((set) >> (j) & 1)

/* Each loss that a log has been through takes its epochs to the next multiple of this. Two histories may share a range. */
#define RANGE 4

/* An entry is known to the nodes only by its epoch. The checker also knows in which history it was written. */
#define ENTRY(history, epoch) (16 * (history) + (epoch))
#define EPOCH_OF(entry) ((entry) % 16)

/* Each node counts majorities by its own log, whether or not the promotion is committed. */
#define PROMOTION 128
#if ADDED
#define KNOWS_ADDED(i) (node[i].log[1] >= PROMOTION)
#else
#define KNOWS_ADDED(i) 0
#endif
#define VOTERS(i) (EVERYONE | KNOWS_ADDED(i) << N)
#define MAJORITY(i) ((N + KNOWS_ADDED(i)) / 2 + 1)

typedef Node {
    byte log[LOG];
    unsigned length : 3;
    unsigned commit : 3;      /* how far it knows its log to be committed */
    unsigned epoch : 4;       /* it has voted in this epoch, or may no longer */
    unsigned history : 2;
    bit lost;
    bit standing;
    bit leads
}

/* Histories are numbered in the order in which they were founded, which is that of their IDs. */
typedef History {
    byte log[LOG], length;    /* the founder's */
    byte parent, lossesBefore;
    byte start;               /* stands for the position at which it starts */
    byte shiftedBy[LOG];      /* for each offset, the start of the history that gave it its position */
    byte invited;             /* a bit for each node whose present nonce it names */
    byte epochsLed;           /* a bit for each epoch that has had a leader */
    bit overtaken             /* since it was founded, a later history has committed anything, or an earlier one what it lacks */
}

/* What clients have been given at the positions that follow one start. */
typedef Positions {
    byte entry[LOG]
}

Node node[N + STANDBY];
History history[ACCEPTS + 1];
Positions given[ACCEPTS + 1];
byte latest, losses = LOSSES, restarts = RESTARTS;

/* The nodes that take part in a step, or the history that it is about. It is 0 between steps. */
byte chosen;

hidden byte k, p, h, ok, shared, jump;

#define EACH_NODE(index) for (index : 0 .. N - 1 + ADDED)
#define EACH_ENTRY(index) for (index : 0 .. LOG - 1)
#define WHEN(condition, action) if :: (condition) -> action :: else fi
#define REQUIRE(condition, text) ok = (condition); WHEN(!ok, printf(text); printf("\n")); assert(ok)

/* How many of the chosen nodes j have f(i, j), among those that are voters by node i's log. */
#define ONE(f, i, j) (IN(chosen, j) && (f(i, j)))
#if ADDED
#define COUNT(f, i) (ONE(f, i, 0) + ONE(f, i, 1) + ONE(f, i, 2) + (KNOWS_ADDED(i) && ONE(f, i, 3)))
#elif N == 3
#define COUNT(f, i) (ONE(f, i, 0) + ONE(f, i, 1) + ONE(f, i, 2))
#else
#define COUNT(f, i) (ONE(f, i, 0) + ONE(f, i, 1) + ONE(f, i, 2) + ONE(f, i, 3) + ONE(f, i, 4))
#endif

#define OWN(i) history[node[i].history]
#define EPOCH_BEFORE(x, end) ((end) == 0 -> 0 : EPOCH_OF(x.log[(end) - 1]))
#define LAST_EPOCH(x) EPOCH_BEFORE(x, x.length)
#define IS_BEHIND(x, y) (LAST_EPOCH(x) < LAST_EPOCH(y) || (LAST_EPOCH(x) == LAST_EPOCH(y) && x.length < y.length))
#define HOLDS(x, y, end) ((end) <= x.length && EPOCH_BEFORE(x, end) == EPOCH_BEFORE(y, end))

#define ANY(i, j) 1
#define IS_STRANGER(i, j) (node[j].history != node[i].history)
#define HAS_STANDING(i, j) node[j].standing
#define IS_CREDIBLE(i, j) (!node[j].lost)
#define IS_AHEAD(i, j) IS_BEHIND(node[i], node[j])
#define MAY_STAND(i, j) (!FOUNDING_LOG || !IS_BEHIND(node[j], OWN(j)))

#define CAN_ELECT(i) (COUNT(HAS_STANDING, i) >= MAJORITY(i) || ((chosen & VOTERS(i)) == VOTERS(i) && COUNT(IS_CREDIBLE, i) >= MAJORITY(i)))

inline cutLog(i, newLength) {
    node[i].length = newLength;
    WHEN(node[i].commit > node[i].length, node[i].commit = node[i].length);
    EACH_ENTRY(p) { WHEN(p >= node[i].length, node[i].log[p] = 0) }
}

inline drawNonce(i) {
    for (h : 1 .. ACCEPTS) { history[h].invited = history[h].invited & ~(1 << i) }
}

inline hearLeader(j, i) {
    node[j].epoch = node[i].epoch;
    WHEN(j != i, node[j].leads = 0);
    WHEN(NONCE, drawNonce(j))
}

/* ---- Within one history ---- */

#define REFUSES(i, j) (IS_STRANGER(i, j) || IS_AHEAD(i, j) || node[j].epoch > node[i].epoch)
#define WINS(i) (IN(chosen, i) && (chosen & ~VOTERS(i)) == 0 && COUNT(REFUSES, i) == 0 && CAN_ELECT(i) \
        && (node[i].standing || chosen == VOTERS(i)))

inline append(i) {
    node[i].log[node[i].length] = ENTRY(node[i].history, node[i].epoch);
    node[i].length++
}

inline measureSharedPrefix(j, i) {
    shared = 0;
    EACH_ENTRY(p) { WHEN(shared == p && p < node[i].length && EPOCH_OF(node[j].log[p]) == EPOCH_OF(node[i].log[p]), shared++) }
}

/* The follower cuts its log where it leaves the leader's, or else copies one entry. */
inline replicate(j, i) {
    hearLeader(j, i);
    measureSharedPrefix(j, i);
    if
    :: shared < node[j].length -> cutLog(j, shared)
    :: shared == node[j].length && shared < node[i].length -> node[j].log[shared] = node[i].log[shared]; node[j].length++
    :: else
    fi
}

inline admit(j, i) {
    do
    :: IS_BEHIND(node[j], node[i]) -> replicate(j, i)
    :: else -> break
    od;
    node[j].standing = 1; node[j].lost = 0
}

/* Voters need not hear of the result. Only a winner that needed every vote admits them all. */
inline lead(i) {
    node[i].epoch++;
    REQUIRE(!IN(OWN(i).epochsLed, node[i].epoch % RANGE), "VIOLATION: two leaders in one epoch");
    OWN(i).epochsLed = OWN(i).epochsLed | 1 << node[i].epoch % RANGE;
    EACH_ENTRY(p) {
        REQUIRE(p >= OWN(i).length || node[i].log[p] == OWN(i).log[p], "VIOLATION: a leader lacks an entry that survived")
    }
    EACH_NODE(k) { WHEN(IN(chosen, k), node[k].epoch = node[i].epoch; node[k].leads = 0) }
    node[i].leads = 1;
    hearLeader(i, i);
    append(i);
    WHEN(!node[i].standing || COUNT(HAS_STANDING, i) < MAJORITY(i), EACH_NODE(k) { WHEN(IN(VOTERS(i), k), admit(k, i)) })
}

#define FOLLOWS(i, j) (!IS_STRANGER(i, j) && node[j].epoch == node[i].epoch && node[j].standing)
#define HAS_NEXT(i, j) (FOLLOWS(i, j) && node[j].length > node[i].commit && LAST_EPOCH(node[j]) == node[i].epoch)

inline commitNext(i) {
    REQUIRE(!OWN(i).overtaken, "VIOLATION: two histories go on side by side");
    do
    :: node[i].commit++;
       h = OWN(i).shiftedBy[node[i].commit - 1];
       p = node[i].commit - 1;
       REQUIRE(given[h].entry[p] == 0 || given[h].entry[p] == node[i].log[p], "VIOLATION: two entries at one position");
       given[h].entry[p] = node[i].log[p];
       for (h : 0 .. latest) {
           WHEN(h < node[i].history || (h > node[i].history && history[h].log[p] != node[i].log[p]), history[h].overtaken = 1)
       }
       WHEN(EPOCH_OF(node[i].log[p]) == node[i].epoch, break)
    od
}

/* ---- Accepting a loss ---- */

/* The operator may give the flag at any time, and give up whoever is absent. */
#define IS_LEADER(i, j) node[j].leads
#define ARE_STUCK(i) (IN(chosen & VOTERS(i), i) && COUNT(IS_STRANGER, i) == 0 && COUNT(ANY, i) >= MAJORITY(i) && COUNT(IS_LEADER, i) == 0 \
        && !(CAN_ELECT(i) && COUNT(MAY_STAND, i) > 0))

#define CONTRADICTS(i, j) (node[i].commit < node[i].length && node[i].commit < node[j].commit && \
        (node[j].commit <= node[i].length -> !HOLDS(node[i], node[j], node[j].commit) \
                : LAST_EPOCH(node[i]) > EPOCH_BEFORE(node[j], node[j].commit)))
#define IS_CONTRADICTED(i) (COUNT(CONTRADICTS, i) > 0)
#if STANDBY
#define STANDBY_ANSWERS(i) (IN(chosen, N) && !IS_STRANGER(i, N))
#define KNOWS_STANDBYS_END(i, j) (node[j].commit >= node[N].length)
#define IS_COMPARED_AS_STANDBY(i) (!KNOWS_ADDED(i) && (ADDED_UNKNOWN || !KNOWS_ADDED(N)))
#define STANDBY_HAS_MORE(i) (STANDBY_ANSWERS(i) && IS_COMPARED_AS_STANDBY(i) && (LISTED || node[i].length > 0) && (node[N].commit > node[i].length \
        || (STANDBY_EPOCH && IS_AHEAD(i, N) && COUNT(KNOWS_STANDBYS_END, i) == 0)))
#else
#define STANDBY_HAS_MORE(i) 0
#endif
#define HAS_MORE(i, j) (IS_AHEAD(i, j) && (ADDED_LONGEST || j < N))
#define FOUNDS(i) (ARE_STUCK(i) && !STANDBY_HAS_MORE(i) && !IS_CONTRADICTED(i) && (!LONGEST || COUNT(HAS_MORE, i) == 0))

inline requireKept(j, next) {
    EACH_ENTRY(p) {
        REQUIRE(p >= node[j].commit || node[j].log[p] == history[next].log[p], "VIOLATION: a history lacks an entry that survived")
    }
}

inline join(j, next, isFounder) {
    requireKept(j, next);
    WHEN(USED_ONCE && IN(OWN(j).invited, j), drawNonce(j));
    WHEN(node[j].epoch / RANGE != history[next].lossesBefore, node[j].epoch = RANGE * history[next].lossesBefore);
    WHEN(!isFounder, cutLog(j, 0));
    node[j].history = next; node[j].leads = 0; node[j].standing = isFounder; node[j].lost = !isFounder
}

inline found(i) {
    latest++;
    history[latest].start = (BY_CLOCK -> latest : OWN(i).start + 1);
    history[latest].lossesBefore = LAST_EPOCH(node[i]) / RANGE + 1;
    history[latest].parent = node[i].history;
    history[latest].invited = chosen & VOTERS(i);
    history[latest].length = node[i].length;
    jump = (JUMP_AT_COMMIT -> 0 : node[i].length);
    EACH_NODE(k) { WHEN(IN(chosen & VOTERS(i), k) && HOLDS(node[i], node[k], node[k].commit) && node[k].commit > jump, jump = node[k].commit) }
    EACH_ENTRY(p) {
        history[latest].log[p] = node[i].log[p];
        history[latest].shiftedBy[p] = (p < jump -> OWN(i).shiftedBy[p] : history[latest].start)
    }
    EACH_NODE(k) { WHEN(IN(chosen & VOTERS(i), k), requireKept(k, latest)) }
#if STANDBY
    WHEN(STANDBY_ANSWERS(i), requireKept(N, latest));
#endif
    join(i, latest, 1)
}

/* An announcement may be of any age, so a history that has ever had a leader may seem to have one. */
#define MAY_TURN_TO(j, next) (next <= latest && next != node[j].history && (next > node[j].history || history[next].epochsLed != 0))
#define IS_INVITED(j, next) (IN(history[next].invited, j) && node[j].commit <= history[next].length)
#define SHARES_COMMIT(j, next) ((history[next].parent == node[j].history && LAST_EPOCH(history[next]) == LAST_EPOCH(node[j])) \
        || node[j].commit == 0 || history[next].shiftedBy[node[j].commit - 1] == 0 \
        || history[next].shiftedBy[node[j].commit - 1] == OWN(j).shiftedBy[node[j].commit - 1])
#define ENDS_SPLIT(j, next) (!IS_BEHIND(history[next], node[j]) && node[j].commit <= history[next].length \
        && (!SHARED_END || SHARES_COMMIT(j, next)))

/* ---- Faults ---- */

inline restart(i, keepsStanding) {
    drawNonce(i);
    node[i].leads = 0; node[i].standing = node[i].standing && keepsStanding
}

inline wipe(i) {
    restart(i, 0); cutLog(i, 0);
    node[i].epoch = 0; node[i].history = 0; node[i].lost = 1
}

/* ---- Steps ---- */

#define HAS_RECOVERED(i, j) (node[j].standing && node[j].history == ACCEPTS && node[j].commit == LOG)

inline endStep() {
    chosen = EVERYONE;
    REQUIRE(!SEEK_RECOVERY || losses > 0 || COUNT(HAS_RECOVERED, 0) < N, "GOAL: the cluster has recovered");
    chosen = 0
}

#define I (_pid - 1)
#define STEP(guard, text, action) d_step { (guard) -> printf(text, I); printf("\n"); action; endStep() }

/* For every value of `chosen` up to that one. A trace shows a set of nodes as the sum of their bits. */
#define CHOICE(applies, last, guard, text, action) atomic { \
        (applies) -> select (chosen : 0 .. last); \
        if :: d_step { (guard) -> printf(text, I, chosen); printf("\n"); action; endStep() } :: else -> chosen = 0 fi }

#define REACHES(i, j) (j != i && !IS_STRANGER(i, j) && node[j].epoch <= node[i].epoch)
#if ADDED
#define IS_CONFIRMED(i) (FOLLOWS(i, 0) + FOLLOWS(i, 1) + FOLLOWS(i, 2) + (KNOWS_ADDED(i) && FOLLOWS(i, 3)) >= MAJORITY(i))
#elif N == 3
#define IS_CONFIRMED(i) (FOLLOWS(i, 0) + FOLLOWS(i, 1) + FOLLOWS(i, 2) >= MAJORITY(i))
#else
#define IS_CONFIRMED(i) (FOLLOWS(i, 0) + FOLLOWS(i, 1) + FOLLOWS(i, 2) + FOLLOWS(i, 3) + FOLLOWS(i, 4) >= MAJORITY(i))
#endif

init {
    atomic {
        d_step { EACH_NODE(k) { node[k].standing = 1 } skip }
        do
        :: _nr_pr <= N + ADDED -> run Member()
        :: else -> break
        od
    }
}

proctype Member() {
end:
    do
    :: CHOICE(node[I].epoch % RANGE < EPOCHS && node[I].length < LOG && MAY_STAND(I, I), (EVERYONE + (ADDED << N)),
            WINS(I), "node %d is elected by set %d", lead(I))
    :: STEP(node[I].leads && node[I].length < LOG, "node %d appends", append(I))
#if ADDED
    :: STEP(node[I].leads && node[I].length == 1 && node[I].commit == 1, "node %d promotes the standby",
            append(I); node[I].log[1] = node[I].log[1] + PROMOTION)
#endif
    :: CHOICE(node[I].leads, N - 1 + STANDBY, REACHES(I, chosen), "node %d replicates to node %d", replicate(chosen, I))
    :: CHOICE(node[I].leads, (EVERYONE + (ADDED << N)), COUNT(HAS_NEXT, I) >= MAJORITY(I), "node %d commits with set %d", commitNext(I))
    :: CHOICE(node[I].leads, N - 1 + STANDBY, REACHES(I, chosen) && node[chosen].commit < node[I].commit && HOLDS(node[chosen], node[I], node[chosen].commit + 1),
            "node %d tells node %d of a commit", hearLeader(chosen, I); node[chosen].commit++)
    :: CHOICE(node[I].leads, N - 1 + ADDED, REACHES(I, chosen) && !node[chosen].standing && node[I].commit == node[I].length && IS_CONFIRMED(I),
            "node %d admits node %d", hearLeader(chosen, I); admit(chosen, I))
    :: STEP(node[I].leads, "node %d resigns", node[I].leads = 0)

    :: CHOICE(!node[I].leads && node[I].commit < node[I].length, EVERYONE, ARE_STUCK(I) && IS_CONTRADICTED(I), "node %d cuts off a tail that set %d contradicts",
            cutLog(I, node[I].commit))
    :: CHOICE(!node[I].leads && latest < ACCEPTS, (EVERYONE + (STANDBY << N)), FOUNDS(I), "node %d founds a history, and invites set %d", found(I))
    :: CHOICE(!node[I].leads && latest > 0, ACCEPTS, MAY_TURN_TO(I, chosen) && IS_INVITED(I, chosen), "node %d takes its invitation to history %d",
            join(I, chosen, 1))
    :: CHOICE(!node[I].leads && latest > 0, ACCEPTS, MAY_TURN_TO(I, chosen) && (!EMPTY_ONLY || node[I].length == 0 || ENDS_SPLIT(I, chosen)),
            "node %d joins history %d with nothing", join(I, chosen, 0))

    :: STEP(losses > 0, "node %d is wiped", losses--; wipe(I))
    :: STEP(restarts > 0, "node %d restarts", restarts--; restart(I, 1))
    :: STEP(restarts > 0, "node %d reboots", restarts--; restart(I, 0))
    :: STEP(restarts > 0 && node[I].commit > 0, "node %d reboots, and had not recorded its last commit",
            restarts--; restart(I, 0); node[I].commit--)
    od
}
