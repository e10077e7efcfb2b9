/*
 * Drives one handle for CClientIT: it obeys the lines of its input, and prints a line for all that the library says.
 *   driver gateway|twin SOCKET KEY TIMEOUT_MS CLIENT
 *   driver subscriber SOCKET KEY TIMEOUT_MS FROM START [TOPIC [CLIENT]]
 * FROM is a kestrel_from, START a number or a bookmark, and CLIENT both part of the filter and the start's client.
 *
 *   offer SEQ TOPIC LENGTH SALT   offers that, and prints the result unless it is accepted
 *   send COUNT LENGTH             offers so many new messages on the client's own topic; length 0 varies it
 *   stop                          ends the sending, and prints "drained" once every message has had its outcome
 *   next                          prints kestrel_next_seq
 *   postpone                      hides from the relay that the oldest offer has timed out
 *   pause                         does not poll until the next line
 *   scribble SEED                 overwrites parts of the shared memory, and ends at the next line without closing
 */
#define _GNU_SOURCE
#include "../src/link.h"

#include <inttypes.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define SEND_GAP_NS 500000

static kestrel_gateway *gateway;
static kestrel_subscriber *subscriber;
static int32_t client;
static int64_t unsent;
static int64_t next_seq;
static int64_t unanswered;
static size_t send_length;
static int64_t send_due_ns;
static bool is_stopping;

/* Each handle starts with its link. */
static struct link *link_of_handle(void) { return gateway != NULL ? (void *)gateway : (void *)subscriber; }

static kestrel_offered offer(int64_t seq, int64_t topic, size_t length, int salt) {
    static uint8_t bytes[1 << 17];
    for (size_t i = 0; i < length; i++) {
        bytes[i] = (uint8_t)((uint64_t)seq * 31 + i * 7 + (size_t)salt);
    }
    kestrel_offered offered = kestrel_offer(gateway, seq, topic, bytes, length);
    unanswered += offered == KESTREL_ACCEPTED;
    return offered;
}

/* Messages of varied length are paced, so that a test can make its faults meanwhile. Every 50th is long. */
static void send_what_is_due(void) {
    int64_t now_ns = kestrel_link_now_ns(link_of_handle());
    while (unsent > 0 && (send_length != 0 || now_ns >= send_due_ns)) {
        size_t varied = (size_t)(next_seq % 50 == 0 ? 65526 - next_seq % 999 : 1 + next_seq * 37 % 300);
        if (offer(next_seq, client, send_length != 0 ? send_length : varied, 0) != KESTREL_ACCEPTED) {
            return;
        }
        next_seq++;
        unsent--;
        send_due_ns = now_ns + SEND_GAP_NS;
    }
}

/* Some seeds spare the counters, so that the relay goes on to read the damaged records. */
static void scribble(unsigned seed) {
    struct region *region = link_of_handle()->region;
    srand(seed);
    for (int round = 0; round < 2000; round++) {
        uint8_t *part = seed % 3 == 0 ? (uint8_t *)&region->offered : region->large_ring;
        part[seed % 3 == 0 ? rand() % 600 : rand() % 4096] = (uint8_t)rand();
        if (seed % 3 == 1) {
            region->offered += 8;
        } else if (seed % 3 == 2) {
            region->consumed = region->offered = (uint64_t)rand() << (round % 34);
        }
        region->polled_ns++;
        usleep(50);
    }
}

/* The input is not buffered, so that poll() sees every line. */
static bool obey_line(void) {
    char line[256];
    int64_t one = 0;
    int64_t two = 0;
    size_t length = 0;
    int salt = 0;
    if (fgets(line, sizeof line, stdin) == NULL) {
        return false;
    }
    if (sscanf(line, "offer %" SCNd64 " %" SCNd64 " %zu %d", &one, &two, &length, &salt) == 4) {
        kestrel_offered offered = offer(one, two, length, salt);
        if (offered != KESTREL_ACCEPTED) {
            printf("not-accepted %d %s\n", offered, offered == KESTREL_INVALID ? kestrel_error() : "");
        }
    } else if (sscanf(line, "send %" SCNd64 " %zu", &unsent, &send_length) == 2) {
        next_seq = kestrel_next_seq(gateway);
    } else if (strcmp(line, "stop\n") == 0) {
        unsent = 0;
        is_stopping = true;
    } else if (strcmp(line, "next\n") == 0) {
        printf("next %" PRId64 "\n", kestrel_next_seq(gateway));
    } else if (strcmp(line, "postpone\n") == 0) {
        struct link *link = link_of_handle();
        void *oldest = link->region->large_ring + link->hello.first_offer % LARGE_RING_BYTES;
        ((struct offer *)oldest)->deadline_ns = INT64_MAX;
    } else if (strcmp(line, "pause\n") == 0) {
        puts("paused");
        fflush(stdout);
        return obey_line();
    } else if (sscanf(line, "scribble %d", &salt) == 1) {
        scribble((unsigned)salt);
        puts("scribbled");
        fflush(stdout);
        _exit(fgets(line, sizeof line, stdin) == NULL);
    }
    return true;
}

