/*
 * Kestrel's election, commit, truncation and standing, for the model checker Spin.
 * README.md maps each step to the code, and lists what is abstracted. The script `run` checks it.
 *
 * Each option of the two loops at the end of this file is one step, and Spin tries every order of steps.
 */

/* ---- Bounds. Each can be set with -D. ---- */

#ifndef N
#define N 3          /* nodes */
#endif
#ifndef EPOCHS
#define EPOCHS 2     /* the highest epoch */
#endif
#ifndef LOG
#define LOG 2        /* entries in a log */
#endif
#ifndef LOSSES
#define LOSSES 1     /* disks that are wiped, or restored from an old copy */
#endif
#ifndef RESTARTS
#define RESTARTS 0   /* restarts of a process, and reboots of a host */
#endif
#ifndef POWER_CUTS
#define POWER_CUTS 0 /* reboots of all hosts at once */
#endif
#ifndef MOVES
#define MOVES 0      /* moves of a node to a new host, or back to its old one */
#endif
#ifndef COPIED_DISK
#define COPIED_DISK 0 /* 1: the new host gets a copy of the old one's disk, not an empty one */
#endif
#ifndef TRUST_DISK
#define TRUST_DISK 0 /* 1: the new host may also get a copy for which the operator vouches */
#endif
#ifndef RACK
#define RACK 0       /* 1: the only moves are those of two nodes together, with copies that are vouched for, and back */
#endif               /* 2: the same, but the second node's new disk is empty, and each returns by itself */
#ifndef BACKUPS
#define BACKUPS 0    /* 1: a loss may also be an old copy on a host that has not rebooted since it had standing */
#endif
#ifndef FILE_COPIES
#define FILE_COPIES 0 /* 1: a loss may also be a copy, old or not, that the file system shows to be one, on a rebooted host */
#endif
#ifndef CUTS
#define CUTS 0       /* 1: a loss may also be damage that ends the log before its recorded commit */
#endif
#ifndef COLD
#define COLD 0       /* 1: there is a cold tier, and once, every disk that has what it holds may become an unmarked old copy */
#endif
#ifndef DELAYS
#define DELAYS 0     /* messages that the network holds back, one at a time, to deliver at any later moment */
#endif
#ifndef LATE_SYNC
#define LATE_SYNC 0  /* 1: entries reach the disk in a step of their own, and are lost in a crash before it */
#endif

/* Leaves out steps and state that cannot make a violation possible. README.md gives the argument for each. */
#ifndef PRUNE
#define PRUNE 1
#endif

/*
 * A narrow search tries only some of the model's behaviours, to get deep on five nodes. Two nodes stand, and no leader
 * reaches a candidate. A heartbeat, its entries and its report go together, no feed is used, and old copies are blank.
 */
#ifndef NARROW
#define NARROW 0
#endif

/* Keeps a second leader of an epoch from winning, so that the search goes on to a violation that loses an entry. */
#ifndef SEEK_LOSS
#define SEEK_LOSS 0
#endif

/* Stops when the cluster has recovered from every fault, to show that the model is not safe merely by being stuck. */
#ifndef SEEK_RECOVERY
#define SEEK_RECOVERY 0
#endif

/* ---- Rules. Setting one to 0 takes it out. ---- */

#ifndef UNANIMITY
#define UNANIMITY 1      /* Every node's vote elects a leader. Without this, rejoining is checked alone. */
#endif
#ifndef SECOND_ROUND
#define SECOND_ROUND 1   /* A candidate that needs every vote collects them all twice before it leads. */
#endif
#ifndef CONFIRMATION
#define CONFIRMATION 1   /* A unanimous winner admits a voter only after every voter has reported. */
#endif
#ifndef SUPERSEDING
#define SUPERSEDING 1    /* A higher admission number voids the standing that was gained under a lower one. */
#endif
#ifndef SAVED_NUMBER
#define SAVED_NUMBER 1   /* A node rejoins only once a majority in good standing has saved its admission number. */
#endif
#ifndef VOID_VOTE
#define VOID_VOTE 1      /* A node that follows a leader without standing can vote no more in that epoch. */
#endif
#ifndef LOST_MARK
#define LOST_MARK 1      /* A unanimous election needs a majority of disks that are not marked lost. */
#endif
#ifndef CUT_MARK
#define CUT_MARK 1       /* A cut that no torn write explains marks the disk lost. */
#endif
#ifndef COPY_MARK
#define COPY_MARK 1      /* A folder that is a copy counts in a unanimous election as one that is marked lost does. */
#endif
#ifndef COPY_UNTRUSTED
#define COPY_UNTRUSTED 1 /* The operator can vouch for a copy only by saying, truly, that it is the node's latest folder. */
#endif
#ifndef KEPT_WITNESS
#define KEPT_WITNESS 1   /* A witness that has contradicted a disk is held against later ones too. */
#endif
#ifndef VOLATILE_WITNESS
#define VOLATILE_WITNESS 1 /* A witness counts only if it is in memory, so it is never restored with a disk. */
#endif
#ifndef SAVER_CONFIRMED
#define SAVER_CONFIRMED 1 /* Until its own number is saved, a node that was vouched for makes no majority for another's. */
#endif
#ifndef PROVISIONAL
#define PROVISIONAL 1    /* A node whose number only such nodes make a majority for is admitted as unconfirmed itself. */
#endif
#ifndef ALL_CONFIRM
#define ALL_CONFIRM 1    /* A node stays unconfirmed until every other has saved its number. */
#endif
#ifndef WON_ON_TRUST
#define WON_ON_TRUST 1   /* In an epoch that was won with an unconfirmed vote, so does any node that is admitted. */
#endif
#ifndef ROLL_CALL
#define ROLL_CALL 1      /* On five nodes, "every other" means that each has reported again since the last of them saved it. */
#endif
#ifndef RENUMBERING
#define RENUMBERING 1    /* A node that the operator has vouched for is given a new admission number. */
#endif
#ifndef COLD_CHECK
#define COLD_CHECK 1     /* A winner whose voters in good standing are no majority owes a comparison with the cold tier. */
#endif
#ifndef DUTY_PASSED
#define DUTY_PASSED 1    /* A follower owes the comparison while its leader does. */
#endif
#ifndef DUTY_IN_VOTES
#define DUTY_IN_VOTES 1  /* Any other winner without standing owes it if one of those voters does. */
#endif

/* ---- State ---- */

#define MAJORITY (N / 2 + 1)

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

/* A life (incarnation) is named by its age: 1 is the node's present life, 2 the one before, and 0 is none. */
#define PRESENT 1

/* An admission number is a pair (epoch, counter) in one byte, so that pairs compare lexicographically. */
#define NUMBER(epoch, counter) (16 * (epoch) + (counter))

