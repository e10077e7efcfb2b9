/*
 * SoupBinTCP logins for one client ID (PublisherLogin).
 *
 * Two standard clients each log in with the name from their last Login Accepted, and at first with the client ID. A client
 * may give up a login or a session at any time. A login that was given up stays in the network, and may be carried out at
 * any later time; its answer is lost. The relay's look at the holder and its opening are one step here, as the opening is a
 * compare-and-set that makes the relay look again when it fails. Both clients have the same resume code, the worst case.
 *
 * Checked:
 *   1. No login fences a live session of its own client.
 *   2. A login with a session's name fences no other client.
 *   3. A client is told that it is fenced only if the other has the ID.
 */
#ifndef LOGINS
#define LOGINS 7
#endif
/* A login displaces a publisher only if its name stands for that publisher's opening. */
#ifndef COMPARES
#define COMPARES 1
#endif
/* A name that is one opening behind is given the current one, */
#ifndef REDIRECTS
#define REDIRECTS 1
#endif
/* but only if that opening was a resumption. */
#ifndef ONLY_RESUMED
#define ONLY_RESUMED 1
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

typedef Login { byte kind; byte generation; byte client; bool isAwaited }

Login network[SLOTS];
byte nameKind[2] = CLIENT_ID;
byte nameGeneration[2];
bool isWaiting[2];
bool hasSession[2];
byte sent;

byte holder = NOBODY;
byte generation;
bool isResumed;

#define login network[slot]

inline accept(newKind) {
    if
    :: login.isAwaited -> nameKind[login.client] = newKind; nameGeneration[login.client] = generation
    :: else -> skip
    fi
}

inline open() {
    require(!hasSession[login.client], "the wrong publisher is fenced: a login that was given up ended its own client's session\n");
    require(login.kind != SESSION || holder == login.client, "the wrong publisher is fenced: a name ended another client's session\n");
    require(!(SEEK_RECOVERY && login.isAwaited && login.kind == OFFER && holder == 1 - login.client), "a standby has recovered the ID\n");
    hasSession[1 - login.client] = false;
    hasSession[login.client] = login.isAwaited;
    holder = login.client;
    isResumed = (login.kind == SESSION);
    generation++;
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
        login.kind != FREE;
        if
        :: holder == NOBODY || login.generation == generation || (!COMPARES && login.kind != SESSION) -> open()
        :: else ->
            if
            :: login.kind != SESSION -> accept(OFFER)
            :: login.kind == SESSION && REDIRECTS && login.generation + 1 == generation && (isResumed || !ONLY_RESUMED) -> accept(SESSION)
            :: else -> require(!login.isAwaited || holder != login.client, "the wrong publisher is told that it is fenced: it has the ID\n")
            fi
        fi;
        isWaiting[login.client] = isWaiting[login.client] && !login.isAwaited;
        login.kind = FREE; login.generation = 0; login.client = 0; login.isAwaited = false
    }
    od
}
