/*
 * Who may change a cold store, for the model checker Spin: drills, restores, foundings, moves and the hand-over.
 * Each history is one cluster, whose replication and founding loss.pml checks. Here any of them may run beside any other,
 * because a drill cannot be told from a restore. README.md maps each rule to the code.
 */

/* ---- Bounds. Each can be set with -D. ---- */

#ifndef HISTORIES
#define HISTORIES 3  /* clusters: the first, and those that a restore, a drill or `format` makes */
#endif
#ifndef LOG
#define LOG 2        /* segments in a stream */
#endif
#ifndef STORES
#define STORES 1     /* with 2, the store may be moved, and any host may see either */
#endif

/* Stops when a later history has been handed the store, and has deleted what it inherited. */
#ifndef SEEK_RECOVERY
#define SEEK_RECOVERY 0
#endif

/* ---- Rules. Setting one to 0 takes it out. ---- */

#ifndef OWN_ONLY
#define OWN_ONLY 1    /* A history deletes inherited objects only once it owns the store. */
#endif
#ifndef SUPERSEDED
#define SUPERSEDED 1  /* A history changes nothing once a later one owns the store. */
#endif
#ifndef STREAM_ID
#define STREAM_ID 1   /* A cluster uses no store whose identity names another stream. */
#endif
#ifndef ASKS
#define ASKS 1        /* A restore takes no successor that was never handed the store. */
#endif
#ifndef MARKS_LEFT
#define MARKS_LEFT 1  /* No loss is accepted on a store that is marked as left. */
#endif
#ifndef GENERATION
#define GENERATION 1  /* A cluster uses no store of an earlier generation than it has seen. */
#endif
#ifndef ID_FLOOR
#define ID_FLOOR 1    /* A new history's ID exceeds every recorded one, whatever the clock says. */
#endif
#ifndef COMPARES
#define COMPARES 1    /* Every founder compares its committed log with the store's. */
#endif
#ifndef KEEPS_TAIL
#define KEEPS_TAIL 1  /* A founder keeps aside a tail that differs, since its disk records a commit late. */
#endif

/* ---- State ---- */

/* Histories are numbered in the order in which they were founded. A segment is known by the one that wrote it, plus 1. */
typedef History {
    byte log[LOG], length;
    byte nameAt[LOG];   /* the ID in the name of each segment's objects */
    byte id, stream;
    byte start;         /* the first segment that it did not inherit */
    byte stored;        /* it has uploaded or inherited all before this, and keeps no copy */
    byte expired;
    bit generation
}

typedef Store {
    byte object[HISTORIES * LOG];
    byte recorded;      /* a bit for each history */
    byte owner, settled;
    bit generation, left
}

History history[HISTORIES];
Store store[STORES];
byte latest, present;

hidden byte k, p, ok, from, refuses;

#define IN(set, j) ((set) >> (j) & 1)
#define WHEN(condition, action) if :: (condition) -> action :: else fi
#define REQUIRE(condition, text) ok = (condition); WHEN(!ok, printf(text); printf("\n")); assert(ok)
#define OBJECT(s, h, segment) store[s].object[history[h].nameAt[segment] * LOG + (segment)]

/* Every store's identity names stream 0. */
#define MAY_WRITE(h, s) (h <= latest && s <= present && (!STREAM_ID || history[h].stream == 0) \
        && (!GENERATION || store[s].generation >= history[h].generation) \
        && (!SUPERSEDED || history[store[s].owner].id <= history[h].id))

/* ---- A running cluster ---- */

/* A cluster that is cut off from the store takes messages too. */
inline publish(h) {
    history[h].log[history[h].length] = h + 1;
    history[h].length++
}

inline upload(h, s) {
    WHEN(history[h].id != 0, store[s].recorded = store[s].recorded | 1 << h);
    OBJECT(s, h, history[h].stored) = history[h].log[history[h].stored];
    history[h].stored++
}

inline expire(h, s) {
    WHEN(!OWN_ONLY || store[s].owner == h || history[h].expired >= history[h].start, OBJECT(s, h, history[h].expired) = 0);
    history[h].expired++
}

/* ---- The operator ---- */

inline chooseHistory(s) {
    from = store[s].owner;
    refuses = MARKS_LEFT && store[s].left;
    for (k : 1 .. latest) {
        if
        :: IN(store[s].recorded, k) && k > from && k > store[s].settled ->
           WHEN(ASKS, refuses = 1);
           from = k
        :: else
        fi
    }
    skip
}