/* How far a node that was vouched for has got with its new number. It is 0 once the others have saved that. */
#define UNNUMBERED 1
#define UNCONFIRMED 2

/* What one node keeps about another, or about itself. */
typedef Peer {
    /* On disk, in the ballot. */
    byte admission;           /* the highest admission number that this node knows the peer to have been given */
    bit votedFor;             /* this epoch's vote went to the peer's present life */

    /* In a candidate's tally. */
    unsigned voteLife : 3;    /* the life that granted its vote; a unanimous winner remembers it */
    bit voteCounts;           /* the vote counts toward a majority in good standing */
    bit voteLost;             /* the voter's disk was marked lost */
    bit voteOwes;             /* the voter is in good standing, and owes the comparison */
    bit votedTwice;           /* the same life has granted its vote in the second round */

    /* In a leader's quorum. */
    bit standing;
    bit vouched;              /* that life waits only for a majority to save its number */
    bit unconfirmed;          /* and has not heard that one has */
    bit heardAgain;           /* since `allSaved` */
    unsigned life : 3;        /* the life that has reported */
    unsigned durable : 3;
    unsigned rejoinAt : 3;    /* the end of the marker at which that life is to be admitted */
    byte number;              /* the admission number that this leader gave to that life */
    byte saved;               /* the highest admission number that that life has saved */
    byte savedByVoter         /* the same, but of the life that voted */
}

typedef Node {
    /* On disk. An entry is the epoch in which it was appended, and every entry can serve as a marker. */
    byte log[LOG];
    unsigned length : 3;
    unsigned epoch : 3;
    bit voted;
    bit lost;

    /* In the witness. */
    bit standing;
    unsigned vouched : 2;
    bit owes;                 /* as a leader it takes no message until it has compared its log with the cold tier */

    /* In memory. */
    unsigned unsynced : 3;    /* that many entries at the end of the log are not on disk yet */
    unsigned role : 2;
    bit secondRound;
    bit unanimous;
    bit allSaved;             /* every node has reported standing, and that it has saved every number given */
    bit onTrust;              /* an unconfirmed node has voted for it in this epoch */
    unsigned markerEnd : 3;
    unsigned commit : 3;
    unsigned numbersGiven : 4;

    /* Known only to the checker: the disk may have forgotten something, and the node has not been admitted since. */
    bit faulty;

    /* With RACK=2, of an old host: its folder was copied and vouched for. */
    bit wasCopied;

    /* With BACKUPS: the host has rebooted since the node last had standing, so nothing on it contradicts an old copy. */
    bit hostForgot;

    Peer peer[N]
}

#define VOTE_REQUEST 1
#define VOTE 2
#define HEARTBEAT 3
#define ENTRIES 4
#define REPORT 5

typedef Message {
    byte kind, from, to, epoch;
    byte fromLife, toLife;
    byte admissions[N];       /* in votes and heartbeats */
    byte log[LOG], length;    /* in vote requests and entries */
    byte secondRound;         /* in vote requests and votes */
    byte owes;                /* in votes, heartbeats and entries */
    byte standing, lost;      /* in votes; a report has standing too */
    byte number;              /* a report's sender's own number, or the one under which a heartbeat admits */
    byte wasHeld;             /* a report that may echo an old heartbeat */
    byte provisional;         /* a heartbeat admits its receiver as unconfirmed */
    byte position;            /* how far a report's sender has synced, or where a heartbeat admits */
    byte saved, vouched       /* in reports; a vote has `vouched` too, and a heartbeat if its receiver's number is for the life named */
}

Node node[N];
#if MOVES > 0
Node oldHost[N];              /* the disk and the witness that a node left behind; all zero if it has not moved */
#endif
#if DELAYS > 0
Message held;
#endif

/* What is left of each bound. */
byte losses = LOSSES, restarts = RESTARTS, powerCuts = POWER_CUTS, moves = MOVES, delays = DELAYS, candidacies = 2;

/* History, for the invariants. */
byte epochsLed;               /* one bit for each epoch that has had a leader */
byte committed[LOG];
byte committedIn[LOG];        /* the earliest epoch in which that position was committed, or 0 */
bit forked;                   /* no disk has the first committed entry any more, which the cold tier holds */

/* Scratch space, which is not part of a state. */
hidden Message m;
hidden byte k, p, n, count, onOnlyHost, ok, shared, swapped, superseded;
hidden byte name[N];          /* what a trace calls each node, however symmetry.h has renamed it */

#define LAST_EPOCH(x) (x.length == 0 -> 0 : x.log[x.length - 1])
#define IS_BEHIND(x, y) (LAST_EPOCH(x) < LAST_EPOCH(y) || (LAST_EPOCH(x) == LAST_EPOCH(y) && x.length < y.length))
#define DURABLE(x) (x.length - x.unsynced)

/* How far the log is on disk, if that is at or past the first marker of the node's epoch, and otherwise 0. */
#define DURABLE_IN_EPOCH(x) (DURABLE(x) > 0 && x.log[DURABLE(x) - 1] == x.epoch -> DURABLE(x) : 0)

#define EACH_NODE(index) for (index : 0 .. N - 1)
#define EACH_ENTRY(index) for (index : 0 .. LOG - 1)
#define WHEN(condition, action) if :: (condition) -> action :: else fi

/* The sum of f(i, j) over all nodes j. A node's record of itself has no vote and no report. */
#if N == 3
#define SUM(f, i) (f(i, 0) + f(i, 1) + f(i, 2))
#else
#define SUM(f, i) (f(i, 0) + f(i, 1) + f(i, 2) + f(i, 3) + f(i, 4))
#endif
#define REPORTS_STANDING(i, j) node[i].peer[j].standing

/* ---- Invariants ---- */

inline checkOneLeaderAnEpoch(i) {
    ok = forked || !(epochsLed & (1 << node[i].epoch));
    WHEN(!ok, printf("VIOLATION: two leaders in one epoch\n"));
    assert(ok);
    WHEN(!forked, epochsLed = epochsLed | (1 << node[i].epoch))
}

/* Once only the cold tier has the stream, a leader may commit only while it owes: then no client hears of the entry. */
inline checkOneEntryAPosition(i) {
    ok = !forked || node[i].owes;
    WHEN(!ok, printf("VIOLATION: two entries at one position, of which the cold tier has the first\n"));
    assert(ok);
    for (p : 0 .. (forked -> 0 : node[i].commit) - 1) {
        ok = committed[p] == 0 || committed[p] == node[i].log[p];
        WHEN(!ok, printf("VIOLATION: two entries committed at one position\n"));
        assert(ok);
        committed[p] = node[i].log[p];
        WHEN(committedIn[p] == 0 || committedIn[p] > node[i].epoch, committedIn[p] = node[i].epoch)
    }
}

/*
 * Raft's leader completeness. With the second round it is required of every leader. Without it, it is required only of
 * a leader that can commit, because a majority in good standing has reported to it.
 */
