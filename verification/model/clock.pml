/*
 * The log's clock across elections and reboots, on three nodes, for the model checker Spin.
 * A clock is modelled by its lag, which is the real time less its reading. A running clock's lag stays the same as time passes.
 * One tick stands for any time beyond the tolerance. README.md maps each rule to the code.
 */

/* ---- Bounds. Each can be set with -D. ---- */

#ifndef EPOCHS
#define EPOCHS 3
#endif
#ifndef TICKS
#define TICKS 2
#endif
#ifndef REBOOTS
#define REBOOTS 2
#endif
#ifndef LATE
#define LATE 1         /* With 0, every node hears each leader at once, and no vote is late. */
#endif

/* ---- Rules. Setting one to 0 takes it out. ---- */

#ifndef LOG_EPOCH
#define LOG_EPOCH 1    /* A voter's clock counts only if it is of the log's last epoch, or a later one. */
#endif
#ifndef FRESH_BOUND
#define FRESH_BOUND 1  /* A follower drops its lower bound when it hears a new leader. */
#endif
#ifndef UPPER_BOUND
#define UPPER_BOUND 1  /* A leader marks a gap unless an upper bound shows that it has lost no time. */
#endif
#ifndef BOOT_ID
#define BOOT_ID 1      /* A reboot voids a node's offsets. */
#endif
#ifndef MARKED_GAP
#define MARKED_GAP 1   /* Heartbeats name a gap as its marker does. */
#endif

#define N 3
#define NONE 255
#define TICK 4
#define TOLERANCE 1    /* It is also the delay of a message that is only a little late. */
#define MIN(a, b) ((a) < (b) -> (a) : (b))

/* A lower bound of the reading is a greatest lag, and an upper bound is a least lag. A gap is named by its epoch. */
typedef View { byte epoch = 1; byte gap = 1; byte mostLag; byte leastLag; byte confirmed };
View view[N];

byte now, reboots;
byte leader, epoch = 1, gap = 1, lag, confirmed;
bool isLed = true;
byte logGap = 1, logReading;

/* One heartbeat that the network holds back. */
byte heldEpoch, heldGap, heldReading, heldConfirmed;

hidden byte i, floor, best, least, count, chosen, voteLag;

inline hear(n, newEpoch, newGap, newLag, newConfirmed) {
    if
    :: view[n].gap != newGap -> view[n].mostLag = NONE; view[n].leastLag = NONE
    :: else
    fi;
    if
    :: FRESH_BOUND && view[n].epoch != newEpoch -> view[n].mostLag = NONE
    :: else
    fi;
    view[n].mostLag = MIN(view[n].mostLag, newLag);
    view[n].epoch = newEpoch; view[n].gap = newGap; view[n].confirmed = newConfirmed
}

inline countVote(n, delay) {
    if
    :: view[n].gap == logGap && (!LOG_EPOCH || view[n].epoch >= epoch) ->
        floor = (view[n].confirmed > floor -> view[n].confirmed : floor);
        if
        :: view[n].mostLag != NONE ->
            voteLag = view[n].mostLag + delay;
            count++;
            best = MIN(best, voteLag);
            chosen = (chosen == NONE || voteLag > chosen -> voteLag : chosen)
        :: else
        fi;
        if
        :: view[n].leastLag != NONE && (least == NONE || view[n].leastLag > least) -> least = view[n].leastLag
        :: else
        fi
    :: else
    fi
}

inline elect(winner, voter, delay) {
    now = now + delay;
    floor = logReading; best = NONE; least = NONE; chosen = NONE; count = 0;
    countVote(winner, 0);
    countVote(voter, delay);
    /* The reading must be a majority's, or be close to one that is confirmed. */
    if
    :: count > 0 && now - best <= floor + TOLERANCE -> chosen = best
    :: else -> chosen = (count == 2 -> chosen : NONE)
    fi;
    epoch++;
    if
    :: chosen == NONE || chosen - best > TOLERANCE || (UPPER_BOUND && (least == NONE || chosen - least > TOLERANCE)) ->
        logGap = epoch; gap = (MARKED_GAP -> epoch : 0)
    :: else
    fi;
    chosen = MIN(chosen, now - floor);
    if
    :: chosen < lag -> printf("wrong time: the clock has gained on the real time\n"); assert(false)
    :: chosen > lag + TOLERANCE && logGap != epoch -> printf("wrong time: a loss has no gap\n"); assert(false)
    :: !LATE && reboots == 0 && logGap == epoch -> printf("wrong time: a gap without a fault\n"); assert(false)
    :: else
    fi;
    leader = winner; isLed = true; lag = chosen; confirmed = floor; logReading = now - lag;
    for (i : 0 .. N - 1) {
        if
        :: i == winner || !LATE -> hear(i, epoch, gap, lag, confirmed); view[i].mostLag = lag; view[i].leastLag = lag
        :: else
        fi
    }
    skip
}

proctype node(byte me) {
end:
    do
    :: d_step { isLed && leader != me ->
        printf("%d hears a heartbeat\n", me);
        hear(me, epoch, gap, lag, confirmed) }
    :: d_step { isLed && leader != me && view[me].epoch == epoch ->
        printf("%d reports its count, and hears the answer\n", me);
        confirmed = now - lag; view[leader].confirmed = confirmed;
        hear(me, epoch, gap, lag, confirmed); view[me].leastLag = lag }
    :: d_step { heldEpoch >= view[me].epoch && leader != me ->
        printf("%d hears the held heartbeat\n", me);
        hear(me, heldEpoch, heldGap, now - heldReading, heldConfirmed) }
    :: d_step { reboots < REBOOTS ->
        printf("%d reboots\n", me);
        reboots++; isLed = isLed && leader != me;
        view[me].mostLag = (BOOT_ID -> NONE : 0); view[me].leastLag = view[me].mostLag }
    :: d_step { epoch < EPOCHS -> printf("%d is elected by the next node\n", me); elect(me, (me + 1) % N, 0) }
    :: d_step { epoch < EPOCHS -> printf("%d is elected by the previous node\n", me); elect(me, (me + 2) % N, 0) }
    :: d_step { LATE && epoch < EPOCHS ->
        printf("%d is elected by the next node, a little late\n", me); elect(me, (me + 1) % N, TOLERANCE) }
    :: d_step { LATE && epoch < EPOCHS && now < TICKS * TICK ->
        printf("%d is elected by the next node, a tick late\n", me); elect(me, (me + 1) % N, TICK) }
    od
}

init {
    atomic {
        gap = MARKED_GAP; view[0].gap = gap; view[1].gap = gap; view[2].gap = gap;
        run node(0); run node(1); run node(2)
    }
end:
    do
    :: d_step { now < TICKS * TICK -> printf("a tick passes\n"); now = now + TICK }
    :: d_step { isLed -> printf("the leader writes a marker\n"); logReading = now - lag }
    :: d_step { LATE && isLed ->
        printf("a heartbeat is held\n");
        heldEpoch = epoch; heldGap = gap; heldReading = now - lag; heldConfirmed = confirmed }
    od
}
