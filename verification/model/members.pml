/*
 * Changes of voters, with a total power loss and restored disks in mid-change. README.md says what each step stands for.
 * An election and an admission are single steps here; kestrel.pml checks their messages.
 */

/* Bounds. A set of nodes has a bit for each. */
#ifndef N
#define N 4
#endif
#ifndef FOUNDERS
#define FOUNDERS 3
#endif
#ifndef EPOCHS
#define EPOCHS 3
#endif
#ifndef LOG
#define LOG 3
#endif
#ifndef CHANGES
#define CHANGES 2
#endif
#ifndef POWER_CUTS
#define POWER_CUTS 1
#endif
#ifndef RESTORES
#define RESTORES 1
#endif
#ifndef DROPS
#define DROPS 0
#endif

/* Rules. Each can be taken out, to show that it is needed. */
#ifndef OWN_MARKER_FIRST
#define OWN_MARKER_FIRST 1
#endif
#ifndef ONE_CHANGE
#define ONE_CHANGE 1
#endif
#ifndef BOTH_LISTS
#define BOTH_LISTS 1
#endif
#ifndef VOTES_BY_DROPPED
#define VOTES_BY_DROPPED 1
#endif
/* An assumption: until every voter holds a change, the faulty disks are a minority of the list before it too. */
#ifndef OLD_MINORITY
#define OLD_MINORITY 1
#endif

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5))
#define IS_MAJORITY(set, of) (2 * COUNT((set) & (of)) > COUNT(of))
#define IS_MINORITY(set, of) (2 * COUNT((set) & (of)) < COUNT(of))
#define VOTERS(n) node[n].list[node[n].end]
#define LAST_EPOCH(n) node[n].entry[node[n].end]
#define IS_AHEAD(a, b) (LAST_EPOCH(a) > LAST_EPOCH(b) || (LAST_EPOCH(a) == LAST_EPOCH(b) && node[a].end > node[b].end))
/* No list in its own log has ever made it a voter. The lists beyond the log's end are empty. */
#define LIST_AT(n, position) node[n].list[(position < LOG -> position : LOG)]
#define IS_STANDBY(n) (!HAS(LIST_AT(n, 0) | LIST_AT(n, 1) | LIST_AT(n, 2) | LIST_AT(n, 3), n))
#define WAS_AHEAD(a, b) (node[a].droppedEpoch > LAST_EPOCH(b) || (node[a].droppedEpoch == LAST_EPOCH(b) && node[a].droppedEnd > node[b].end))

/* An entry is its epoch and the voters from there on. Entry 0 is the committed marker of node 0, which leads epoch 0. */
typedef Node {
    byte entry[LOG + 1];
    byte list[LOG + 1];
    byte end;
    byte known;     /* how far it knows its log to be committed */
    byte droppedEpoch, droppedEnd;
    byte epoch
}

Node node[N];
Node truth;         /* the committed log, and the epoch of its last commit */
byte leaders, standing, faulty, epochsLed;
byte electors;      /* those that voted, in this life, for the unanimous winner of their epoch */
byte changes, powerCuts, restores, drops;
hidden byte i, k, set, ok;

inline cutTo(n, position) {
    do
    :: node[n].end > position -> LAST_EPOCH(n) = 0; VOTERS(n) = 0; node[n].end--
    :: else -> break
    od;
    node[n].known = (node[n].known > node[n].end -> node[n].end : node[n].known)
}

#define require(condition, what) if :: !(condition) -> printf(what); assert(false) :: else fi

inline append() {
    node[a].end++;
    LAST_EPOCH(a) = node[a].epoch;
    VOTERS(a) = set
}

/* Node a wins with the votes of exactly the set b, if those suffice. */
inline elect() {
    set = VOTERS(a) | (BOTH_LISTS -> node[a].list[node[a].known] : 0);
    ok = b == set || ((b & standing & VOTERS(a)) == b && COUNT(b) == COUNT(VOTERS(a)) / 2 + 1);
    k = 0;
    for (i : 0 .. N - 1) {
        ok = ok && !(HAS(b, i) && ((IS_AHEAD(i, a) && !(b == set && IS_STANDBY(i))) || WAS_AHEAD(i, a)));
        k = (HAS(b, i) && node[i].epoch >= k -> node[i].epoch + 1 : k)
    }
    if
    :: ok && HAS(b & VOTERS(a), a) && k <= EPOCHS ->
        printf("node %d wins epoch %d with the set %d of the voters %d\n", a, k, b, VOTERS(a));
        require(!HAS(epochsLed, k), "the epoch has two leaders\n");
        require(k < truth.epoch || (node[a].end >= truth.end && node[a].entry[truth.end] == truth.entry[truth.end]),
            "the leader lacks a committed entry\n");
        epochsLed = epochsLed | BIT(k);
        for (i : 0 .. N - 1) {
            node[i].epoch = (HAS(b, i) -> k : node[i].epoch)
        }
        electors = (electors & ~b) | (b & ~standing);
        leaders = leaders & ~b;
        if
        :: node[a].end < LOG -> leaders = leaders | BIT(a); set = VOTERS(a); append()
        :: else
        fi
    :: else
    fi
}

/* Leader a promotes or removes node b. */
inline change() {
    set = VOTERS(a) ^ BIT(b);
    if
    :: changes < CHANGES && node[a].end < LOG && COUNT(set) >= 3 && (HAS(VOTERS(a), b) || HAS(standing, b)) &&
            IS_MINORITY(faulty, set) &&
            (!OWN_MARKER_FIRST || node[a].entry[node[a].known] == node[a].epoch) &&
            (!ONE_CHANGE || node[a].list[node[a].known] == VOTERS(a)) ->
        printf("leader %d appends the voters %d\n", a, set);
        changes++;
        append()
    :: else
    fi
}