inline checkLeaderIsComplete(i) {
    if
    :: !forked && (SECOND_ROUND || node[i].standing + SUM(REPORTS_STANDING, i) >= MAJORITY) ->
        EACH_ENTRY(p) {
            ok = committedIn[p] == 0 || committedIn[p] >= node[i].epoch || node[i].log[p] == committed[p];
            WHEN(!ok, printf("VIOLATION: a leader lacks a committed entry\n"));
            assert(ok)
        }
    :: else
    fi
}

#define IS_SOUND(unused, j) (node[j].standing && !node[j].faulty && !node[j].vouched)

inline checkNotYetRecovered() {
    ok = losses + restarts + powerCuts + moves > 0 || SUM(IS_SOUND, 0) < N || committed[LOG - 1] == 0;
    WHEN(!ok, printf("GOAL: the cluster has recovered\n"));
    assert(ok)
}

/* ---- What every role does ---- */

inline forgetReports(x) {
    x.life = 0; x.standing = 0; x.vouched = 0; x.unconfirmed = 0; x.durable = 0; x.rejoinAt = 0; x.number = 0; x.saved = 0
}

inline forgetAllSaved(i) {
    node[i].allSaved = 0;
    EACH_NODE(p) { node[i].peer[p].heardAgain = 0 }
}

inline becomeFollower(i) {
    forgetAllSaved(i);
    node[i].role = FOLLOWER; node[i].secondRound = 0; node[i].unanimous = 0; node[i].onTrust = 0;
    node[i].markerEnd = 0; node[i].commit = 0; node[i].numbersGiven = 0;
    EACH_NODE(k) {
        forgetReports(node[i].peer[k]);
        node[i].peer[k].voteLife = 0; node[i].peer[k].voteCounts = 0; node[i].peer[k].voteLost = 0;
        node[i].peer[k].voteOwes = 0; node[i].peer[k].votedTwice = 0; node[i].peer[k].savedByVoter = 0
    }
}

/* The vote is for nobody: it is still free if `cast` is 0, and void if it is 1. */
inline resetVote(i, cast) {
    node[i].voted = cast;
    EACH_NODE(k) { node[i].peer[k].votedFor = 0 }
}

inline enterEpoch(i, newEpoch) {
    WHEN(newEpoch > node[i].epoch, node[i].epoch = newEpoch; resetVote(i, 0); becomeFollower(i))
}

inline cutLog(i, newLength) {
    node[i].unsynced = (newLength > DURABLE(node[i]) -> newLength - DURABLE(node[i]) : 0);
    node[i].length = newLength;
    EACH_ENTRY(p) { WHEN(p >= node[i].length, node[i].log[p] = 0) }
}

inline appendEntry(i, entry) {
    node[i].log[node[i].length] = entry;
    node[i].length++;
    node[i].unsynced = node[i].unsynced + LATE_SYNC
}

/* Two past lives need to be told apart only if a message from one of them can still arrive. */
inline age(x) {
    WHEN(x == PRESENT || (x != 0 && DELAYS > 0), x++)
}

inline newLife(i) {
    becomeFollower(i);
    EACH_NODE(k) {
        node[k].peer[i].votedFor = 0;
#if MOVES > 0
        oldHost[k].peer[i].votedFor = 0;
#endif
        age(node[k].peer[i].voteLife);
        age(node[k].peer[i].life)
    }
#if DELAYS > 0
    WHEN(held.from == i, age(held.fromLife));
    WHEN(held.to == i, age(held.toLife))
#endif
}

/* A vote carries its voter's own number, so it is outdated exactly when the candidate learns of a higher one. */
inline mergeAdmissions(i) {
    ok = m.kind == HEARTBEAT && m.vouched && m.toLife == PRESENT && node[i].vouched;  /* the number is for this life */
    superseded = SUPERSEDING && node[i].standing && m.admissions[i] > node[i].peer[i].admission &&
            node[i].vouched != UNNUMBERED && !ok;
    WHEN(ok, node[i].vouched = UNCONFIRMED);
    EACH_NODE(k) {
        if
        :: m.admissions[k] > node[i].peer[k].admission ->
            node[i].peer[k].admission = m.admissions[k];
            WHEN(SUPERSEDING, node[i].peer[k].voteCounts = 0)
        :: else
        fi
    }
    WHEN(superseded,
        printf("  node %d is superseded\n", name[i]);
        newLife(i); m.toLife = 0; node[i].standing = 0; node[i].vouched = 0;
        /* A number that a later leader did not know of was never completed, and says nothing against this disk. */
        node[i].lost = (m.admissions[i] >= NUMBER(LAST_EPOCH(node[i]), 0)))
}

inline gainStandingIfAdmitted(i) {
    if
    :: !node[i].standing && m.position > 0 && m.toLife == PRESENT &&
            DURABLE_IN_EPOCH(node[i]) >= m.position && node[i].peer[i].admission == m.number ->
        printf("  node %d gains standing\n", name[i]);
        node[i].lost = 0; node[i].standing = 1; node[i].faulty = 0; node[i].hostForgot = 0;
        WHEN(PROVISIONAL && m.provisional, node[i].vouched = UNCONFIRMED)
    :: node[i].vouched && m.position > 0 && !m.provisional && m.toLife == PRESENT && node[i].peer[i].admission == m.number ->
        printf("  node %d hears that the others have saved its number\n", name[i]);
        node[i].vouched = 0
    :: else
    fi
}

inline clearMessage(x) {
    x.kind = 0; x.from = 0; x.to = 0; x.epoch = 0; x.fromLife = 0; x.toLife = 0; x.length = 0; x.owes = 0; x.provisional = 0; x.wasHeld = 0;
    x.secondRound = 0; x.standing = 0; x.lost = 0; x.number = 0; x.position = 0; x.saved = 0; x.vouched = 0;
    EACH_NODE(k) { x.admissions[k] = 0 }
    EACH_ENTRY(k) { x.log[k] = 0 }
}

inline beginMessage(messageKind, i, j) {
    clearMessage(m);
    m.kind = messageKind; m.from = i; m.to = j; m.epoch = node[i].epoch; m.owes = node[i].owes
}

inline attachAdmissions(i) {
    EACH_NODE(k) { m.admissions[k] = node[i].peer[k].admission }
}

inline attachLog(i) {
    m.length = node[i].length;
    EACH_ENTRY(k) { m.log[k] = node[i].log[k] }
}

/* ---- Election ---- */

#define VOTED(i, j) (node[i].peer[j].voteLife != 0)
#define VOTE_COUNTS(i, j) node[i].peer[j].voteCounts
#define VOTE_LOST(i, j) node[i].peer[j].voteLost
#define VOTE_OWES(i, j) node[i].peer[j].voteOwes
#define VOTED_TWICE(i, j) node[i].peer[j].votedTwice

