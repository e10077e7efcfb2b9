#define _GNU_SOURCE
#include "link.h"

#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/xattr.h>
#include <unistd.h>

#define SECOND_NS (1000 * MILLISECOND_NS)
#define DEFAULT_TIMEOUT_MS 5000
/* A relay shows its pulse every 10 ms. The program is told once that is this old, unless behind_after is less. */
#define STALL_NS (500 * MILLISECOND_NS)
/* While the pulse is older than this, the socket is looked at this often. */
#define LOOK_NS (50 * MILLISECOND_NS)
/* A relay that has been given a region and has not begun it in this time has no room, or has mislaid it. */
#define UNCLAIMED_NS SECOND_NS
/* Each poll must lead to the next within this, to notice timeouts and a dead relay. */
#define MAX_WAIT_US 10000
#define MAX_KEY_BYTES (512 << 10)
/* As in linux/futex.h, which a toolchain for musl may lack. */
enum { FUTEX_WAIT, FUTEX_WAKE };

/* strerror_r returns the text in glibc, and elsewhere a status. */
static const char *describe(int error, char *text, size_t bytes) {
#ifdef __GLIBC__
    return strerror_r(error, text, bytes);
#else
    return strerror_r(error, text, bytes) == 0 ? text : "unknown error";
#endif
}

static void set_obstacle(struct link *link, const char *what, int error) {
    char reason[128];
    snprintf(link->obstacle, sizeof link->obstacle, "%s %s (%s); check `kestrel relay --c-socket`.", what, link->path,
             describe(error, reason, sizeof reason));
}

/* Processes in different time namespaces agree on the boot clock once each has left its offset out. */
static int64_t read_clock_offset_ns(void) {
    FILE *file = fopen("/proc/self/timens_offsets", "re");
    long long seconds = 0;
    long long nanoseconds = 0;
    if (file != NULL) {
        char line[128];
        while (fgets(line, sizeof line, file) != NULL &&
               sscanf(line, "boottime %lld %lld", &seconds, &nanoseconds) < 2) {
        }
        fclose(file);
    }
    return seconds * SECOND_NS + nanoseconds;
}

int64_t kestrel_link_now_ns(const struct link *link) {
    struct timespec now;
    clock_gettime(CLOCK_BOOTTIME, &now);
    return now.tv_sec * SECOND_NS + now.tv_nsec - link->clock_offset_ns;
}

/* ---- Attaching ---- */

static bool is_own_group(gid_t group) {
    int count = getgroups(0, NULL);
    gid_t *groups = count > 0 ? calloc((size_t)count, sizeof *groups) : NULL;
    bool is_own = getegid() == group;
    for (count = groups == NULL ? 0 : getgroups(count, groups); count > 0; count--) {
        is_own |= groups[count - 1] == group;
    }
    free(groups);
    return is_own;
}

/* The last number in the first line of that file, or the fallback. */
static unsigned long last_number_in(const char *path, unsigned long fallback) {
    FILE *file = fopen(path, "re");
    char line[128];
    unsigned long number = fallback;
    if (file != NULL) {
        if (fgets(line, sizeof line, file) != NULL) {
            const char *space = strrchr(line, ' ');
            number = strtoul(space != NULL ? space : line, NULL, 10);
        }
        fclose(file);
    }
    return number;
}

/* In a user namespace, every ID that it does not map reads as the overflow ID, which therefore names nobody. */
static bool names_somebody(unsigned long id, const char *map, const char *overflow) {
    return last_number_in(map, UINT32_MAX) == UINT32_MAX || id != last_number_in(overflow, 65534);
}

/* Whether the kernel lets only that folder's owner and group in, so that getting in shows this user to be either. */
static bool admits_only_members(int folder, const struct stat *status) {
    char path[32];
    snprintf(path, sizeof path, "/proc/self/fd/%d", folder);
    return (status->st_mode & S_IRWXO) == 0 && getxattr(path, "system.posix_acl_access", NULL, 0) < 0 &&
           (errno == ENODATA || errno == ENOTSUP);
}

