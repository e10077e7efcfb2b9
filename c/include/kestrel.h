/*
 * Kestrel's client for C and C++, on Linux. This header is the reference; docs/programming.md has the concepts.
 *
 * The library talks through shared memory to `kestrel relay --c-socket PATH` on the same host, which finds the
 * leader, resends and replays for it. It gives that relay its key. When the relay is restarted, the library resumes
 * by itself, and nothing is lost or doubled.
 *
 * It starts no thread, calls nothing back, and allocates only to open or resume. One thread at a time may use a
 * handle, and a child of fork() may not. Only the calls that open or wait block.
 */
#ifndef KESTREL_H
#define KESTREL_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#pragma GCC visibility push(default)

/* The topic of a message that has none. Topics are from 0 to INT64_MAX. */
#define KESTREL_NO_TOPIC INT64_C(-1)

/* Where and who. Zero the fields that you do not set, here and in kestrel_read_options. */
typedef struct kestrel_options {
    const char *relay;    /* the PATH of the relay's --c-socket */
    const char *key_file; /* from `kestrel key add` */
    uint32_t timeout_ms;  /* for an opening, and for each message's outcome; 0 means 5,000 */
} kestrel_options;

/* Why a message was not sequenced, or why a handle has ended or did not open. */
typedef enum kestrel_cause {
    KESTREL_CAUSE_NONE = 0,
    KESTREL_CAUSE_OTHER = 1,         /* only the text says, as for a key that does not allow this */
    KESTREL_CAUSE_INVALID = 2,       /* an argument is wrong */
    KESTREL_CAUSE_TIMED_OUT = 3,     /* no relay or no majority answered in time */
    KESTREL_CAUSE_CONFLICT = 4,      /* the stream has other bytes under this number */
    KESTREL_CAUSE_FULL = 5,          /* the cluster has no room */
    KESTREL_CAUSE_AFTER_GAP = 6,     /* an earlier number is not in the stream; go on after kestrel_last_sequenced */
    KESTREL_CAUSE_EXPIRED = 7,       /* that part of the stream is no longer kept */
    KESTREL_CAUSE_MISSING = 8,       /* this number is taken, and the leader cannot compare its bytes just now */
    KESTREL_CAUSE_FENCED = 9,        /* a newer gateway has the client ID. Stop: opening again would fence it. */
    KESTREL_CAUSE_REVOKED = 10,      /* get a new key */
    KESTREL_CAUSE_OPEN_AGAIN = 11,   /* open a new gateway, unless this one has been replaced */
    KESTREL_CAUSE_LOST = 12,         /* the cluster has lost part of the stream; reconcile with it */
    KESTREL_CAUSE_OTHER_STREAM = 13, /* a gateway's cluster was formatted again */
    KESTREL_CAUSE_SHUT_OUT = 14,     /* this twin sent other bytes than the stream has */
    KESTREL_CAUSE_UNMATCHED_BOOKMARK = 15 /* the stream does not contain what was read before the bookmark */
} kestrel_cause;

/* What a poll has found. Each call gives one thing, so call it until it gives KESTREL_IDLE or KESTREL_ENDED. */
typedef enum kestrel_polled {
    KESTREL_IDLE = 0,
    /* For good, and at every later poll. kestrel_error and kestrel_error_cause say why. Close the handle. */
    KESTREL_ENDED = 1,
    /*
     * The relay has stopped, or a subscriber has had no source that is in touch with a leader for behind_after.
     * kestrel_error says which. Keep polling: the library keeps trying, and a gateway still takes messages.
     */
    KESTREL_INTERRUPTED = 2,
    KESTREL_RESUMED = 3, /* after KESTREL_INTERRUPTED */

    /* A gateway's outcomes. Each accepted message gets one, in order, within the timeout. */
    KESTREL_SEQUENCED = 4, /* it is in the stream */
    KESTREL_REFUSED = 5,   /* it is not, and never will be unless you send it again */
    KESTREL_UNKNOWN = 6,   /* it may be, or may yet get in. Send the same bytes under the same number. */

    /* A subscriber's entries, in the stream's order with no gap or repeat, and its notices. */
    KESTREL_MESSAGE = 7,
    KESTREL_EVENT = 8,
    KESTREL_FELL_BEHIND = 9, /* it was live, and what comes next may be older than behind_after */
    KESTREL_CAUGHT_UP = 10   /* after KESTREL_FELL_BEHIND */
} kestrel_polled;