#define HAS_MAJORITY(i) (node[i].standing && 1 + SUM(VOTE_COUNTS, i) >= MAJORITY)
#define HAS_EVERYONE(i) (UNANIMITY && 1 + SUM(VOTED, i) == N \
        && (!LOST_MARK || N - node[i].lost - SUM(VOTE_LOST, i) >= MAJORITY))
#define HAS_WON(i) (HAS_MAJORITY(i) || (HAS_EVERYONE(i) && (!SECOND_ROUND || 1 + SUM(VOTED_TWICE, i) == N)))

inline stand(i) {
    node[i].epoch++;
    becomeFollower(i);
    resetVote(i, 1);
    node[i].role = CANDIDATE
}

inline writeVoteRequest(i, j) {
    beginMessage(VOTE_REQUEST, i, j);
    m.fromLife = PRESENT; m.secondRound = node[i].secondRound;
    attachLog(i)
}

/* Node j answers candidate i. Afterwards m is the vote if it was granted, and has no kind if it was refused. */
inline onVoteRequest(j, i) {
    enterEpoch(j, m.epoch);
    if
    :: m.epoch == node[j].epoch && !IS_BEHIND(m, node[j]) &&
            (!node[j].voted || (node[j].peer[i].votedFor && m.fromLife == PRESENT)) ->
        printf("  node %d grants its vote\n", name[j]);
        node[j].voted = 1; node[j].peer[i].votedFor = (m.fromLife == PRESENT);
        count = m.fromLife; ok = m.secondRound;
        beginMessage(VOTE, j, i);
        m.fromLife = PRESENT; m.toLife = count; m.secondRound = ok;
        m.standing = node[j].standing; m.lost = node[j].lost; m.vouched = node[j].vouched;
        attachAdmissions(j)
    :: else -> m.kind = 0
    fi
}

/* Any vote, also a refusal or the answer to a pre-vote, shows its sender's epoch and admission numbers. */
inline learnFromVote(i) {
    enterEpoch(i, m.epoch);
    WHEN(node[i].role != LEADER, mergeAdmissions(i))
}

inline onVote(i, j) {
    learnFromVote(i);
    if
    :: node[i].role == CANDIDATE && m.epoch == node[i].epoch && m.toLife == PRESENT ->
        if
        :: !node[i].secondRound ->
            node[i].peer[j].voteLife = m.fromLife;
            node[i].peer[j].voteLost = m.lost;
            WHEN(m.vouched, node[i].onTrust = WON_ON_TRUST);
            node[i].peer[j].voteOwes = m.standing && m.owes;
            node[i].peer[j].voteCounts = m.standing && (!SUPERSEDING || m.admissions[j] >= node[i].peer[j].admission)
        :: node[i].secondRound && m.secondRound && m.fromLife == node[i].peer[j].voteLife ->
            node[i].peer[j].votedTwice = 1
        :: else
        fi;
        WHEN(SECOND_ROUND && HAS_EVERYONE(i) && !HAS_MAJORITY(i), node[i].secondRound = 1)
    :: else
    fi
}

/* ---- Leading ---- */

#define VOTED_UNANIMOUSLY(i, j) (node[i].unanimous && node[i].peer[j].life == node[i].peer[j].voteLife)

inline giveNumber(i, j) {
    forgetAllSaved(i);
    node[i].numbersGiven++;
    node[i].peer[j].number = NUMBER(node[i].epoch, node[i].numbersGiven);
    WHEN(VOTED_UNANIMOUSLY(i, j), node[i].peer[j].rejoinAt = node[i].markerEnd);
    node[i].peer[j].admission = node[i].peer[j].number
}

/* The node keeps its standing. It also keeps a number that it was given since it was vouched for, if leader i knows it. */
inline numberVouched(i, j, progress, ownNumber) {
    if
    :: progress == UNNUMBERED || ownNumber > node[i].peer[j].admission -> giveNumber(i, j)
    :: else -> forgetAllSaved(i); node[i].peer[j].number = ownNumber
    fi;
    node[i].peer[j].vouched = 1
}

inline appendMarker(i) {
    appendEntry(i, node[i].epoch);
    EACH_NODE(k) {
        WHEN(node[i].peer[k].number != 0 && node[i].peer[k].rejoinAt == 0, node[i].peer[k].rejoinAt = node[i].length)
    }
}

inline lead(i) {
    checkOneLeaderAnEpoch(i);
    node[i].unanimous = HAS_EVERYONE(i);
    WHEN(node[i].vouched, node[i].onTrust = WON_ON_TRUST);
    node[i].role = LEADER; node[i].secondRound = 0;
    if
    :: node[i].standing + SUM(VOTE_COUNTS, i) < MAJORITY -> node[i].owes = COLD && (COLD_CHECK || node[i].owes)
    :: else -> WHEN(!node[i].standing, node[i].owes = DUTY_IN_VOTES && SUM(VOTE_OWES, i) > 0)
    fi;
    EACH_NODE(k) {
        node[i].peer[k].voteOwes = 0;
        node[i].peer[k].voteCounts = 0; node[i].peer[k].voteLost = 0; node[i].peer[k].votedTwice = 0;
        WHEN(!node[i].unanimous, node[i].peer[k].voteLife = 0)
    }
    WHEN(!node[i].standing, giveNumber(i, i));
    WHEN(node[i].vouched, numberVouched(i, i, node[i].vouched, node[i].peer[i].admission); node[i].vouched = UNCONFIRMED);
    appendMarker(i);
    node[i].markerEnd = node[i].length
}

#define HAS_SYNCED_MORE(i, j) (node[i].peer[j].standing && node[i].peer[j].durable > node[i].commit)
#define CAN_COMMIT(i) \
        ((node[i].standing && DURABLE_IN_EPOCH(node[i]) > node[i].commit) + SUM(HAS_SYNCED_MORE, i) >= MAJORITY)

/* A position counts only from this epoch's first marker on, so earlier entries are never committed by counting. */
inline commitNext(i) {
    node[i].commit = (node[i].commit == 0 -> node[i].markerEnd : node[i].commit + 1);
    printf("  node %d commits position %d\n", name[i], node[i].commit);
    checkOneEntryAPosition(i)
}

#define HEARD_AGAIN(i, j) node[i].peer[j].heardAgain

