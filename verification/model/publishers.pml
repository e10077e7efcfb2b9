/*
 * The rules by which a leader takes or turns away publishers. It assumes what kestrel.pml checks: a change of leader keeps
 * all that is committed, and any prefix of the rest. PART selects one of five independent models.
 */
#ifndef PART
#define PART 1
#endif

#define require(condition, what) if :: (condition) -> skip :: else -> printf(what); assert(false) fi

#if PART == 1
/*
 * A twin sends the numbers 1 to NUMBERS, each with the right bytes or wrong ones, and may leave some out. Another twin appends
 * right ones at any time. No message may be taken from the first twin if an earlier one of it differs from the log.
 * Another client ID shares the connection, and has one message, which has the number 0 here. It must get its answer however long a
 * look-up of the twin's takes. Each switch from SHUT_OUT on turns one rule off.
 */
#ifndef NUMBERS
#define NUMBERS 3
#endif
#ifndef NEIGHBOUR /* whether the other client ID is there */
#define NEIGHBOUR 0
#endif
#ifndef SHUT_OUT /* a conflict appends a record that shuts the twin out: TwinGuard.shutOut */
#define SHUT_OUT 1
#endif
#ifndef BEGIN_AGAIN /* the leader stops what was already on its way: TwinGuard.takeOrderToBeginAgain */
#define BEGIN_AGAIN 1
#endif
#ifndef HOLD_BACK /* the client passes later messages over, which counts here as a repeat that fails: SequenceWindow */
#define HOLD_BACK 1
#endif
#ifndef LOOKING_UP /* a look-up does not end the connection's attempt: RequestProcessor.askToWait */
#define LOOKING_UP 1
#endif
#ifndef GUARDS_LOOK_UP /* the leader takes a message that is being looked up to be uncompared: TwinGuard.onAnswer */
#define GUARDS_LOOK_UP 1
#endif

#define RIGHT 1
#define WRONG 2
#define BELOW(n) ((1 << (n)) - 1)

mtype = { agrees, turnedDown, ends, again };

byte sent[NUMBERS + 1];  /* the twin's bytes for each number, or 0 */
byte stream[NUMBERS + 1];
byte last, committed, offered;
bool isShutOut, shutOutIsCommitted, mustBeginAgain, isVoided, hasEnded;
byte shutOutAfter;       /* the last number before the record */
byte uncompared, repeats; /* sets of numbers */
byte outbox[NUMBERS + 1], queued, ruled;
mtype answers[NUMBERS + 1]; /* for the first `ruled` of the outbox */
byte inOutbox;           /* a set of numbers */
bool hasNeighbourSent;
hidden byte i, n, trips;

inline enqueue(seq) {
    outbox[queued] = seq; queued++; inOutbox = inOutbox | 1 << seq;
    if
    :: HOLD_BACK && (uncompared & BELOW(seq)) -> repeats = repeats | 1 << seq; uncompared = uncompared | 1 << seq
    :: else -> uncompared = uncompared & ~(1 << seq)
    fi
}

/* A message that is in the stream may go again as a repeat, and stays uncompared until it is answered. */
inline probe(seq) {
    outbox[queued] = seq; queued++; inOutbox = inOutbox | 1 << seq; repeats = repeats | 1 << seq
}

inline beginAgain() {
    for (i : 0 .. NUMBERS) { answers[i] = 0 };
    ruled = 0; isVoided = false
}

/* With `fails`, there is no room, or the first copy cannot be found. With `looksUp`, a first copy is not at hand yet. */
inline rule(fails, looksUp) {
    n = outbox[ruled];
    if
    :: n == 0 -> answers[ruled] = agrees
    :: n > 0 && isShutOut -> answers[ruled] = ends
    :: n > 0 && !isShutOut && looksUp && n <= last && !LOOKING_UP -> answers[ruled] = again; isVoided = true
    :: n > 0 && !isShutOut && looksUp && n <= last && LOOKING_UP ->
        answers[ruled] = turnedDown; mustBeginAgain = mustBeginAgain || (GUARDS_LOOK_UP && !(repeats & 1 << n))
    :: else ->
        if
        :: fails || n > last + 1 || (n == last + 1 && (repeats & 1 << n)) ->
            answers[ruled] = turnedDown; mustBeginAgain = mustBeginAgain || !(repeats & 1 << n)
        :: !fails && n <= last && stream[n] == sent[n] -> answers[ruled] = agrees
        :: !fails && n <= last && stream[n] != sent[n] ->
            answers[ruled] = ends; isShutOut = SHUT_OUT; shutOutAfter = last
        :: else ->
            if
            :: BEGIN_AGAIN && mustBeginAgain -> answers[ruled] = again; mustBeginAgain = false; isVoided = true
            :: else ->
                for (i : 1 .. n - 1) {
                    require(sent[i] == 0 || sent[i] == stream[i], "a wrong publisher got in: a twin that had diverged\n")
                };
                last = n; stream[n] = sent[n]; answers[ruled] = agrees
            fi
        fi
    fi;
    ruled++
}