static void print_entry(kestrel_polled polled, const kestrel_entry *entry) {
    char bookmark[KESTREL_BOOKMARK_BYTES] = "none";
    uint32_t hash = 1;
    for (size_t i = 0; i < entry->length; i++) {
        hash = 31 * hash + (uint32_t)((const int8_t *)entry->bytes)[i];
    }
    kestrel_bookmark(subscriber, bookmark);
    printf("%s %" PRId64 " %" PRId64 " %" PRId64 " %d %" PRId64 " %" PRId64 " %" PRId64 " %d %d %zu %d %s\n",
           polled == KESTREL_MESSAGE ? "message" : "event", entry->position, entry->next_position, entry->number,
           entry->client, entry->seq, entry->topic, entry->time_ns, entry->time_is_uncertain, entry->event,
           entry->length, (int32_t)hash, bookmark);
}

static kestrel_polled poll_and_print(void) {
    kestrel_outcome outcome;
    kestrel_entry entry;
    kestrel_polled polled =
        gateway != NULL ? kestrel_gateway_poll(gateway, &outcome) : kestrel_subscriber_poll(subscriber, &entry);
    switch (polled) {
    case KESTREL_SEQUENCED:
        unanswered--;
        printf("sequenced %" PRId64 " %" PRId64 " %d\n", outcome.seq, outcome.position, outcome.duplicate);
        break;
    case KESTREL_REFUSED:
    case KESTREL_UNKNOWN:
        unanswered--;
        unsent = polled == KESTREL_REFUSED ? 0 : unsent;
        printf("%s %" PRId64 " %d\n", polled == KESTREL_REFUSED ? "refused" : "unknown", outcome.seq, outcome.cause);
        break;
    case KESTREL_MESSAGE:
    case KESTREL_EVENT:
        print_entry(polled, &entry);
        break;
    case KESTREL_ENDED:
    case KESTREL_INTERRUPTED:
        printf("%s %d %s\n", polled == KESTREL_ENDED ? "ended" : "interrupted", kestrel_error_cause(), kestrel_error());
        break;
    case KESTREL_RESUMED:
        puts("resumed");
        break;
    case KESTREL_FELL_BEHIND:
        puts("fell-behind");
        break;
    case KESTREL_CAUGHT_UP:
        puts("caught-up");
        break;
    case KESTREL_IDLE:
        break;
    }
    return polled;
}

static void open_handle(int argc, char **argv) {
    kestrel_options options = {argv[2], argv[3], (uint32_t)atoi(argv[4])};
    if (strcmp(argv[1], "subscriber") != 0) {
        client = atoi(argv[5]);
        gateway =
            strcmp(argv[1], "twin") == 0 ? kestrel_twin_open(&options, client) : kestrel_gateway_open(&options, client);
        return;
    }
    int64_t topic = argc > 7 ? atoll(argv[7]) : 0;
    client = argc > 8 ? atoi(argv[8]) : 0;
    kestrel_read_options read = {.from = (kestrel_from)atoi(argv[5]),
                                 .start = atoll(argv[6]),
                                 .start_client = client,
                                 .bookmark = argv[6],
                                 .topics = &(kestrel_range){topic, topic},
                                 .topic_count = argc > 7,
                                 .clients = &(kestrel_range){client, client},
                                 .client_count = argc > 8,
                                 .events = argc <= 7};
    subscriber = kestrel_subscriber_open(&options, &read);
}

int main(int argc, char **argv) {
    setvbuf(stdin, NULL, _IONBF, 0);
    open_handle(argc, argv);
    if (link_of_handle() == NULL) {
        printf("failed %d %s\n", kestrel_error_cause(), kestrel_error());
        return 0;
    }
    printf("opened %" PRId64 "\n", gateway != NULL ? kestrel_last_sequenced(gateway) : 0);
    for (kestrel_polled polled; (polled = poll_and_print()) != KESTREL_ENDED;) {
        if (polled != KESTREL_IDLE) {
            continue;
        }
        if (is_stopping && unanswered == 0) {
            is_stopping = false;
            printf("drained %" PRId64 "\n", kestrel_next_seq(gateway));
        }
        fflush(stdout);
        if (poll(&(struct pollfd){STDIN_FILENO, POLLIN, 0}, 1, 0) > 0 && !obey_line()) {
            break;
        }
        if (gateway != NULL) {
            send_what_is_due();
            kestrel_gateway_wait(gateway, unsent > 0 ? 500 : 5000);
        } else {
            kestrel_subscriber_wait(subscriber, 5000);
        }
    }
    kestrel_gateway_close(gateway);
    kestrel_subscriber_close(subscriber);
    return 0;
}