/* Puts into m where, and under which number, leader i admits node j, if it does. Node j may be the leader itself. */
inline attachAdmission(i, j) {
    count = i != j && node[i].standing;     /* the other nodes in good standing that have saved the number */
    onOnlyHost = count && !node[i].vouched;
    ok = VOTED_UNANIMOUSLY(i, j);
    EACH_NODE(k) {
        onOnlyHost = onOnlyHost + (k != j && node[i].peer[k].standing && node[i].peer[k].saved >= node[i].peer[j].number
                && !node[i].peer[k].unconfirmed);
        count = count + (k != j && node[i].peer[k].standing && node[i].peer[k].saved >= node[i].peer[j].number);
        ok = ok && (!CONFIRMATION || k == i || node[i].peer[k].savedByVoter >= node[i].peer[j].number)
    }
    WHEN(node[i].onTrust || (ALL_CONFIRM && node[i].peer[j].vouched), onOnlyHost = 0);
    WHEN(count == N - 1 && (N == 3 || !ROLL_CALL || SUM(HEARD_AGAIN, i) == N - 1), onOnlyHost = count);
    m.provisional = SAVER_CONFIRMED && !ok && count >= MAJORITY && onOnlyHost < MAJORITY && i != j && !node[i].peer[j].vouched;
    WHEN(SAVER_CONFIRMED && !m.provisional, count = onOnlyHost);
    WHEN(ok || (node[i].commit >= node[i].peer[j].rejoinAt && (!SAVED_NUMBER || count >= MAJORITY)),
        m.position = node[i].peer[j].rejoinAt);
    m.vouched = node[i].peer[j].vouched;
    WHEN(m.vouched && count >= MAJORITY, m.position = 1);
    WHEN(m.position != 0 || m.vouched,
        m.number = node[i].peer[j].number; m.toLife = (i == j -> PRESENT : node[i].peer[j].life))
}

inline writeHeartbeat(i, j) {
    beginMessage(HEARTBEAT, i, j);
    attachAdmissions(i);
    attachAdmission(i, j)
}

inline writeEntries(i, j) {
    beginMessage(ENTRIES, i, j);
    attachLog(i)
}

inline onReport(i, j) {
    if
    :: node[i].role == LEADER && m.epoch == node[i].epoch ->
        WHEN(m.fromLife != node[i].peer[j].life,
            forgetAllSaved(i); forgetReports(node[i].peer[j]); node[i].peer[j].life = m.fromLife);
        WHEN(node[i].allSaved && !m.wasHeld, node[i].peer[j].heardAgain = 1);
        WHEN(m.standing && (!SUPERSEDING || m.number >= node[i].peer[j].admission), node[i].peer[j].standing = 1);
        WHEN(!node[i].peer[j].standing && node[i].peer[j].number == 0, giveNumber(i, j));
        WHEN(m.standing, node[i].peer[j].unconfirmed = (m.vouched != 0));
        WHEN(m.vouched && (node[i].peer[j].number == 0 || (node[i].peer[j].standing && !node[i].peer[j].vouched)),
            numberVouched(i, j, m.vouched, m.number));
        WHEN(m.position > node[i].peer[j].durable, node[i].peer[j].durable = m.position);
        WHEN(m.saved > node[i].peer[j].saved, node[i].peer[j].saved = m.saved);
        WHEN(m.fromLife == node[i].peer[j].voteLife && m.saved > node[i].peer[j].savedByVoter,
            node[i].peer[j].savedByVoter = m.saved);
        ok = N > 3 && (TRUST_DISK || RACK) && node[i].standing;
        EACH_NODE(k) {
            EACH_NODE(p) { ok = ok && (k == i || (node[i].peer[k].standing && node[i].peer[k].saved >= node[i].peer[p].number)) }
        }
        WHEN(ok, node[i].allSaved = 1)
    :: else
    fi
}

/* ---- Following ---- */

#define MAY_FOLLOW(j, leaderEpoch) (node[j].epoch == (leaderEpoch) && node[j].role == FOLLOWER)

inline voidVoteIfRecovering(j) {
    WHEN(VOID_VOTE && !node[j].standing, resetVote(j, 1))
}

/* In the code a heartbeat comes before any entry or report, so here those pass the duty on too. */
inline takeDuty(j, owed) {
    WHEN(DUTY_PASSED || !(owed), node[j].owes = (owed))
}

inline onHeartbeat(j) {
    enterEpoch(j, m.epoch);
    if
    :: m.epoch == node[j].epoch ->
        becomeFollower(j);
        takeDuty(j, m.owes);
        mergeAdmissions(j);
        voidVoteIfRecovering(j);
        gainStandingIfAdmitted(j)
    :: else
    fi
}

inline measureSharedPrefix(j) {
    shared = 0;
    EACH_ENTRY(k) { WHEN(shared == k && k < m.length && node[j].log[k] == m.log[k], shared++) }
}

/* The follower cuts its log where it leaves the leader's, or else copies one entry. */
inline onEntries(j) {
    WHEN(MAY_FOLLOW(j, m.epoch), takeDuty(j, m.owes));
    measureSharedPrefix(j);
    if
    :: MAY_FOLLOW(j, m.epoch) && shared < node[j].length && LAST_EPOCH(node[j]) != m.epoch -> cutLog(j, shared)
    :: MAY_FOLLOW(j, m.epoch) && shared == node[j].length && shared < m.length -> appendEntry(j, m.log[shared])
    :: else
    fi
}

/* The leader may have recycled anything that is committed. A follower that lacks some of that starts afresh. */
inline dropLogIfOvertaken(j) {
    measureSharedPrefix(j);
    WHEN(MAY_FOLLOW(j, m.epoch) && shared < m.length && committed[shared] == m.log[shared], cutLog(j, 0))
}

/* A follower that is far behind copies committed entries from any node's feed. */
#define CAN_CATCH_UP(i) (node[i].role == FOLLOWER && node[i].length < LOG && committed[node[i].length] != 0 \
        && (node[i].length == 0 || LAST_EPOCH(node[i]) == committed[node[i].length - 1]))

inline catchUp(i) {
    appendEntry(i, committed[node[i].length]);
    enterEpoch(i, node[i].log[node[i].length - 1])
}

inline writeReport(j, i) {
    takeDuty(j, node[i].owes);
    voidVoteIfRecovering(j);
    beginMessage(REPORT, j, i);
    m.fromLife = PRESENT;
    m.standing = node[j].standing; m.vouched = node[j].vouched;
    m.number = (node[j].standing -> node[j].peer[j].admission : 0);
    m.position = DURABLE_IN_EPOCH(node[j]);
    EACH_NODE(k) { WHEN(node[j].peer[k].admission > m.saved, m.saved = node[j].peer[k].admission) }
}

/* ---- Faults ---- */

inline forgetAdmissionsFrom(i, firstEpoch) {
    EACH_NODE(k) { WHEN(node[i].peer[k].admission >= NUMBER(firstEpoch, 0), node[i].peer[k].admission = 0) }
}

/* A witness bears out a disk that was vouched for only once that has its own number. */
inline crash(i) {
    newLife(i);
    WHEN(node[i].vouched == UNNUMBERED, node[i].standing = 0; node[i].vouched = 0);
    count = DURABLE(node[i]);
    cutLog(i, count)
}