/*
 * A sentence about this thread's last failed opening, KESTREL_INVALID, KESTREL_INTERRUPTED or KESTREL_ENDED, which
 * says what to do next. It is valid until the thread's next call of this library.
 */
const char *kestrel_error(void);
kestrel_cause kestrel_error_cause(void);

/* A clause in English, which is never freed. */
const char *kestrel_cause_text(kestrel_cause cause);

/* ---- Publishing ---- */

typedef struct kestrel_gateway kestrel_gateway;

typedef enum kestrel_offered {
    KESTREL_ACCEPTED = 0,       /* the bytes have been copied, and an outcome will follow */
    KESTREL_BACK_PRESSURED = 1, /* too much is unanswered, or a refusal is being settled. Poll, and offer it again. */
    KESTREL_SKIPS_AHEAD = 2,    /* the number is beyond kestrel_next_seq. A twin is never told so. */
    KESTREL_INVALID = 3,        /* the number, size or topic is not allowed; see kestrel_error */
    KESTREL_GATEWAY_ENDED = 4   /* poll for the remaining outcomes, and then KESTREL_ENDED */
} kestrel_offered;

typedef struct kestrel_outcome {
    int64_t seq;
    int64_t position; /* if sequenced */
    bool
        duplicate; /* if sequenced: an earlier offer put it there. A twin that has resumed may be told so of its own. */
    kestrel_cause cause; /* if refused or unknown */
} kestrel_outcome;

/*
 * Takes over a client ID, and so fences its earlier gateway, in any process and language. It waits for the relay and
 * the cluster, and returns NULL on a failure. After KESTREL_CAUSE_TIMED_OUT the earlier gateway may have been fenced.
 */
kestrel_gateway *kestrel_gateway_open(const kestrel_options *options, int32_t client);

/*
 * As kestrel_gateway_open, but shares the ID with twins that publish the same bytes under the same numbers. The
 * stream keeps the first copy of each number, and a twin that sends other bytes is shut out.
 */
kestrel_gateway *kestrel_twin_open(const kestrel_options *options, int32_t client);

/* The highest number known to be in the stream, an earlier process's included; 0 for a new client ID. */
int64_t kestrel_last_sequenced(const kestrel_gateway *gateway);

/* The number that the next new message takes. It goes back once a refusal and all that followed it are answered. */
int64_t kestrel_next_seq(const kestrel_gateway *gateway);

/*
 * Offers a message of 1 to 65,526 bytes. A number that is in the stream already gets its first position, if the bytes
 * and the topic are the same. Such a retry may have 64 KiB, of which a topic takes 8. As much may be unanswered as the
 * leader's credit allows, and at most 4 MiB or 32,768 messages.
 */
kestrel_offered kestrel_offer(kestrel_gateway *gateway, int64_t seq, int64_t topic, const void *bytes, size_t length);

/*
 * Fills in the outcome if it returns one. Keep polling or waiting even with nothing to send: a gateway that does
 * neither for gateway_timeout is reported in the stream as silent. A resume is no event there, unless it follows that
 * report or the cluster's version is below 10.
 */
kestrel_polled kestrel_gateway_poll(kestrel_gateway *gateway, kestrel_outcome *outcome);

/* After KESTREL_IDLE: sleeps until the relay has news, for at most that long and at most 10 ms. */
void kestrel_gateway_wait(kestrel_gateway *gateway, uint32_t timeout_us);

/* The stream reports the gateway as closed. Messages that have had no outcome are unknown. NULL is ignored. */
void kestrel_gateway_close(kestrel_gateway *gateway);

/* ---- Subscribing ---- */