/*
 * Whoever listens gets the key, and anybody can make a folder in /tmp or /dev/shm. So the folder must be this user's
 * or root's, or be shared with one of this user's groups, which only a member can do.
 */
static bool is_trusted(int folder, const struct stat *status) {
    bool is_owned = (status->st_uid == geteuid() || status->st_uid == 0) &&
                    names_somebody(status->st_uid, "/proc/self/uid_map", "/proc/sys/kernel/overflowuid");
    bool is_member = names_somebody(status->st_gid, "/proc/self/gid_map", "/proc/sys/kernel/overflowgid")
                         ? is_own_group(status->st_gid)
                         : admits_only_members(folder, status);
    return (status->st_mode & S_IWOTH) == 0 && (is_owned || ((status->st_mode & S_IRGRP) != 0 && is_member));
}

static bool identify(int folder, const char *path, struct socket_identity *identity) {
    struct stat status;
    if (fstatat(folder, path, &status, 0) != 0) {
        return false;
    }
    *identity = (struct socket_identity){status.st_dev, status.st_ino, status.st_ctim};
    return true;
}

static bool is_same_socket(const struct socket_identity *one, const struct socket_identity *other) {
    return one->device == other->device && one->inode == other->inode && one->changed.tv_sec == other->changed.tv_sec &&
           one->changed.tv_nsec == other->changed.tv_nsec;
}

/* Connects to that path if it leads to that socket, both before and afterwards. Otherwise it sets errno. */
static bool connect_by(int handover, const char *path, const struct socket_identity *identity) {
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    struct socket_identity before;
    struct socket_identity after;
    if (strlen(path) >= sizeof address.sun_path) {
        errno = ENAMETOOLONG;
        return false;
    }
    memcpy(address.sun_path, path, strlen(path));
    errno = ESTALE;
    return identify(AT_FDCWD, path, &before) && is_same_socket(&before, identity) &&
           connect(handover, (struct sockaddr *)&address, sizeof address) == 0 && identify(AT_FDCWD, path, &after) &&
           is_same_socket(&after, identity);
}

/*
 * The folder is named by its descriptor, so that it is the one that was checked, and since an address has room for only
 * 107 bytes of a path. That takes /proc, without which the path itself must do.
 */
static int connect_in(struct link *link, int folder, const char *name, struct socket_identity *identity) {
    char by_descriptor[128];
    struct stat status;
    if (fstat(folder, &status) != 0 || !is_trusted(folder, &status)) {
        set_obstacle(link, "Another user could have made the folder of", EPERM);
        return -1;
    }
    snprintf(by_descriptor, sizeof by_descriptor, "/proc/thread-self/fd/%d/%s", folder, name);
    bool has_proc = access(by_descriptor, F_OK) == 0;
    int handover = socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
    if (handover >= 0 && identify(folder, name, identity) &&
        connect_by(handover, has_proc ? by_descriptor : link->path, identity)) {
        return handover;
    }
    set_obstacle(link,
                 errno == ENAMETOOLONG && !has_proc ? "Unless /proc is mounted, no relay can be reached at"
                                                    : "No relay can be reached at",
                 errno);
    if (handover >= 0) {
        close(handover);
    }
    return -1;
}

static int connect_to_relay(struct link *link, struct socket_identity *identity) {
    char parent[4096];
    const char *slash = strrchr(link->path, '/');
    snprintf(parent, sizeof parent, "%.*s/", (int)(slash - link->path), link->path);
    int folder = open(parent, O_PATH | O_DIRECTORY | O_CLOEXEC);
    if (folder < 0) {
        set_obstacle(link, "No relay can be reached at", errno);
        return -1;
    }
    int handover = connect_in(link, folder, slash + 1, identity);
    close(folder);
    return handover;
}