inline reboot(i) {
    crash(i);
    node[i].standing = 0; node[i].vouched = 0; node[i].hostForgot = BACKUPS; node[i].owes = COLD
}

inline wipe(i) {
    resetVote(i, 0); cutLog(i, 0); forgetAdmissionsFrom(i, 0);
    node[i].epoch = 0; node[i].standing = 0; node[i].vouched = 0; node[i].lost = 1; node[i].faulty = 1;
    node[i].owes = COLD
}

/* The copy lacks the last entry, or all. The first such start finds the witness; later ones only if it is kept. */
inline putBackOldCopy(i, newLength) {
    crash(i);
    node[i].lost = node[i].standing || KEPT_WITNESS;
    cutLog(i, newLength); resetVote(i, 0); forgetAdmissionsFrom(i, 0);
    node[i].epoch = LAST_EPOCH(node[i]); node[i].standing = 0; node[i].vouched = 0; node[i].faulty = 1
}

/*
 * The mark of a copy differs from that of a lost disk in that the operator can lift it. That is true only of a copy that is not
 * faulty, so one bit serves for both marks.
 */
inline putBackFileCopy(i, newLength) {
    reboot(i); putBackOldCopy(i, newLength);
    node[i].lost = COPY_MARK
}

inline leaveTheStreamToTheColdTier() {
    EACH_NODE(n) { WHEN(node[n].log[0] == committed[0], reboot(n); wipe(n); node[n].lost = 0) }
    EACH_ENTRY(p) { committed[p] = 0; committedIn[p] = 0 }
    forked = 1; epochsLed = 0
}

inline cutAtDamage(i, newLength) {
    reboot(i);
    cutLog(i, newLength);
    node[i].lost = node[i].lost || CUT_MARK; node[i].faulty = 1
}

/* The faults that the protocol must bear: a minority of faulty nodes, or any number whose disks are all marked lost. */
#define OTHER_FAULTY(i, j) (i != j && node[j].faulty)
#define OTHER_UNMARKED(i, j) (i != j && node[j].faulty && !node[j].lost)
#define MAY_FAIL_UNMARKED(i) (1 + SUM(OTHER_FAULTY, i) < MAJORITY)
#define MAY_BE_WIPED(i) (MAY_FAIL_UNMARKED(i) || SUM(OTHER_UNMARKED, i) == 0)

#if MOVES > 0
inline swap(x, y) {
    swapped = x; x = y; y = swapped
}

inline swapHosts(i) {
    swap(node[i].length, oldHost[i].length); swap(node[i].epoch, oldHost[i].epoch);
    swap(node[i].voted, oldHost[i].voted); swap(node[i].lost, oldHost[i].lost);
    swap(node[i].standing, oldHost[i].standing); swap(node[i].vouched, oldHost[i].vouched);
    EACH_ENTRY(k) { swap(node[i].log[k], oldHost[i].log[k]) }
    EACH_NODE(k) {
        swap(node[i].peer[k].admission, oldHost[i].peer[k].admission);
        swap(node[i].peer[k].votedFor, oldHost[i].peer[k].votedFor)
    }
}

inline copyToOldHost(i) {
    oldHost[i].length = node[i].length; oldHost[i].epoch = node[i].epoch; oldHost[i].voted = node[i].voted;
    oldHost[i].lost = node[i].lost; oldHost[i].standing = node[i].standing; oldHost[i].vouched = node[i].vouched;
    EACH_ENTRY(k) { oldHost[i].log[k] = node[i].log[k] }
    EACH_NODE(k) {
        oldHost[i].peer[k].admission = node[i].peer[k].admission;
        oldHost[i].peer[k].votedFor = node[i].peer[k].votedFor
    }
}

inline moveAndVouch(i) {
    crash(i); copyToOldHost(i);
    node[i].standing = 1; node[i].vouched = (RENUMBERING -> UNNUMBERED : 0)
}

inline returnToOldHost(i) {
    crash(i); swapHosts(i);
    node[i].faulty = 1
}

/* No host can return any more, so states that differ only in the old hosts are the same. */
inline discardOldHosts() {
    EACH_NODE(k) {
        oldHost[k].length = 0; oldHost[k].epoch = 0; oldHost[k].voted = 0; oldHost[k].lost = 0; oldHost[k].standing = 0;
        oldHost[k].vouched = 0;
        EACH_ENTRY(p) { oldHost[k].log[p] = 0 }
        EACH_NODE(p) { oldHost[k].peer[p].admission = 0; oldHost[k].peer[p].votedFor = 0 }
    }
}
#endif

/* ---- The network ---- */

#if DELAYS > 0
#define MAY_HOLD (delays > 0 && held.kind == 0)

inline copyMessage(x, y) {
    x.kind = y.kind; x.from = y.from; x.to = y.to; x.epoch = y.epoch; x.fromLife = y.fromLife; x.toLife = y.toLife;
    x.length = y.length; x.secondRound = y.secondRound; x.standing = y.standing; x.lost = y.lost; x.provisional = y.provisional;
    x.number = y.number; x.position = y.position; x.saved = y.saved; x.vouched = y.vouched; x.owes = y.owes;
    EACH_NODE(k) { x.admissions[k] = y.admissions[k] }
    EACH_ENTRY(k) { x.log[k] = y.log[k] }
}

inline hold() {
    WHEN(m.kind != 0, printf("  the network holds that message back\n"); delays--; copyMessage(held, m))
}

/* The message stays in the network and can arrive again, except a report: a leader learns nothing from a duplicate. */
inline deliverHeld(i, j) {
    copyMessage(m, held); m.wasHeld = 1;
    if
    :: m.kind == VOTE_REQUEST -> onVoteRequest(j, i); WHEN(m.kind == VOTE, onVote(i, j))
    :: m.kind == VOTE -> onVote(j, i)
    :: m.kind == HEARTBEAT -> onHeartbeat(j)
    :: m.kind == ENTRIES -> onEntries(j)
    :: m.kind == REPORT -> onReport(j, i); clearMessage(held)
    fi
}
#endif

/* ---- The end of every step ---- */

/* Rounds a saved number down to the highest one that a node of leader i still waits for. */
inline roundSaved(i, x) {
    count = 0;
    EACH_NODE(p) { WHEN(node[i].peer[p].number <= x && node[i].peer[p].number > count, count = node[i].peer[p].number) }
    x = count
}