inline readAnswer() {
    n = outbox[0];
    if
    :: answers[0] == again -> beginAgain()
    :: else ->
        if
        :: answers[0] == ends -> hasEnded = true
        :: answers[0] == agrees -> uncompared = uncompared & ~(1 << n)
        :: answers[0] == turnedDown ->
            uncompared = uncompared | 1 << n;
            if
            :: HOLD_BACK && !(repeats & 1 << n) ->
                repeats = repeats | (inOutbox & ~BELOW(n + 1)); uncompared = uncompared | (inOutbox & ~BELOW(n + 1))
            :: else
            fi
        fi;
        repeats = repeats & ~(1 << n); inOutbox = inOutbox & ~(1 << n);
        for (i : 1 .. NUMBERS) { outbox[i - 1] = outbox[i]; answers[i - 1] = answers[i] };
        outbox[NUMBERS] = 0; answers[NUMBERS] = 0; queued--; ruled--
    fi
}

/* No look-up ends from here on. One round trip finishes what is on its way, and one may go to stopping the twin's pipeline. */
inline requireNeighbourIsServed() {
    for (trips : 1 .. 3) {
        do :: ruled < queued && !isVoided -> rule(false, true) :: else -> break od;
        do :: ruled > 0 -> readAnswer() :: else -> break od
    };
    require(!(inOutbox & 1), "a wrong publisher waited for a look-up: the twin's neighbour\n")
}

#define MAY_PROBE(seq) (MAY_RESEND(seq) && seq <= committed)
#define MAY_OFFER (!hasEnded && offered < NUMBERS)
#define MAY_RESEND(seq) (!hasEnded && (uncompared & ~inOutbox & 1 << seq))

active proctype twins() {
end:
    do
    :: d_step { MAY_OFFER -> offered++ }
    :: d_step { MAY_OFFER -> offered++; sent[offered] = RIGHT; enqueue(offered) }
    :: d_step { MAY_OFFER -> offered++; sent[offered] = WRONG; enqueue(offered) }
    :: d_step { MAY_RESEND(1) -> enqueue(1) }
    :: d_step { MAY_RESEND(2) -> enqueue(2) }
    :: d_step { MAY_RESEND(3) -> enqueue(3) }
    :: d_step { MAY_RESEND(4) -> enqueue(4) }
    :: d_step { MAY_PROBE(1) -> probe(1) }
    :: d_step { MAY_PROBE(2) -> probe(2) }
    :: d_step { MAY_PROBE(3) -> probe(3) }
    :: d_step { NEIGHBOUR && !hasNeighbourSent -> hasNeighbourSent = true; outbox[queued] = 0; queued++; inOutbox = inOutbox | 1 }
    :: d_step { inOutbox & 1 -> requireNeighbourIsServed(); skip }; break
    :: d_step { last < NUMBERS -> last++; stream[last] = RIGHT }
    :: d_step { ruled < queued && !isVoided -> rule(false, false) }
    :: d_step { ruled < queued && !isVoided -> rule(true, false) }
    :: d_step { ruled < queued && !isVoided -> rule(false, true) }
    /* An answer leaves only once all before it is committed. */
    :: d_step { ruled > 0 -> committed = last; shutOutIsCommitted = isShutOut; readAnswer(); skip }
    /* A new leader or session: answers that were on their way are lost. Then the same, with the log's last entry cut. */
    :: d_step { mustBeginAgain = false; beginAgain() }
    :: d_step {
            isShutOut && !shutOutIsCommitted && shutOutAfter == last ->
            isShutOut = false; mustBeginAgain = false; beginAgain()
        }
    :: d_step {
            last > committed && !(isShutOut && shutOutAfter == last) ->
            stream[last] = 0; last--; mustBeginAgain = false; beginAgain()
        }
    od
}