typedef struct kestrel_subscriber kestrel_subscriber;

typedef enum kestrel_from {
    KESTREL_FROM_START = 0,    /* the oldest message that is kept */
    KESTREL_FROM_LIVE = 1,     /* whatever is committed next */
    KESTREL_FROM_POSITION = 2, /* start is a position or next_position */
    KESTREL_FROM_TIME = 3,     /* the first message stamped at or after start, in nanoseconds since 1970 */
    KESTREL_FROM_NUMBER = 4,   /* the stream's message with the number start */
    KESTREL_FROM_SEQ = 5,      /* start_client's message with the sequence number start */
    KESTREL_FROM_BOOKMARK = 6  /* after the bookmark, whose entry the filter must still pass */
} kestrel_from;

/* Both ends are included. */
typedef struct kestrel_range {
    int64_t first;
    int64_t last;
} kestrel_range;

typedef struct kestrel_read_options {
    kestrel_from from;
    int32_t start_client;
    int64_t start;
    const char *bookmark; /* from kestrel_bookmark, Java's Bookmark or `kestrel sub --bookmarks` */
    uint64_t stream_id;   /* if not 0, it fails unless the cluster serves that stream */

    /*
     * A message passes if its topic or its client ID is listed, with up to 10,000 ranges of each. With no range at
     * all, everything passes that the key may read.
     */
    const kestrel_range *topics;
    size_t topic_count;
    const kestrel_range *clients;
    size_t client_count;
    bool events;
} kestrel_read_options;

typedef enum kestrel_event {
    KESTREL_EVENT_NONE = 0,   /* the entry is a message */
    KESTREL_EVENT_OPENED = 1, /* another gateway has taken the client ID over, or a twin has joined it */
    KESTREL_EVENT_CLOSED = 2,
    KESTREL_EVENT_SILENT = 3, /* the leader has heard nothing from the gateway for gateway_timeout */
    KESTREL_EVENT_TIME = 4    /* an instant has come that a gateway asked for; its client is -1 */
} kestrel_event;

/* A message or an event. An event has no number, sequence number, topic or bytes. */
typedef struct kestrel_entry {
    int64_t position;
    int64_t next_position;
    int64_t number; /* its place among the stream's messages, counted from 1 */
    int64_t seq;
    int64_t topic;
    int64_t time_ns; /* when the leader sequenced it, since 1970 */
    int64_t age_ns;  /* about how long ago it was committed, by elapsed time */
    int32_t client;
    kestrel_event event;
    bool time_is_uncertain; /* no majority of the nodes' clocks was within two seconds of time_ns */
    const void *bytes;      /* aligned to 8, and valid until the subscriber is next polled or closed */
    size_t length;
} kestrel_entry;

/* Enough for any bookmark and its closing zero. */
#define KESTREL_BOOKMARK_BYTES 80

/* Waits until the starting place has been found, and returns NULL on a failure. */
kestrel_subscriber *kestrel_subscriber_open(const kestrel_options *options, const kestrel_read_options *read);

/* Fills in the entry if it returns one. A subscriber that is slow, or stops polling, slows nobody else. */
kestrel_polled kestrel_subscriber_poll(kestrel_subscriber *subscriber, kestrel_entry *entry);

/* As kestrel_gateway_wait. */
void kestrel_subscriber_wait(kestrel_subscriber *subscriber, uint32_t timeout_us);

/*
 * Writes where to resume after the last entry that was polled; save it together with your state. Returns false if
 * there has been none, unless the subscriber itself began from a bookmark.
 */
bool kestrel_bookmark(const kestrel_subscriber *subscriber, char text[KESTREL_BOOKMARK_BYTES]);

/* The stream that its positions belong to. Each `kestrel format` founds a new one. */
uint64_t kestrel_stream_id(const kestrel_subscriber *subscriber);

/* NULL is ignored. */
void kestrel_subscriber_close(kestrel_subscriber *subscriber);

#pragma GCC visibility pop

#ifdef __cplusplus
}
#endif

#endif