/* Zeroes what leader i will never read again, so that states which differ only in that are stored once. */
inline pruneQuorum(i) {
    EACH_NODE(k) {
        WHEN(DELAYS == 0 && node[i].peer[k].voteLife != PRESENT, node[i].peer[k].voteLife = 0);
        WHEN(DELAYS == 0 && node[i].peer[k].life != PRESENT, node[i].peer[k].life = 0);
        WHEN(((node[i].peer[k].standing || (k == i && node[i].standing)) && !node[i].peer[k].vouched) ||
                (k != i && node[i].peer[k].life == 0),
            node[i].peer[k].number = 0; node[i].peer[k].rejoinAt = 0; node[i].peer[k].vouched = 0)
    }
    EACH_NODE(k) {
        WHEN(!node[i].peer[k].standing, node[i].peer[k].saved = 0);
        WHEN(!node[i].peer[k].standing || node[i].peer[k].durable <= node[i].commit, node[i].peer[k].durable = 0);
        WHEN(node[i].peer[k].saved != 0, roundSaved(i, node[i].peer[k].saved));
        WHEN(node[i].peer[k].savedByVoter != 0, roundSaved(i, node[i].peer[k].savedByVoter))
    }
}

/* Only a candidate asks for its vote again, so whom a node voted for matters only while that one stands. */
inline pruneVotesFor(i) {
    EACH_NODE(k) { node[k].peer[i].votedFor = 0 }
}

/* A leader commits as soon as it can, which can only add to what the invariants protect. */
inline endStep() {
    EACH_NODE(n) {
        do
        :: node[n].role == LEADER && CAN_COMMIT(n) -> commitNext(n)
        :: else -> break
        od
    }
    EACH_NODE(n) {
        WHEN(node[n].role == LEADER, checkLeaderIsComplete(n); WHEN(PRUNE, pruneQuorum(n)));
        WHEN(PRUNE && DELAYS == 0 && node[n].role != CANDIDATE, pruneVotesFor(n))
    }
#if SEEK_RECOVERY
    checkNotYetRecovered();
#endif
#ifdef SYMMETRY
    c_code { sort_nodes(); }
#else
    skip
#endif
}

#ifdef SYMMETRY
c_code {
\#include "symmetry.h"
}
#endif

/* ---- Steps ---- */

#define STEP(guard, text, action) d_step { (guard) -> printf(text, name[I]); printf("\n"); action; endStep() }
#define LINK_STEP(guard, text, action) \
        d_step { (guard) -> printf(text, name[I], name[J]); printf("\n"); action; endStep() }

/* The cluster starts with empty logs and in good standing. A power cut at once makes it one that was just formatted. */
init {
    atomic {
        d_step { EACH_NODE(k) { node[k].standing = 1; name[k] = k } skip }
        do
        :: _nr_pr <= N -> run Local()
        :: _nr_pr > N && _nr_pr <= N * N -> run Link()
        :: else -> break
        od
    }
}

/* What node I does, or suffers, by itself. */
#define I (_pid - 1)
proctype Local() {
end:
    do
    :: STEP(node[I].epoch < EPOCHS && candidacies > 0 && (!PRUNE || node[I].length < LOG), "node %d stands",
            WHEN(NARROW, candidacies--); stand(I))
    :: STEP(node[I].role == CANDIDATE && HAS_WON(I) && node[I].length < LOG &&
            !(SEEK_LOSS && (epochsLed & (1 << node[I].epoch))), "node %d wins", lead(I))
    :: STEP(node[I].role == LEADER && node[I].length < LOG, "node %d appends", appendMarker(I))
    :: STEP(node[I].role == LEADER && (!node[I].standing || node[I].vouched), "node %d sees whether it may admit itself",
            writeHeartbeat(I, I); gainStandingIfAdmitted(I))
    :: STEP(node[I].role == LEADER && node[I].owes && !forked, "node %d finds nothing more in the cold tier",
            node[I].owes = 0)
    :: STEP(node[I].unsynced > 0, "node %d syncs an entry", node[I].unsynced--)
    :: STEP(!NARROW && CAN_CATCH_UP(I), "node %d copies a committed entry from a feed", catchUp(I))

    :: STEP(restarts > 0 && (!PRUNE || node[I].unsynced > 0), "node %d restarts", restarts--; crash(I))
    :: STEP(restarts > 0, "node %d reboots", restarts--; reboot(I))
#if POWER_CUTS > 0
    :: STEP(powerCuts > 0 && I == 0, "node %d and all others lose power", powerCuts--; EACH_NODE(n) { reboot(n) })
#endif
    :: STEP(losses > 0 && MAY_BE_WIPED(I) && !(PRUNE && losses + moves == 1 && MAY_FAIL_UNMARKED(I)),
            "node %d is wiped", losses--; crash(I); wipe(I))
    :: atomic {
            /* An old copy has any prefix of the log, no vote, and no admission numbers or those up to its epoch. */
            losses > 0 && MAY_FAIL_UNMARKED(I) ->
            d_step { losses--; reboot(I); resetVote(I, 0); node[I].lost = 0; node[I].faulty = 1 }
            do
            :: d_step { node[I].length > 0 -> node[I].length--; node[I].log[node[I].length] = 0 }
            :: !NARROW || node[I].length == 0 -> break
            od;
            do
            :: node[I].epoch > LAST_EPOCH(node[I]) -> node[I].epoch--
            :: !PRUNE || node[I].epoch == LAST_EPOCH(node[I]) -> break
            od;
            if
            :: d_step { forgetAdmissionsFrom(I, 0); skip }
            :: d_step { !PRUNE -> forgetAdmissionsFrom(I, node[I].epoch + 1); skip }
            fi;
            d_step {
                printf("node %d is restored to epoch %d and %d entries\n", name[I], node[I].epoch, node[I].length);
                endStep()
            }
        }
#if BACKUPS
#define MAY_GET_OLD_COPY (losses > 0 && !node[I].hostForgot && MAY_BE_WIPED(I))
    :: STEP(MAY_GET_OLD_COPY, "node %d is given a blank old copy, with no reboot", losses--; putBackOldCopy(I, 0))
    :: STEP(MAY_GET_OLD_COPY && DURABLE(node[I]) > 1, "node %d is given a recent old copy, with no reboot",
            losses--; shared = DURABLE(node[I]) - 1; putBackOldCopy(I, shared))
#endif
#if FILE_COPIES
#define MAY_GET_FILE_COPY (losses > 0 && (!COPY_MARK || MAY_BE_WIPED(I)))
    :: STEP(MAY_GET_FILE_COPY, "node %d reboots with a blank old copy of its files", losses--; putBackFileCopy(I, 0))
    :: STEP(MAY_GET_FILE_COPY && DURABLE(node[I]) > 1, "node %d reboots with a recent old copy of its files",
            losses--; shared = DURABLE(node[I]) - 1; putBackFileCopy(I, shared))
    :: STEP(losses > 0, "node %d reboots with a current copy of its files",
            losses--; reboot(I); node[I].lost = node[I].lost || COPY_MARK)
    :: STEP(node[I].lost && !node[I].faulty, "node %d is restarted with the operator's word that it was only moved",
            crash(I); node[I].lost = 0)
    :: STEP(!COPY_UNTRUSTED && node[I].lost && node[I].length > 0, "node %d is vouched for, by an operator who knows of no copy",
            crash(I); node[I].lost = 0; node[I].standing = 1; node[I].vouched = UNNUMBERED)
#endif
#if COLD
    :: STEP(!forked && committed[0] != 0 && I == 0, "node %d and all others get an old copy if they have the first entry",
            leaveTheStreamToTheColdTier())
#endif
#if CUTS
#define MAY_BE_CUT (losses > 0 && MAY_BE_WIPED(I))
    :: STEP(MAY_BE_CUT && DURABLE(node[I]) > 0, "node %d reboots, and damage takes its log", losses--; cutAtDamage(I, 0))
    :: STEP(MAY_BE_CUT && DURABLE(node[I]) > 1, "node %d reboots, and damage takes its last entry",
            losses--; shared = DURABLE(node[I]) - 1; cutAtDamage(I, shared))
#endif
#if !VOLATILE_WITNESS
    :: STEP(losses > 0 && MAY_FAIL_UNMARKED(I) && DURABLE(node[I]) > 0, "node %d is restored together with its witness",
            losses--; crash(I); count = node[I].length - 1; cutLog(I, count); node[I].faulty = 1)
#endif
#if RACK == 2
    :: STEP(oldHost[I].standing && (!oldHost[I].wasCopied || (node[I].standing && !node[I].vouched)) && MAY_FAIL_UNMARKED(I),
            "node %d returns to its old host", returnToOldHost(I); oldHost[I].standing = 0)
#endif
#if MOVES > 0 && !RACK
    :: STEP(!COPIED_DISK && moves > 1 && node[I].standing && MAY_BE_WIPED(I), "node %d moves to an empty host",
            moves--; crash(I); swapHosts(I); wipe(I))
    :: STEP(COPIED_DISK && moves > 1 && node[I].standing, "node %d moves to a new host with a copy of its disk",
            moves--; crash(I); copyToOldHost(I); node[I].standing = 0; node[I].vouched = 0)
    :: STEP(TRUST_DISK && moves > 1 && node[I].standing && !node[I].faulty,
            "node %d moves to a new host with a copy of its disk, for which the operator vouches",
            moves--; moveAndVouch(I))
    /* While `status` warns of a node that was vouched for, the operator keeps its old host down. */
    :: STEP(moves > 0 && oldHost[I].standing && MAY_FAIL_UNMARKED(I) && (!TRUST_DISK || (node[I].standing && !node[I].vouched)),
            "node %d returns to its old host",
            moves--; returnToOldHost(I); WHEN(moves == 0, discardOldHosts()))
#endif
    od
}
#undef I

