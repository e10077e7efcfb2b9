/*
 * A gateway or a subscriber in C, which writes the rows of Rows.java with the hashes of Hashes.java.
 *
 *   recorded publish SOCKET KEY_FILE ROWS CLIENT RATE
 *   recorded read SOCKET KEY_FILE ROWS FIRST_TOPIC STEP COUNT      also reads the events
 *
 * On the command `reopen` it opens again, with the present key. On any other, a gateway ends once it has its outcomes,
 * and a subscriber once it has had an entry at or after that position, or nothing for 5 s of an unbroken session.
 */
#define _POSIX_C_SOURCE 200809L
#include <inttypes.h>
#include <kestrel.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { MESSAGE = 0, OPENED = 1, SEQUENCED = 5, DUPLICATE, REFUSED, CONFLICT, UNKNOWN, UNANSWERED };
enum { MESSAGE_WORDS = 15, MOST_UNANSWERED = 1 << 15, RETRY_EVERY = 100, DELIVERIES_PER_BLOCK = 4096 };
enum { WAIT_US = 1000, QUIET_MS = 5000, OPENING_MS = 60000, MOST_TOPICS = 10000 };

typedef struct offer {
    int64_t seq, variant, accepted_ms;
    uint64_t digest;
    bool is_retry;
} offer;

static kestrel_options options;
static FILE *rows;
static bool must_reopen;
static int64_t end = -1;

