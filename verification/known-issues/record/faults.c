/* Disk and network faults for one unchanged process, steered through a mapped file ($FAULT_FILE).
 * The node looks its libc functions up with dlsym, so that is what is wrapped. Only files under $FAULT_DIR are touched. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdint.h>
#include <sys/syscall.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

/* Words of the file. A cut is a range of destination ports, and the size above which a datagram to them is dropped. */
enum { SYNC_US, TEAR, HANG, FAIL_SYNC, FAIL_WRITE, FAIL_READ, BAD_FROM, BAD_TO, STORE_HANG, STORE_US, STORE_FAIL, CUTS = 16, MAX_CUTS = 16, BAD_NAME = 128 };
static volatile int64_t *ctl;
static const char *dir, *store;
#define FDS 4096
static char ours[FDS], names[FDS][40];
static struct held { void *bytes; size_t n; off_t at; } held[FDS];

__attribute__((constructor)) static void init(void) {
    const char *file = getenv("FAULT_FILE");
    dir = getenv("FAULT_DIR");
    store = getenv("FAULT_STORE");
    int fd = file ? open(file, O_RDWR) : -1;
    if (fd >= 0) { ctl = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0); close(fd); }
}
static int mine(int fd) { return fd >= 0 && fd < FDS && ours[fd]; }
static int settle(int fd) {
    struct held *h = &held[fd];
    int result = h->bytes && pwrite(fd, h->bytes, h->n, h->at) != (ssize_t) h->n ? -1 : 0;
    free(h->bytes); h->bytes = 0;
    return result;
}
/* Each open of a file or folder under $FAULT_STORE may wait, as on a hard NFS mount, be slow, or fail. */
static int at_store(const char *path) {
    if (!ctl || !store || strncmp(path, store, strlen(store))) return 0;
    if (ctl[STORE_US] > 0) usleep(ctl[STORE_US]);
    while (ctl[STORE_HANG]) usleep(1000);
    if (ctl[STORE_FAIL] > random() % 100) { errno = EIO; return -1; }
    return 0;
}
static int my_open(const char *path, int flags, int mode) {
    if (at_store(path)) return -1;
    int fd = open(path, flags, mode), saved = errno;
    if (fd >= 0 && fd < FDS) {
        ours[fd] = dir && !strncmp(path, dir, strlen(dir));
        snprintf(names[fd], sizeof names[fd], "%s", strrchr(path, '/') ? strrchr(path, '/') + 1 : path);
    }
    errno = saved;
    return fd;
}
static int my_close(int fd) { if (mine(fd)) { settle(fd); ours[fd] = 0; } return close(fd); }
static ssize_t my_pread(int fd, void *into, size_t n, off_t at) {
    if (mine(fd)) {
        while (ctl[HANG]) usleep(1000);
        if (ctl[FAIL_READ] > 0) { ctl[FAIL_READ]--; errno = EIO; return -1; }
        if (at < ctl[BAD_TO] && at + (off_t) n > ctl[BAD_FROM] && !strcmp(names[fd], (char *) (ctl + BAD_NAME))) { errno = EIO; return -1; }
    }
    return pread(fd, into, n, at);
}
/* With TEAR, only some sectors of a write reach the file before its sync does, so a kill is a power cut. */
static ssize_t my_pwrite(int fd, const void *from, size_t n, off_t at) {
    if (!mine(fd)) return pwrite(fd, from, n, at);
    if (ctl[FAIL_WRITE] > 0) { ctl[FAIL_WRITE]--; errno = EIO; return -1; }
    if (at <= ctl[BAD_FROM] && at + (off_t) n >= ctl[BAD_TO] && !strcmp(names[fd], (char *) (ctl + BAD_NAME))) ctl[BAD_TO] = 0;
    if (!ctl[TEAR] || !strcmp(names[fd], "spare.partial")) return pwrite(fd, from, n, at);
    if (settle(fd)) return -1;
    char *mix = aligned_alloc(4096, n), *copy = aligned_alloc(4096, n);
    memcpy(copy, from, n); memset(mix, 0, n);
    if (pread(fd, mix, n, at) < 0) memset(mix, 0, n);
    int odds = random() % 5 == 0 ? 0 : 1 << (random() % 9);
    for (size_t i = 0; i < n; i += 512) if (odds && random() % (odds + 1)) memcpy(mix + i, copy + i, 512);
    ssize_t done = pwrite(fd, mix, n, at);
    free(mix);
    held[fd] = (struct held) {copy, n, at};
    return done;
}
static int before_sync(int fd) {
    if (!mine(fd)) return 0;
    if (ctl[SYNC_US] > 0) usleep(ctl[SYNC_US]);
    while (ctl[HANG]) usleep(1000);
    if (ctl[FAIL_SYNC] > 0) { ctl[FAIL_SYNC]--; free(held[fd].bytes); held[fd].bytes = 0; errno = EIO; return -1; }
    return settle(fd);
}
static int my_fdatasync(int fd) { return before_sync(fd) ? -1 : fdatasync(fd); }
static int my_fsync(int fd) { return before_sync(fd) ? -1 : fsync(fd); }
static int is_cut(const void *to, size_t bytes) {
    int port = to ? ntohs(((const struct sockaddr_in *) to)->sin_port) : 0;
    for (int i = 0; i < MAX_CUTS; i++) {
        volatile int64_t *cut = ctl + CUTS + 3 * i;
        if (port >= cut[0] && port < cut[1] && (int64_t) bytes > cut[2]) return 1;
    }
    return 0;
}
static ssize_t my_sendto(int fd, const void *b, size_t n, int flags, const struct sockaddr *to, socklen_t len) {
    return is_cut(to, n) ? (ssize_t) n : sendto(fd, b, n, flags, to, len);
}
static int my_sendmmsg(int fd, struct mmsghdr *all, unsigned count, int flags) {
    for (unsigned i = 0; i < count; i++) {
        struct msghdr *m = &all[i].msg_hdr;
        if (!is_cut(m->msg_name, m->msg_iov[0].iov_len) && sendmmsg(fd, all + i, 1, flags) < 1) return i ? (int) i : -1;
    }
    return count;
}
/* What the JDK itself calls to list and delete. */
int open64(const char *path, int flags, ...) {
    va_list more; va_start(more, flags); int mode = va_arg(more, int); va_end(more);
    return at_store(path) ? -1 : syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
int unlink(const char *path) { return at_store(path) ? -1 : syscall(SYS_unlinkat, AT_FDCWD, path, 0); }
int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlvsym(RTLD_NEXT, "clock_gettime", "GLIBC_2.17");
    int result = real(clock, time);
    if (!result && clock == CLOCK_REALTIME && ctl) time->tv_sec += ctl[11];
    return result;
}
void *dlsym(void *handle, const char *name) {
    static void *(*real)(void *, const char *);
    if (!real) real = dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.34");
    if (!real) real = dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.2.5");
    if (!real) real = dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.17");
    if (ctl && handle != RTLD_DEFAULT && handle != RTLD_NEXT) {
#define WRAP(f) if (!strcmp(name, #f)) return (void *) my_##f;
        WRAP(open) WRAP(close) WRAP(pread) WRAP(pwrite) WRAP(fdatasync) WRAP(fsync) WRAP(sendto) WRAP(sendmmsg)
    }
    return real(handle, name);
}