/* What passes between node I and node J. A message that is lost is a step that is not taken. */
#define I ((_pid - N - 1) / (N - 1))
#define J ((I + 1 + (_pid - N - 1) % (N - 1)) % N)
#define ASKS (node[I].role == CANDIDATE && node[J].epoch <= node[I].epoch)
#define REACHES (node[I].role == LEADER && node[J].epoch <= node[I].epoch)
#define LEADS (node[I].role == LEADER && MAY_FOLLOW(J, node[I].epoch))
proctype Link() {
end:
    do
    :: LINK_STEP(!PRUNE && node[I].epoch > node[J].epoch, "node %d shows its epoch to node %d",
            enterEpoch(J, node[I].epoch))
    :: LINK_STEP(!PRUNE || (node[J].standing && node[I].peer[J].admission > node[J].peer[J].admission),
            "node %d shows its admission numbers to node %d",
            beginMessage(VOTE, I, J); attachAdmissions(I); learnFromVote(J))
    :: LINK_STEP(!PRUNE && ASKS, "node %d asks node %d for its vote, and the answer is lost",
            writeVoteRequest(I, J); onVoteRequest(J, I))
    :: LINK_STEP(ASKS, "node %d asks node %d for its vote",
            writeVoteRequest(I, J); onVoteRequest(J, I); WHEN(m.kind == VOTE, onVote(I, J)))
    :: LINK_STEP(!NARROW && REACHES, "node %d sends a heartbeat to node %d", writeHeartbeat(I, J); onHeartbeat(J))
    :: LINK_STEP(!NARROW && LEADS && IS_BEHIND(node[J], node[I]), "node %d replicates to node %d",
            writeEntries(I, J); onEntries(J))
    :: LINK_STEP(LEADS && node[J].length > 0 && IS_BEHIND(node[J], node[I]), "node %d has recycled what node %d needs",
            writeEntries(I, J); dropLogIfOvertaken(J))
    :: LINK_STEP(!NARROW && LEADS, "node %d takes a report from node %d", writeReport(J, I); onReport(I, J))
#if RACK == 2
    :: LINK_STEP(moves == 2, "node %d moves with a copy, for which the operator vouches, and node %d to an empty host",
            moves = 0; moveAndVouch(I); oldHost[I].wasCopied = 1; crash(J); swapHosts(J); wipe(J))
#elif RACK
    :: LINK_STEP(moves == 2, "nodes %d and %d move to new hosts with copies, for which the operator vouches",
            moves--; moveAndVouch(I); moveAndVouch(J))
    :: LINK_STEP(moves == 1 && oldHost[I].standing && oldHost[J].standing && !node[I].vouched && !node[J].vouched,
            "nodes %d and %d return to their old hosts",
            moves--; returnToOldHost(I); returnToOldHost(J); discardOldHosts())
#endif
#if NARROW
    :: LINK_STEP(REACHES && node[J].role == FOLLOWER, "node %d sends a heartbeat and entries to node %d, which reports",
            writeHeartbeat(I, J); onHeartbeat(J); writeEntries(I, J); onEntries(J); writeReport(J, I); onReport(I, J))
#endif
#if DELAYS > 0
    :: LINK_STEP(MAY_HOLD && node[I].role == CANDIDATE, "node %d writes a vote request to node %d",
            writeVoteRequest(I, J); hold())
    :: LINK_STEP(MAY_HOLD && ASKS, "node %d asks node %d for its vote",
            writeVoteRequest(I, J); onVoteRequest(J, I); hold())
    :: LINK_STEP(MAY_HOLD && node[I].role == LEADER, "node %d writes a heartbeat to node %d",
            writeHeartbeat(I, J); hold())
    :: LINK_STEP(MAY_HOLD && node[I].role == LEADER, "node %d writes entries to node %d", writeEntries(I, J); hold())
    :: LINK_STEP(MAY_HOLD && LEADS, "node %d is sent a report by node %d", writeReport(J, I); hold())
    :: LINK_STEP(held.kind != 0 && held.from == I && held.to == J, "the held message from node %d reaches node %d",
            deliverHeld(I, J))
    :: LINK_STEP(delays > 0 && held.kind != 0 && held.from == I && held.to == J,
            "the held message from node %d to node %d is lost", clearMessage(held))
#endif
    od
}