#elif PART == 2
/*
 * Three publishers of one client ID open, alone or as twins, and a loss is accepted that keeps any prefix of their fences.
 * None that opened before the loss may hold the ID after it: Client.isHeldBy.
 */
#ifndef HOLDER_HISTORY /* a fence counts only in the history that it names */
#define HOLDER_HISTORY 1
#endif
#ifndef TOKEN_HISTORY /* a twin's token names its history: Open.twinToken */
#define TOKEN_HISTORY 1
#endif

short holder[4], token[3]; /* the holder's token after each fence, and each publisher's own */
byte holderHistory[4], openedIn[3];
byte generation, history, opened;
hidden byte p;

#define IS_ENDED (HOLDER_HISTORY && holderHistory[generation] != history)
#define HOLDER holder[generation]
#define HOLDS(t) (!IS_ENDED && (t == HOLDER || (HOLDER > 0 && t > HOLDER && t - HOLDER <= generation - HOLDER % 16)))

inline open(own) {
    token[opened] = own;
    holder[generation + 1] = (token[opened] > 0 && HOLDER > 0 && !IS_ENDED -> HOLDER : token[opened]);
    generation++; holderHistory[generation] = history; openedIn[opened] = history; opened++
}

active proctype loss() {
end:
    do
    :: d_step { opened < 3 -> open(-1 - opened) }
    :: d_step { opened < 3 -> open(16 * history * TOKEN_HISTORY + generation + 1) }
    :: atomic { history < 2 -> history++; do :: generation > 0 -> generation-- :: break od }
    :: d_step {
            for (p : 0 .. 2) {
                require(p >= opened || openedIn[p] == history || !HOLDS(token[p]),
                    "a wrong publisher got in: one from before the loss\n")
            };
            skip
        }
    od
}

#elif PART == 4
/*
 * Two programs take the ID over, or resume it, from one saved holder. Any answer may be lost, and so may the relay that asks for a
 * program; the request is then made again. A program that has opened saves its own holder, and may resume from that. None may displace
 * a holder other than the one it has saved, be told that it has opened when the other has, or be told that it is fenced while it has the
 * ID: RequestProcessor.open and OpenRequests.onOvertaken.
 */
#ifndef GENERATIONS
#define GENERATIONS 4
#endif
#ifndef OWN_NONCE /* a program's token has a nonce of its own, and not one from the holder that both have */
#define OWN_NONCE 1
#endif
#ifndef SAVES_NONCE /* it asks again with the same nonce, through whichever relay */
#define SAVES_NONCE 1
#endif
#ifndef RECOGNISES /* the leader tells a request that finds its own token that it has opened. An earlier release's may not. */
#define RECOGNISES 1
#endif
#ifndef DOUBTS /* a program whose leader cannot tell ends with OPEN_AGAIN */
#define DOUBTS 1
#endif
#ifndef ADOPTS /* it takes any fence that is one generation on for its own */
#define ADOPTS 0
#endif

#define NOBODY 2
#define TOKEN (OWN_NONCE -> 1 + _pid + 2 * draws : 1)

byte generation, token, owner = NOBODY;

active [2] proctype program() {
    byte saved, draws;
    bool isOpened;
end:
    do
    :: d_step {
            generation < GENERATIONS ->
            saved = (ADOPTS && generation == saved + 1 -> generation : saved);
            isOpened = generation == saved || (RECOGNISES && generation == saved + 1 && token == TOKEN);
            if
            :: generation == saved ->
                require(owner != 1 - _pid, "a wrong publisher got in: it displaced its successor\n");
                generation++; token = TOKEN; owner = _pid
            :: else
            fi;
            require(!isOpened || owner == _pid, "a wrong publisher got in: one that had lost the race\n");
            require(isOpened || owner != _pid || (DOUBTS && !RECOGNISES), "a wrong publisher was fenced: by its own fence\n")
        };
        if
        :: draws = (SAVES_NONCE -> draws : 1 - draws) /* The answer is lost. */
        :: isOpened -> saved++
        :: !isOpened -> break
        fi
    od
}