/* Beyond this limit the kernel would kill the program with SIGXFSZ. */
static bool may_make_file(void) {
    struct rlimit limit;
    return getrlimit(RLIMIT_FSIZE, &limit) != 0 || limit.rlim_cur >= sizeof(struct region);
}

/*
 * Makes the next region's file, with the unanswered offers. The relay takes only a file that cannot be cut short, and
 * then forbids any further mapping of it for writing.
 */
static bool prepare_file(const struct link *link, int file) {
    if (file < 0 || fallocate(file, 0, 0, sizeof(struct region)) != 0 || fcntl(file, F_ADD_SEALS, F_SEAL_SHRINK) != 0) {
        return false;
    }
    size_t bytes = sizeof link->region->large_ring;
    return link->offered == link->hello.first_offer ||
           pwrite(file, link->region->large_ring, bytes, offsetof(struct region, large_ring)) == (ssize_t)bytes;
}

/* The relay tells the regions that are on their way apart by name. */
static bool pass_file(int handover, int file) {
    struct stat status;
    char name[32];
    if (fstat(file, &status) != 0) {
        return false;
    }
    struct iovec text = {name, (size_t)snprintf(name, sizeof name, "%llu", (unsigned long long)status.st_ino)};
    alignas(struct cmsghdr) char control[CMSG_SPACE(sizeof file)] = {0};
    struct msghdr message = {
        .msg_iov = &text, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
    struct cmsghdr *rights = CMSG_FIRSTHDR(&message);
    *rights = (struct cmsghdr){.cmsg_len = CMSG_LEN(sizeof file), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    memcpy(CMSG_DATA(rights), &file, sizeof file);
    return sendmsg(handover, &message, MSG_NOSIGNAL) >= 0;
}

static void fill(const struct link *link, int64_t now_ns) {
    struct region *region = link->region;
    region->version = REGION_VERSION;
    region->polled_ns = now_ns;
    region->offered = link->offered;
    memcpy(region->small_ring, &link->hello, sizeof link->hello);
    memcpy(region->small_ring + sizeof link->hello, link->hello_tail, link->hello_tail_bytes);
}

static void wake(_Atomic uint64_t *position) { syscall(SYS_futex, position, FUTEX_WAKE, 1); }

static void close_handover(struct link *link) {
    if (link->handover >= 0) {
        close(link->handover);
        link->handover = -1;
    }
}

static void end_session(struct link *link, enum library_state state) {
    close_handover(link);
    if (link->region != NULL) {
        link->region->library_state = state;
        wake(&link->region->offered);
    }
}

/*
 * The new region takes the old one's addresses, so that a resume fits in whatever limits on memory the opening met.
 * The kernel checks the limit on locked memory before it lets the old one go.
 */
static bool map_in_place(struct link *link, int file) {
    /* The old session must have stopped before the new one can begin. */
    end_session(link, LIBRARY_MOVED);
    int flags = MAP_SHARED | MAP_POPULATE | (link->region == NULL ? 0 : MAP_FIXED);
    void *region = mmap(link->region, sizeof(struct region), PROT_READ | PROT_WRITE, flags, file, 0);
    if (region == MAP_FAILED && errno == EAGAIN && link->region != NULL) {
        munlock(link->region, sizeof(struct region));
        region = mmap(link->region, sizeof(struct region), PROT_READ | PROT_WRITE, flags, file, 0);
    }
    if (region == MAP_FAILED) {
        return false;
    }
    link->region = region;
    link->consumed = link->produced = 0;
    link->is_open = false;
    return true;
}

/* After a failure the link still has a region with the unanswered messages, which no relay serves. */
static void attach(struct link *link, int64_t now_ns) {
    struct socket_identity identity;
    if (!may_make_file()) {
        snprintf(link->obstacle, sizeof link->obstacle,
                 "The memory that is shared with the relay counts as a file of %zu bytes; raise `ulimit -f`.",
                 sizeof(struct region));
        link->ended_by = link->region == NULL ? KESTREL_CAUSE_OTHER : KESTREL_CAUSE_NONE;
        return;
    }
    int handover = connect_to_relay(link, &identity);
    if (handover < 0) {
        return;
    }
    int file = memfd_create("kestrel", MFD_CLOEXEC | MFD_ALLOW_SEALING);
    bool is_mapped = prepare_file(link, file) && map_in_place(link, file);
    if (is_mapped) {
        fill(link, now_ns);
    }
    if (is_mapped && pass_file(handover, file)) {
        link->handover = handover;
        link->relay = identity;
        link->attached_ns = now_ns;
        link->obstacle[0] = '\0';
    } else {
        set_obstacle(link, "No memory can be shared with the relay at", errno);
        close(handover);
    }
    if (file >= 0) {
        close(file);
    }
}

/* A relay that is only slow is waited for, since the next session would be at the same relay. */
static bool must_attach(struct link *link, int64_t now_ns) {
    struct socket_identity now;
    char ignored;
    if (link->region == NULL) {
        return true;
    }
    if (identify(AT_FDCWD, link->path, &now) && !is_same_socket(&now, &link->relay)) {
        return true;
    }
    if (link->region->pulse_ns != 0) {
        return link->region->is_dropped;
    }
    if (link->handover >= 0 && recv(link->handover, &ignored, 1, 0) < 0 && errno == EAGAIN) {
        link->attached_ns = now_ns;
        return false;
    }
    close_handover(link);
    return now_ns - link->attached_ns > UNCLAIMED_NS;
}

static bool has_stalled(const struct link *link, int64_t now_ns, int64_t limit_ns) {
    return link->region == NULL || link->region->is_dropped || now_ns - link->region->pulse_ns > limit_ns;
}

/* ---- Polling ---- */

int64_t kestrel_link_begin_poll(struct link *link) {
    int64_t now_ns = kestrel_link_now_ns(link);
    if (link->region != NULL) {
        atomic_store_explicit(&link->region->first_offer, link->hello.first_offer, memory_order_relaxed);
        /* Only now, as the caller may have been reading the last record until this call. */
        atomic_store_explicit(&link->region->consumed, link->consumed, memory_order_release);
        if (now_ns - link->polled_ns > MILLISECOND_NS) {
            link->polled_ns = now_ns;
            atomic_store_explicit(&link->region->polled_ns, now_ns, memory_order_relaxed);
        }
    }
    return now_ns;
}

static const struct record *next_record(struct link *link) {
    struct region *region = link->region;
    if (region == NULL || link->ended_by != KESTREL_CAUSE_NONE) {
        return NULL;
    }
    if (link->consumed == link->produced) {
        link->produced = atomic_load_explicit(&region->produced, memory_order_acquire);
        if (link->consumed == link->produced) {
            return NULL;
        }
    }
    const void *at = link->hello.role == ROLE_SUBSCRIBER ? region->large_ring + link->consumed % LARGE_RING_BYTES
                                                         : region->small_ring + link->consumed % SMALL_RING_BYTES;
    return at;
}

const struct record *kestrel_link_peek(struct link *link) {
    const struct record *record;
    while ((record = next_record(link)) != NULL && (record->kind == RECORD_ENDED || record->kind == RECORD_OBSTACLE)) {
        snprintf(link->obstacle, sizeof link->obstacle, "%.*s", (int)(record->length - sizeof *record),
                 (const char *)(record + 1));
        link->lacks_source = link->obstacle[0] != '\0';
        link->ended_by = record->kind == RECORD_ENDED ? (kestrel_cause)record->detail : KESTREL_CAUSE_NONE;
        kestrel_link_consume(link, record);
    }
    if (record != NULL && record->kind == RECORD_OPENED) {
        link->has_ever_opened = link->is_open = true;
        link->lacks_source = false;
        link->obstacle[0] = '\0';
        close_handover(link);
    }
    return record;
}

static bool is_served(const struct link *link, int64_t now_ns) {
    return link->is_open && !link->lacks_source && !has_stalled(link, now_ns, link->stall_ns);
}

bool kestrel_link_has_resumed(struct link *link, int64_t now_ns) {
    bool has_resumed = link->is_interrupted && is_served(link, now_ns);
    link->is_interrupted &= !has_resumed;
    return has_resumed;
}

static void attach_if_due(struct link *link, int64_t now_ns) {
    if (now_ns < link->look_due_ns || !has_stalled(link, now_ns, LOOK_NS)) {
        return;
    }
    link->look_due_ns = now_ns + LOOK_NS;
    /* The relay may have written its last words since the ring was found empty. */
    if (!must_attach(link, now_ns) || next_record(link) != NULL) {
        return;
    }
    if (!link->has_ever_opened && link->hello.role != ROLE_SUBSCRIBER && link->region != NULL &&
        link->region->pulse_ns != 0) {
        /* That opening may have won, and been fenced since. A second would then fence its successor. */
        link->ended_by = KESTREL_CAUSE_TIMED_OUT;
        snprintf(link->obstacle, sizeof link->obstacle,
                 "The relay stopped during the opening, and whoever had the client ID may have been fenced.");
        return;
    }
    attach(link, now_ns);
}

kestrel_polled kestrel_link_tend(struct link *link, int64_t now_ns) {
    if (link->ended_by != KESTREL_CAUSE_NONE) {
        kestrel_fail(link->ended_by, "%s", link->obstacle);
        return KESTREL_ENDED;
    }
    attach_if_due(link, now_ns);
    if (link->is_interrupted || is_served(link, now_ns)) {
        return KESTREL_IDLE;
    }
    link->is_interrupted = true;
    if (link->obstacle[0] != '\0') {
        kestrel_fail(KESTREL_CAUSE_TIMED_OUT, "%s", link->obstacle);
    } else {
        kestrel_fail(KESTREL_CAUSE_TIMED_OUT, "The relay at %s is not serving this client; check that it runs.",
                     link->path);
    }
    return KESTREL_INTERRUPTED;
}

/*
 * A fence between the store and the load would cost each message a round trip to the relay's core. Without one a
 * wake-up can be missed only while the kernel has yet to compare the position, and the relay sleeps for 10 ms at most.
 */
void kestrel_link_publish(struct link *link) {
    struct region *region = link->region;
    atomic_store_explicit(&region->offered, link->offered, memory_order_release);
    if (atomic_load_explicit(&region->relay_sleeps, memory_order_relaxed) != 0) {
        region->relay_sleeps = 0;
        wake(&region->offered);
    }
}

void kestrel_link_wait(struct link *link, uint32_t timeout_us) {
    struct timespec patience = {0, 1000L * (timeout_us < MAX_WAIT_US ? timeout_us : MAX_WAIT_US)};
    if (link->region == NULL) {
        nanosleep(&patience, NULL);
        return;
    }
    link->region->library_sleeps = 1;
    /* The futex is the position's low half, on these little-endian hosts. */
    syscall(SYS_futex, &link->region->produced, FUTEX_WAIT, (uint32_t)link->consumed, &patience);
    link->region->library_sleeps = 0;
}

/* ---- Opening and closing ---- */

static bool read_key(const char *path, char *text, uint32_t *bytes) {
    char reason[128];
    int file = open(path, O_RDONLY | O_CLOEXEC);
    ssize_t count = -1;
    while (file >= 0 && (count = read(file, text + *bytes, MAX_KEY_BYTES - *bytes)) > 0) {
        *bytes += (uint32_t)count;
    }
    int error = count < 0 ? errno : *bytes == MAX_KEY_BYTES ? EFBIG : 0;
    if (file >= 0) {
        close(file);
    }
    return error == 0 ||
           kestrel_fail(KESTREL_CAUSE_INVALID, "Cannot read the key %s (%s); name one from `kestrel key add`.", path,
                        describe(error, reason, sizeof reason));
}

static bool compose_hello(struct link *link, const char *key_file, const kestrel_range *topics,
                          const kestrel_range *clients) {
    size_t topic_bytes = link->hello.topic_count * sizeof *topics;
    size_t range_bytes = topic_bytes + link->hello.client_count * sizeof *clients;
    char *tail = link->hello_tail = malloc(range_bytes + MAX_KEY_BYTES);
    if (tail == NULL) {
        return kestrel_fail(KESTREL_CAUSE_OTHER, "This process is out of memory.");
    }
    if (topic_bytes > 0) {
        memcpy(tail, topics, topic_bytes);
    }
    if (range_bytes > topic_bytes) {
        memcpy(tail + topic_bytes, clients, range_bytes - topic_bytes);
    }
    bool has_key = read_key(key_file, tail + range_bytes, &link->hello.key_bytes);
    link->hello_tail_bytes = range_bytes + link->hello.key_bytes;
    return has_key;
}

/* Links are not resolved, since a relay's folder may be made anew. Returns null and sets errno on a failure. */
static char *make_absolute(const char *path) {
    if (path[0] == '/') {
        return strdup(path);
    }
    char *folder = getcwd(NULL, 0);
    char *whole = NULL;
    if (folder != NULL && asprintf(&whole, "%s/%s", folder, path) < 0) {
        whole = NULL;
    }
    free(folder);
    return whole;
}

bool kestrel_link_open(struct link *link, const kestrel_options *options, const kestrel_range *topics,
                       const kestrel_range *clients) {
    link->handover = -1;
    if (options == NULL || options->relay == NULL || options->key_file == NULL) {
        return kestrel_fail(KESTREL_CAUSE_INVALID, "The options must name the relay's socket and a key file.");
    }
    link->path = make_absolute(options->relay);
    if (link->path == NULL) {
        char reason[128];
        return kestrel_fail(KESTREL_CAUSE_OTHER, "Cannot tell where the relay's socket %s is (%s).", options->relay,
                            describe(errno, reason, sizeof reason));
    }
    link->timeout_ns = (options->timeout_ms == 0 ? DEFAULT_TIMEOUT_MS : options->timeout_ms) * MILLISECOND_NS;
    link->stall_ns = STALL_NS;
    link->clock_offset_ns = read_clock_offset_ns();
    link->look_due_ns = INT64_MIN;
    if (link->hello.role != ROLE_SUBSCRIBER) {
        link->hello.began_ns = kestrel_link_now_ns(link);
        link->hello.timeout_ns = link->timeout_ns;
    }
    if (!compose_hello(link, options->key_file, topics, clients)) {
        return false;
    }
    int64_t deadline_ns = kestrel_link_now_ns(link) + link->timeout_ns;
    while (kestrel_link_peek(link) == NULL) {
        int64_t now_ns = kestrel_link_begin_poll(link);
        if (link->ended_by != KESTREL_CAUSE_NONE) {
            return kestrel_fail(link->ended_by, "%s", link->obstacle);
        }
        if (now_ns >= deadline_ns) {
            return link->obstacle[0] != '\0'
                       ? kestrel_fail(KESTREL_CAUSE_TIMED_OUT, "%s", link->obstacle)
                       : kestrel_fail(KESTREL_CAUSE_TIMED_OUT, "The relay at %s does not answer; check that it runs.",
                                      link->path);
        }
        attach_if_due(link, now_ns);
        kestrel_link_wait(link, MAX_WAIT_US);
    }
    return true;
}

void kestrel_link_close(struct link *link) {
    end_session(link, LIBRARY_CLOSED);
    if (link->region != NULL) {
        munmap(link->region, sizeof *link->region);
    }
    if (link->hello_tail != NULL) {
        explicit_bzero(link->hello_tail, link->hello_tail_bytes);
    }
    free(link->hello_tail);
    free(link->path);
}