/* The nodes in good standing that follow leader a, and hold its entry at that position. */
inline findHolders(position) {
    set = 0;
    for (i : 0 .. N - 1) {
        set = set | (HAS(standing, i) && node[i].epoch == node[a].epoch && node[i].end >= position &&
            node[i].entry[position] == node[a].entry[position] -> BIT(i) : 0)
    }
}

/* Node b follows leader a: it cuts its log where the two part, takes one more entry, and may gain good standing. */
inline copy() {
    electors = (node[b].epoch == node[a].epoch -> electors : electors & ~BIT(b));
    node[b].epoch = node[a].epoch;
    leaders = leaders & ~BIT(b);
    k = 0;
    do
    :: k < node[a].end && k < node[b].end && node[a].entry[k + 1] == node[b].entry[k + 1] -> k++
    :: else -> break
    od;
    cutTo(b, k);
    if
    :: k < node[a].end -> k++; node[b].end = k; LAST_EPOCH(b) = node[a].entry[k]; VOTERS(b) = node[a].list[k]
    :: else
    fi;
    printf("node %d has the log of leader %d up to %d\n", b, a, k);
    k = (node[a].known < k -> node[a].known : k);
    node[b].known = (k > node[b].known -> k : node[b].known);
    findHolders(node[a].known);
    if
    :: LAST_EPOCH(b) == node[a].epoch && (HAS(electors, b) ||
            (node[a].entry[k] == node[a].epoch && k == node[a].known && IS_MAJORITY(set, VOTERS(a)))) ->
        standing = standing | BIT(b) | (electors & BIT(a));
        electors = electors & ~standing;
        faulty = faulty & ~standing
    :: else
    fi
}

/* Leader a commits up to position b, by the latest list in its log. */
inline commit() {
    findHolders(b);
    if
    :: b > node[a].known && node[a].entry[b] == node[a].epoch && IS_MAJORITY(set, VOTERS(a)) ->
        printf("leader %d commits up to %d\n", a, b);
        node[a].known = b;
        for (i : 1 .. b) {
            require(i > truth.end || truth.entry[i] == node[a].entry[i], "two entries are committed at one position\n");
            truth.entry[i] = node[a].entry[i];
            truth.list[i] = node[a].list[i]
        }
        truth.epoch = (b > truth.end -> node[a].epoch : truth.epoch);
        truth.end = (b > truth.end -> b : truth.end)
    :: else
    fi
}

/* Node a comes back, unmarked, with its log up to position b, if the faulty disks are still a minority then. */
inline restore() {
    set = faulty | BIT(a);
    k = truth.end;
    for (i : 0 .. N - 1) {
        do
        :: OLD_MINORITY && HAS(truth.list[truth.end] & ~set, i) && (node[i].end < k || node[i].entry[k] != truth.entry[k]) -> k--
        :: else -> break
        od
    }
    ok = 1;
    for (i : k .. truth.end) {
        ok = ok && IS_MINORITY(set, truth.list[i])
    }
    if
    :: ok ->
        printf("node %d is restored to position %d\n", a, b);
        restores++;
        faulty = set;
        cutTo(a, b);
        standing = standing & ~BIT(a);
        leaders = leaders & ~BIT(a);
        electors = electors & ~BIT(a)
    :: else
    fi
}

/* Node b lacks what its leader has committed, and may have recycled. It drops its log to copy it afresh, and keeps its standing. */
inline drop() {
    printf("node %d drops its log\n", b);
    drops++;
    if
    :: VOTES_BY_DROPPED && !WAS_AHEAD(b, b) -> node[b].droppedEpoch = LAST_EPOCH(b); node[b].droppedEnd = node[b].end
    :: else
    fi;
    cutTo(b, 0)
}

#define FOR_EACH_NODE(step) step(0) step(1) step(2) step(3) step(4) step(5)
#define CHOOSE_A(n) :: n < N -> a = n
#define CHOOSE_B(n) :: b = n
#define MAY_ADD_TO_B(n) if :: n < N -> b = b | BIT(n) :: n != a fi;

init {
    byte a, b;
    d_step {
        for (i : 0 .. N - 1) {
            node[i].list[0] = BIT(FOUNDERS) - 1
        }
        truth.list[0] = BIT(FOUNDERS) - 1;
        standing = BIT(N) - 1;
        leaders = BIT(0)
    }
    do
    :: atomic {
        if FOR_EACH_NODE(CHOOSE_A) fi;
        if
        :: FOR_EACH_NODE(MAY_ADD_TO_B) d_step { elect() }
        :: if FOR_EACH_NODE(CHOOSE_B) fi;
            if
            :: d_step { HAS(leaders, a) && b < N && b != a -> change() }
            :: d_step { HAS(leaders, a) && b < N && b != a && node[b].epoch <= node[a].epoch -> copy() }
            :: d_step { HAS(leaders, a) && b <= node[a].end -> commit() }
            :: d_step { restores < RESTORES && b < node[a].end -> restore() }
            :: d_step { drops < DROPS && HAS(leaders, a) && b < N && node[b].epoch == node[a].epoch && node[b].end < node[a].known -> drop() }
            :: powerCuts < POWER_CUTS -> printf("every node loses power\n"); powerCuts++; standing = 0; leaders = 0; electors = 0
            :: else
            fi
        fi;
        a = 0;
        b = 0
    }
    od
}