/* A wrong clock gives the lowest ID that the restored log itself allows. */
inline restore(s, isClockWrong) {
    chooseHistory(s);
    if
    :: !refuses ->
       latest++;
       history[latest].id = (isClockWrong && (!ID_FLOOR || store[s].recorded >> from <= 1) -> history[from].id + 1 : latest);
       for (k : 1 .. latest - 1) {
           REQUIRE(!IN(store[s].recorded, k) || history[k].id != history[latest].id, "VIOLATION: two entries at one position")
       }
       /* No rule keeps apart histories of which no trace is left, so the clock is taken to do that. */
       history[latest].id = latest;
       for (p : 0 .. LOG - 1) { WHEN(OBJECT(s, from, p) != 0, history[latest].start = p + 1) }
       for (p : 0 .. LOG - 1) {
           history[latest].log[p] = OBJECT(s, from, p);
           history[latest].nameAt[p] = (p < history[latest].start -> history[from].nameAt[p] : latest)
       }
       history[latest].length = history[latest].start;
       history[latest].stored = history[latest].start;
       history[latest].generation = store[s].generation;
       k = store[present].owner;
       for (p : 0 .. LOG - 1) {
           REQUIRE(OBJECT(present, k, p) == 0 || history[latest].log[p] == history[k].log[p],
                   "VIOLATION: a history lacks an entry that survived")
       }
       skip
    :: else
    fi
}

/* The new owner is owed what the store holds of it now. Its predecessor may have expired the rest. */
inline handOver(h) {
    store[present].owner = h;
    store[present].settled = latest;
    history[h].generation = store[present].generation;
    for (p : 0 .. LOG - 1) { WHEN(p < history[h].stored && OBJECT(present, h, p) == 0, history[h].log[p] = 0) }
    skip
}

/* `leave-store`, the copy, and `claim-store` on the copy. */
inline move() {
    store[0].left = 1;
    for (p : 0 .. HISTORIES * LOG - 1) { store[STORES - 1].object[p] = store[0].object[p] }
    store[STORES - 1].recorded = store[0].recorded;
    store[STORES - 1].owner = store[0].owner; store[STORES - 1].settled = store[0].settled;
    store[STORES - 1].generation = 1; history[store[0].owner].generation = 1;
    present = 1
}

/*
 * A folder of history h, all of whose log was acknowledged, is asked to found a history on a store that another cluster has
 * written. Its disk knows of all those commits, or of all but the last. Old copies that went on by themselves make such a store.
 */
inline joinFounding(h, other, unrecorded) {
    refuses = 0;
    for (p : 0 .. LOG - 1) {
        if
        :: history[h].log[p] != 0 && history[other].log[p] != 0 && history[h].log[p] != history[other].log[p] && !refuses ->
           refuses = (p + unrecorded < history[h].length -> COMPARES : KEEPS_TAIL);
           REQUIRE(refuses, "VIOLATION: a founder destroys an entry that survived")
        :: else
        fi
    }
    skip
}

/* ---- Steps ---- */

inline endStep() {
    k = store[present].owner;
    for (p : history[k].expired .. history[k].stored - 1) {
        REQUIRE(history[k].log[p] == 0 || OBJECT(present, k, p) == history[k].log[p], "VIOLATION: the store lacks a committed entry")
    }
    REQUIRE(!SEEK_RECOVERY || k == 0 || history[k].log[0] != 1 || store[present].object[0] != 0, "GOAL: the cluster has recovered")
}

#define H ((_pid - 1) % HISTORIES)
#define S ((_pid - 1) / HISTORIES)
#define STEP(guard, text, action) d_step { (guard) -> printf("history %d, store %d: ", H, S); printf(text); printf("\n"); action; endStep() }
#define IS_NEXT (H == latest + 1 && S <= present)

init {
    atomic {
        do
        :: _nr_pr <= HISTORIES * STORES -> run View()
        :: else -> break
        od
    }
}

/* One history, with one of the stores mounted. */
proctype View() {
end:
    do
    :: STEP(S == 0 && H <= latest && history[H].length < LOG, "fills a segment", publish(H))
    :: STEP(MAY_WRITE(H, S) && history[H].stored < history[H].length, "uploads", upload(H, S))
    :: STEP(MAY_WRITE(H, S) && history[H].expired < history[H].stored, "expires", expire(H, S))
    :: STEP(MAY_WRITE(H, S) && history[H].id != 0, "records itself", store[S].recorded = store[S].recorded | 1 << H)

    :: STEP(IS_NEXT, "a loss is accepted", restore(S, 0))
    :: STEP(IS_NEXT, "a loss is accepted under a wrong clock", restore(S, 1))
    :: STEP(IS_NEXT && S == 0, "is formatted", latest++; history[latest].stream = latest)
    :: STEP(S == present && (H == 0 || IN(store[S].recorded, H)), "is handed the store", handOver(H))
    :: STEP(H == 0 && S == 1 && present == 0, "the store is moved", move())
    :: STEP(S == 0 && H < latest, "a current folder meets the latest history", joinFounding(H, latest, 0))
    :: STEP(S == 0 && H < latest, "a folder that had not recorded its last commit meets the latest history", joinFounding(H, latest, 1))
    od
}
