/*
 * SoupBinTCP logins for one client ID (PublisherLogin).
 *
 * Two standard clients each log in with the name from their last Login Accepted, and at first with the client ID. The second may
 * instead be a successor, which starts with a name that the first was given. A client may give up a login or a session at any time. A login
 * that was given up stays in the network, and may be carried out at any later time; its answer is lost. The relay's look at the holder and
 * its opening are one step here, as the opening is a compare-and-set that makes the relay look again when it fails. Both clients have the
 * same resume code, the worst case.
 *
 * A login by a session's name opens as *unheard*. The client's first packet has the relay confirm the session, by one more fence.
 *
 * Checked:
 *   1. No login fences a live session of its own client.
 *   2. A login with a session's name fences another client's session only if it was handed that very name, or if that session ended
 *      before its client had sent anything. Such a client cannot be told from one whose Login Accepted was lost.
 *   3. A client is told that it is fenced only if the other has had the ID since it last had.
 */
#ifndef LOGINS
#define LOGINS 6
#endif
/* A login displaces a publisher only if its name stands for that publisher's opening. */
#ifndef COMPARES
#define COMPARES 1
#endif
/* A name that is one session behind is given the current one, */
#ifndef REDIRECTS
#define REDIRECTS 1
#endif
/* but only if that session is unheard, */
#ifndef ONLY_UNHEARD
#define ONLY_UNHEARD 1
#endif
/* and only once it has ended. */
#ifndef AWAITS_DEPARTURE
#define AWAITS_DEPARTURE 1
#endif
#ifndef CONFIRMS
#define CONFIRMS 1
#endif
#ifndef SEEK_RECOVERY
#define SEEK_RECOVERY 0
#endif

#define NOBODY 2
#define SLOTS 3
#define FREE 0
#define CLIENT_ID 1
#define OFFER 2
#define SESSION 3
#define require(condition, text) if :: (condition) -> skip :: else -> printf(text); assert(false) fi

mtype = { opened, unheard, confirmed };

typedef Login { byte kind; byte generation; byte client; bool isAwaited }

Login network[SLOTS];
byte nameKind[2] = CLIENT_ID;
byte nameGeneration[2];
bool isWaiting[2];
bool hasSession[2];
byte sent;

byte holder = NOBODY;
byte generation;
byte code; /* rises at each take-over, which only the checks may use */
mtype fence = opened;
bool hasDeparted;

byte handedOn;   /* the name that the successor started with, or 0 */
bool hasSpoken;  /* whether the holder's client has sent a packet in its session */
bool wasOusted[2];

#define login network[slot]
#define IS_CURRENT (login.generation == generation || (login.kind == SESSION && fence == confirmed && login.generation + 1 == generation))
#define IS_BEHIND (login.generation < generation && login.generation + 2 >= generation && login.generation >= code)

inline accept(newKind) {
    if
    :: login.isAwaited -> nameKind[login.client] = newKind; nameGeneration[login.client] = generation
    :: else -> skip
    fi
}

inline open() {
    require(!hasSession[login.client], "the wrong publisher is fenced: a login that was given up ended its own client's session\n");
    require(login.kind != SESSION || holder == login.client || login.generation == handedOn || !(hasSpoken || hasSession[holder]),
        "the wrong publisher is fenced: a name ended another client's session\n");
    require(!(SEEK_RECOVERY && login.isAwaited && login.kind == OFFER && holder == 1 - login.client), "a standby has recovered the ID\n");
    hasSession[1 - login.client] = false;
    hasSession[login.client] = login.isAwaited;
    wasOusted[1 - login.client] = true;
    wasOusted[login.client] = wasOusted[login.client] && !login.isAwaited;
    holder = login.client;
    generation++;
    code = (login.kind == SESSION -> code : generation);
    fence = (login.kind == SESSION -> unheard : opened);
    hasDeparted = false; hasSpoken = false;
    accept(SESSION)
}

inline send(who) {
    login.kind == FREE && sent < LOGINS && !isWaiting[who];
    login.kind = nameKind[who];
    login.generation = nameGeneration[who];
    login.client = who;
    login.isAwaited = true;
    isWaiting[who] = true;
    hasSession[who] = false;
    sent++
}

/* One process for each login that can be in the network at a time. */
active [SLOTS] proctype connection() {
    byte slot = _pid;
end:
    do
    :: d_step { send(0) }
    :: d_step { send(1) }
    :: d_step { login.isAwaited -> login.isAwaited = false; isWaiting[login.client] = false }
    :: d_step {
        nameKind[0] == SESSION && nameKind[1] == CLIENT_ID && !isWaiting[1] ->
        nameKind[1] = SESSION; nameGeneration[1] = nameGeneration[0]; handedOn = nameGeneration[0]; wasOusted[1] = true
    }
    :: d_step {
        holder != NOBODY && hasSession[holder] && !hasSpoken ->
        hasSpoken = true;
        if :: CONFIRMS && fence == unheard -> generation++; fence = confirmed :: else fi
    }
    :: d_step { holder != NOBODY && !hasSession[holder] -> hasDeparted = true }
    :: d_step {
        login.kind != FREE;
        if
        :: holder == NOBODY || IS_CURRENT || (!COMPARES && login.kind != SESSION) -> open()
        :: else ->
            if
            :: login.kind != SESSION -> accept(OFFER)
            :: login.kind == SESSION && REDIRECTS && IS_BEHIND && (fence == unheard || !ONLY_UNHEARD) ->
                /* Until then the client is told to log in again with the name that it has. */
                if :: hasDeparted || !AWAITS_DEPARTURE -> accept(SESSION) :: else fi
            :: else -> require(!login.isAwaited || wasOusted[login.client], "the wrong publisher is told that it is fenced: it has the ID\n")
            fi
        fi;
        isWaiting[login.client] = isWaiting[login.client] && !login.isAwaited;
        login.kind = FREE; login.generation = 0; login.client = 0; login.isAwaited = false
    }
    od
}