static int64_t clock_ms(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static void notice(const char *event, int64_t count) {
    printf("{\"event\":\"%s\",\"count\":%" PRId64 ",\"time_ms\":%" PRId64 "}\n", event, count,
           clock_ms(CLOCK_REALTIME));
}

static void require(bool condition) {
    if (!condition) {
        fprintf(stderr, "%s\n", kestrel_error());
        exit(2);
    }
}

/* Prints what all handles can be told, with the number of messages that have been sequenced or delivered. */
static void on_polled(kestrel_polled polled, int64_t count) {
    require(polled != KESTREL_ENDED);
    if (polled == KESTREL_INTERRUPTED || polled == KESTREL_RESUMED) {
        notice(polled == KESTREL_RESUMED ? "resumed" : "interrupted", count);
    }
}

static void take_command(void) {
    char line[32];
    if (end < 0 && poll(&(struct pollfd){.fd = 0, .events = POLLIN}, 1, 0) > 0) {
        require(fgets(line, sizeof line, stdin));
        must_reopen = strcmp(line, "reopen\n") == 0;
        end = must_reopen ? -1 : atoll(line);
    }
}

static void add_row(uint64_t first, uint64_t second, uint64_t third, uint64_t fourth, uint64_t fifth) {
    require(fwrite((uint64_t[]){first, second, third, fourth, fifth}, sizeof first, 5, rows) == 5);
}

static uint64_t pack_id(int32_t client, int kind, bool is_retry, int64_t seq) {
    return (uint64_t)client << 48 | (uint64_t)is_retry << 47 | (uint64_t)kind << 40 | (uint64_t)seq;
}

static uint64_t mix(uint64_t value) {
    value = (value ^ value >> 33) * 0xFF51AFD7ED558CCDu;
    value = (value ^ value >> 33) * 0xC4CEB9FE1A85EC53u;
    return value ^ value >> 33;
}

static uint64_t digest_of(int64_t topic, const void *bytes, size_t length) {
    uint64_t digest = mix(topic) + length, word;
    size_t at = 0;
    for (; at + sizeof word <= length; at += sizeof word) {
        memcpy(&word, (const char *)bytes + at, sizeof word);
        digest = (digest ^ word) * 0x9FB21C651E98DF25u;
        digest = digest << 29 | digest >> 35;
    }
    for (; at < length; at++) {
        digest = mix(digest ^ ((const signed char *)bytes)[at]);
    }
    return digest;
}

/* The bytes follow from the number and the variant, as in RecordedGateway.java. */
static bool send_offer(kestrel_gateway *gateway, offer *one) {
    uint64_t words[MESSAGE_WORDS];
    for (int i = 0; i < MESSAGE_WORDS; i++) {
        words[i] = mix(mix(one->seq) + one->variant + i % 2);
    }
    one->digest = digest_of(KESTREL_NO_TOPIC, words, sizeof words);
    return kestrel_offer(gateway, one->seq, KESTREL_NO_TOPIC, words, sizeof words) == KESTREL_ACCEPTED;
}

static int kind_of(kestrel_polled polled, const kestrel_outcome *outcome) {
    if (polled == KESTREL_SEQUENCED) {
        return outcome->duplicate ? DUPLICATE : SEQUENCED;
    }
    return polled == KESTREL_UNKNOWN ? UNKNOWN : outcome->cause == KESTREL_CAUSE_CONFLICT ? CONFLICT : REFUSED;
}

/* One offer in a hundred is a retry of the last that was acknowledged, and half of those have other bytes. */
static void publish(int32_t client, int64_t rate) {
    static offer unanswered[MOST_UNANSWERED];
    static int64_t variant, sequenced, origin_ms;
    kestrel_gateway *gateway = kestrel_gateway_open(&options, client);
    require(gateway);
    add_row(pack_id(client, OPENED, false, kestrel_last_sequenced(gateway)), -1, 0, 0, 0);
    notice("located", sequenced);
    variant += 2;
    int64_t opened_ms = clock_ms(CLOCK_MONOTONIC), offered = 0, answered = 0, highest_position = -1;
    origin_ms = origin_ms ? origin_ms : opened_ms;
    offer acknowledged = {0};
    while (answered < offered || (end < 0 && !must_reopen)) {
        int64_t now_ms = clock_ms(CLOCK_MONOTONIC);
        while (end < 0 && !must_reopen && offered < (now_ms - opened_ms) * rate / 1000 &&
               offered - answered < MOST_UNANSWERED) {
            offer *one = &unanswered[offered % MOST_UNANSWERED];
            *one = (offer){kestrel_next_seq(gateway), variant, now_ms - origin_ms, 0, false};
            if (acknowledged.seq > 0 && offered % RETRY_EVERY == 0) {
                *one = (offer){acknowledged.seq, acknowledged.variant + offered / RETRY_EVERY % 2, one->accepted_ms, 0,
                               true};
            }
            if (!send_offer(gateway, one)) {
                break;
            }
            offered++;
        }
        kestrel_outcome outcome;
        kestrel_polled polled;
        while ((polled = kestrel_gateway_poll(gateway, &outcome)) != KESTREL_IDLE) {
            on_polled(polled, sequenced);
            if (polled >= KESTREL_SEQUENCED) {
                const offer *one = &unanswered[answered++ % MOST_UNANSWERED];
                int kind = one->seq == outcome.seq && answered <= offered ? kind_of(polled, &outcome) : UNANSWERED;
                uint64_t times = one->accepted_ms << 42 | one->accepted_ms << 21 | (now_ms - origin_ms);
                add_row(pack_id(client, kind, one->is_retry, one->seq), outcome.position, one->digest, times,
                        highest_position);
                if (kind == SEQUENCED) {
                    sequenced++;
                    acknowledged = *one;
                    highest_position = outcome.position;
                }
                variant += kind == REFUSED && !one->is_retry ? 2 : 0;
            }
        }
        kestrel_gateway_wait(gateway, WAIT_US);
        take_command();
    }
    kestrel_gateway_close(gateway);
    notice("closed", sequenced);
}

static void subscribe(int64_t first_topic, int64_t step, size_t count) {
    static kestrel_range topics[MOST_TOPICS];
    static char bookmark[KESTREL_BOOKMARK_BYTES];
    static int64_t delivered;
    for (size_t i = 0; i < count; i++) {
        topics[i].first = topics[i].last = first_topic + (int64_t)i * step;
    }
    kestrel_read_options read = {.topics = topics, .topic_count = count, .events = true};
    if (*bookmark) {
        read.from = KESTREL_FROM_BOOKMARK;
        read.bookmark = bookmark;
    }
    kestrel_subscriber *subscriber = kestrel_subscriber_open(&options, &read);
    require(subscriber);
    notice("located", delivered);
    uint64_t hash = 0, in_block = 0;
    int64_t block_position = 0, active_ms = 0;
    kestrel_entry entry = {0};
    for (bool is_whole = true; !must_reopen && (end < 0 || entry.position < end);) {
        kestrel_polled polled = kestrel_subscriber_poll(subscriber, &entry);
        on_polled(polled, delivered);
        is_whole = polled == KESTREL_RESUMED || (is_whole && polled != KESTREL_INTERRUPTED);
        if (polled == KESTREL_MESSAGE || polled == KESTREL_EVENT) {
            bool is_message = polled == KESTREL_MESSAGE;
            uint64_t id = pack_id(entry.client, (int)entry.event, false, is_message ? entry.seq : 0);
            uint64_t digest = is_message ? digest_of(entry.topic, entry.bytes, entry.length) : 0;
            hash = mix(hash + mix(mix(mix(id) + entry.position) + digest) +
                       mix(mix(entry.time_ns) + (is_message ? entry.number : 0)));
            block_position = in_block++ ? block_position : entry.position;
            delivered++;
            active_ms = 0;
        } else if (polled == KESTREL_IDLE) {
            active_ms = active_ms && is_whole && end >= 0 ? active_ms : clock_ms(CLOCK_MONOTONIC);
            if (clock_ms(CLOCK_MONOTONIC) - active_ms > QUIET_MS) {
                break;
            }
            kestrel_subscriber_wait(subscriber, WAIT_US);
            take_command();
        }
        if (in_block == DELIVERIES_PER_BLOCK) {
            add_row(in_block, block_position, hash, 0, 0);
            in_block = hash = 0;
            take_command();
        }
    }
    if (in_block > 0) {
        add_row(in_block, block_position, hash, 0, 0);
    }
    require(kestrel_bookmark(subscriber, bookmark));
    kestrel_subscriber_close(subscriber);
    notice("closed", delivered);
}

int main(int argc, char **argv) {
    bool publishes = argc == 7 && strcmp(argv[1], "publish") == 0;
    if (!publishes && (argc != 8 || atoll(argv[7]) > MOST_TOPICS)) {
        fputs("The first lines of recorded.c give its arguments.\n", stderr);
        return 2;
    }
    setvbuf(stdin, NULL, _IONBF, 0);
    setvbuf(stdout, NULL, _IOLBF, 0);
    options = (kestrel_options){argv[2], argv[3], publishes ? 0 : OPENING_MS};
    require((rows = fopen(argv[4], "wx")));
    do {
        must_reopen = false;
        if (publishes) {
            publish(atoi(argv[5]), atoll(argv[6]));
        } else {
            subscribe(atoll(argv[5]), atoll(argv[6]), (size_t)atoll(argv[7]));
        }
    } while (must_reopen);
    return fclose(rows) == 0 ? 0 : 2;
}
