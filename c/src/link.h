/* A handle's tie to its relay: it attaches, reads the relay's records, watches its pulse, and attaches again. */
#ifndef KESTREL_LINK_H
#define KESTREL_LINK_H

#include "kestrel.h"
#include "region.h"

#include <time.h>

#define MILLISECOND_NS INT64_C(1000000)

/* Tells one relay's socket from the next one's at the same path. */
struct socket_identity {
    uint64_t device;
    uint64_t inode;
    struct timespec changed;
};

struct link {
    /* The owner keeps this up to date, so that any later relay can go on from it. */
    struct hello hello;
    void *hello_tail;
    size_t hello_tail_bytes;
    /* The end of a gateway's offers. A new region gets a copy of them. */
    uint64_t offered;

    /* Null until a relay has first been reached. */
    struct region *region;
    uint64_t consumed;
    uint64_t produced;

    int64_t timeout_ns;
    int64_t stall_ns;
    int64_t clock_offset_ns;
    int64_t polled_ns;
    int64_t look_due_ns;
    int64_t attached_ns;
    /* Absolute, as the program may change its folder. */
    char *path;
    struct socket_identity relay;
    /* Open until the relay has hung up, which says that it has the region; otherwise -1. */
    int handover;

    bool has_ever_opened;
    /* Whether the present region's session has opened. */
    bool is_open;
    bool lacks_source;
    bool is_interrupted;
    kestrel_cause ended_by;
    /* Why it has ended, or else what stands in its way; empty if nothing is known to. */
    char obstacle[MAX_TEXT_BYTES];
};

/* Sets this thread's error, and returns false. */
bool kestrel_fail(kestrel_cause cause, const char *format, ...) __attribute__((format(printf, 2, 3)));

/*
 * For a zeroed link whose hello has been filled in. It waits for the session's RECORD_OPENED, and leaves that to be
 * read. The link must be closed even if this fails.
 */
bool kestrel_link_open(struct link *link, const kestrel_options *options, const kestrel_range *topics,
                       const kestrel_range *clients);

/* Starts each poll, and returns the time. It shows the relay that the program is alive. */
int64_t kestrel_link_begin_poll(struct link *link);

/* The next record that is for the owner, or null. It stays the next until it is consumed. */
const struct record *kestrel_link_peek(struct link *link);

static inline void kestrel_link_consume(struct link *link, const struct record *record) {
    link->consumed += padded(record->length);
}

/* Gives KESTREL_RESUMED once, if an interruption has ended. That must precede the next record. */
bool kestrel_link_has_resumed(struct link *link, int64_t now_ns);

/* For when there is no record. Attaches again if that is due, and gives a notice or KESTREL_IDLE. */
kestrel_polled kestrel_link_tend(struct link *link, int64_t now_ns);

/* Publishes a gateway's offers up to link->offered. */
void kestrel_link_publish(struct link *link);

void kestrel_link_wait(struct link *link, uint32_t timeout_us);

void kestrel_link_close(struct link *link);

int64_t kestrel_link_now_ns(const struct link *link);

#endif