#elif PART == 5
/*
 * One client ID is opened, freed by revocations and opened again, and the cluster's version is raised at any time. Any holder that was ever
 * saved may resume, and all have the same resume code, the worst case. From the raise on, a resume must replace only the holder that it
 * names.
 */
#ifndef OPENINGS
#define OPENINGS 4
#endif
#ifndef SKIPS_FREED /* a freed ID goes on from the highest generation that was freed: ClientTable.generationOf */
#define SKIPS_FREED 1
#endif
#ifndef REFUSES_EARLY /* a holder that an earlier release may have freed is refused: Open.MAY_BE_FREED */
#define REFUSES_EARLY 1
#endif
#ifndef BEFORE_RAISE /* resumes are checked before the raise too, when the rules are the earlier release's */
#define BEFORE_RAISE 0
#endif

byte generation, freedGeneration, opened; /* generation 0: the table lacks the ID. Otherwise the last opening holds it */
bool hasMessage, isRaised, hasRevoked;
byte savedGeneration[OPENINGS];
bool savedMessage[OPENINGS], predatesRaise[OPENINGS];

inline save() {
    savedGeneration[opened - 1] = generation; savedMessage[opened - 1] = hasMessage; predatesRaise[opened - 1] = !isRaised
}

inline open() {
    generation = (generation == 0 && isRaised && SKIPS_FREED -> freedGeneration : generation) + 1;
    opened++; save()
}

inline resume(p) {
    if
    :: savedGeneration[p] != generation
    :: savedGeneration[p] == generation && REFUSES_EARLY && isRaised && hasRevoked && predatesRaise[p] && !savedMessage[p]
    :: else ->
        require(p == opened - 1 || !(isRaised || BEFORE_RAISE), "a wrong publisher got in: the resume of an earlier holder\n");
        if :: opened < OPENINGS -> open() :: else fi
    fi
}

active proctype freedIds() {
    byte p;
end:
    do
    :: d_step { opened < OPENINGS -> open() }
    :: d_step { generation > 0 -> hasMessage = true }
    /* The program saves its holder again, or asks the leader for it. */
    :: d_step { generation > 0 -> save() }
    :: d_step { hasRevoked = true }
    :: d_step {
            generation > 0 && !hasMessage ->
            hasRevoked = true; freedGeneration = (generation > freedGeneration -> generation : freedGeneration); generation = 0
        }
    /* The earlier release's checkpoints lack that number. */
    :: d_step { !isRaised -> freedGeneration = 0 }
    :: d_step { isRaised = true }
    :: atomic { opened > 0 -> do :: p < opened - 1 -> p++ :: break od; resume(p); p = 0 }
    od
}

#else
/*
 * Two publishers begin to open at any times, and their requests arrive at any later ones. The log's clock may miss some of the
 * time. The older must never displace the newer, and the newer must never be told that it is fenced: OpeningOrder.
 */
#ifndef STEPS /* the clock may step ahead, as a wall clock does */
#define STEPS 0
#endif
#ifndef OPEN_AGAIN /* across a gap, the answer is to open again */
#define OPEN_AGAIN 1
#endif

byte now, clock, began[2];
short holderBegan, gap = -99;
bool hasBegun[2], hasAsked[2], isHeld;

inline ask(p) {
    hasAsked[p] = true;
    if
    :: !isHeld -> isHeld = true; holderBegan = clock - (now - began[p])
    :: isHeld && clock - (now - began[p]) >= holderBegan ->
        require(began[p] >= began[1 - p], "a wrong publisher got in: the older one\n")
    :: else ->
        require((OPEN_AGAIN && holderBegan <= gap) || began[p] < began[1 - p],
            "a wrong publisher was fenced: the newer one\n")
    fi
}

active proctype order() {
end:
    do
    :: d_step { now < 8 -> now++; clock++ }
    :: d_step { now < 8 -> now++; gap = clock }
    :: d_step { STEPS && clock < 8 -> clock++ }
    :: d_step { !hasBegun[0] -> hasBegun[0] = true; began[0] = now }
    :: d_step { !hasBegun[1] -> hasBegun[1] = true; began[1] = now }
    :: d_step { hasBegun[0] && !hasAsked[0] -> ask(0) }
    :: d_step { hasBegun[1] && !hasAsked[1] -> ask(1) }
    od
}
#endif
