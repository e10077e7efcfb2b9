// How long a byte of a steady stream waits from its arrival until it is durable, by way of writing.
// usage: durable DIR WRITERS MB_PER_S VARIANT...
// A variant is options joined by commas. An option's first value is its default.
//   depth=1..8      writes in flight      gap=0   the least time between two starts, in us      block=4096|512
//   tail=rewrite    the next write covers the last block again
//        copy       the same, and it waits for a second thread's synced copy of that block
//        joint      the same, but the copy is not synced by itself: one flush covers both (needs sync=fdatasync)
//        pad        each write is padded to a block and the next starts a new one
//        whole      only full blocks are written
//   sync=dsync|fdatasync|flusher|none     flusher: writes go on while another thread syncs those that are done
//                   none is NOT durable here: it stands for a device that needs no flush
//   io=threads|uring|uring-poll|aio-poll      aio-poll: Linux's native AIO, in which fdatasync is polled for too
//   file=prewritten|fallocated   pages=huge|small   idle=spin|sleep (the copier)
//   awake=CPU       each writing thread gets a core of its own, which a thread of the idle class keeps from halting;
//                   so is that CPU, which should be the one that takes the disk's interrupts (/proc/interrupts)
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/futex.h>
#include <linux/io_uring.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#include "probe.h"

enum {
    FRAME = 136,
    FILE_BYTES = 128 << 20,
    MOST = 2 << 20,
    WRITES = 1 << 18,
    SAMPLES = 50000,
    WARM = 30000000,
    RUN = 280000000
};
typedef struct {
    _Alignas(128) pthread_spinlock_t lock;
    int file, copy_file;
    _Atomic int copying;
    long taken, offset, last_start, count, bytes;
    struct {
        _Atomic long end, began, done;
    } * writes;
} Writer;

static Writer writers[3];
static const char *variant;
static char *buffer;
static long start, depth, gap, block, file_bytes;
static int pad, whole, copy, joint, datasync, sleeps, polls;
static _Atomic int over;
static double per_ns;

static long least(long a, long b) { return a < b ? a : b; }
static int has(const char *word) { return strstr(variant, word) != NULL; }
static long number(const char *name, long otherwise) {
    char *at = strstr(variant, name);
    return at ? atol(at + strlen(name)) : otherwise;
}
static void await(_Atomic int *word, int value) {
    while (*word != value && !over)
        sleeps ? (void)syscall(SYS_futex, word, FUTEX_WAIT_PRIVATE, !value, &(struct timespec){0, 9000000})
               : (void)sched_yield();
}
static void tell(_Atomic int *word, int value) {
    *word = value;
    if (sleeps)
        syscall(SYS_futex, word, FUTEX_WAKE_PRIVATE, 2);
}

// Takes what has arrived. Returns the write's number, or -1 if there is nothing to write yet.
static long take(Writer *w, long *offset, long *bytes) {
    if (pthread_spin_trylock(&w->lock))
        return -1;
    long t = now(), to = least((long)((t - start) * per_ns) / FRAME * FRAME, w->taken + MOST - 8192), n = -1;
    if (whole)
        to &= -block;
    if (to > w->taken && t - w->last_start >= gap) {
        long from = pad ? w->taken : w->taken & -block;
        *bytes = (to - from + block - 1) & -block, *offset = (pad ? w->offset : from) % (file_bytes - MOST);
        w->offset += *bytes, w->bytes += *bytes, w->taken = to, w->last_start = t;
        n = w->count++;
        w->writes[n].end = to;
        w->writes[n].began = t;
        must(w->count < WRITES, "too many writes");
    }
    pthread_spin_unlock(&w->lock);
    return n;
}

static void *by_thread(void *arg) {
    for (Writer *w = arg; now() < start + RUN;) {
        long offset, bytes, n = take(w, &offset, &bytes);
        if (n < 0) {
            sched_yield();
            continue;
        }
        if (copy || joint)
            tell(&w->copying, 1);
        must(pwrite(w->file, buffer, bytes, offset) == bytes, "pwrite");
        if (joint)
            await(&w->copying, 0);
        if (datasync)
            must(!fdatasync(w->file), "fdatasync");
        w->writes[n].done = now();
        await(&w->copying, 0);
    }
    return NULL;
}

static void *copier(void *arg) {
    Writer *w = arg;
    for (int slot = 0; await(&w->copying, 1), !over; slot ^= 1, tell(&w->copying, 0)) {
        must(pwrite(w->copy_file, buffer, 4096, FILE_BYTES + slot * 4096) > 0, "copy");
        if (datasync && !joint)
            must(!fdatasync(w->copy_file), "fdatasync");
    }
    return NULL;
}

static void *flusher(void *arg) {
    Writer *w = arg;
    for (long from = 0, to = 0; !over || from < w->count; sched_yield()) {
        while (w->writes[to].done)
            to++;
        if (to > from)
            must(!fdatasync(w->file), "fdatasync");
        for (long t = now(); from < to;)
            w->writes[from++].done = t;
    }
    return NULL;
}

static void *by_ring(void *arg) {
    Writer *w = arg;
    struct io_uring_params p = {.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN};
    int ring = syscall(SYS_io_uring_setup, 16, &p), flying = 0;
    must(ring >= 0, "io_uring_setup");
    char *r = mmap(0, p.cq_off.cqes + p.cq_entries * 16, 3, MAP_SHARED, ring, IORING_OFF_SQ_RING);
    struct io_uring_sqe *sqes = mmap(0, 16 * 64, 3, MAP_SHARED, ring, IORING_OFF_SQES);
    _Atomic unsigned *sq = (void *)r + p.sq_off.tail, *head = (void *)r + p.cq_off.head,
                     *cq = (void *)r + p.cq_off.tail;
    for (int i = 0; i < 16; i++)
        ((unsigned *)(r + p.sq_off.array))[i] = i;
    while (now() < start + RUN || flying) {
        long offset, bytes, n = flying < depth && now() < start + RUN ? take(w, &offset, &bytes) : -1;
        if (n >= 0)
            sqes[*sq % 16] = (struct io_uring_sqe){.opcode = IORING_OP_WRITE,
                                                   .fd = w->file,
                                                   .off = offset,
                                                   .addr = (long)buffer,
                                                   .len = bytes,
                                                   .user_data = n},
                       flying++, ++*sq;
        syscall(SYS_io_uring_enter, ring, n >= 0, !polls && flying == depth, IORING_ENTER_GETEVENTS, NULL, 0);
        if (*head == *cq)
            sched_yield(); // the kernel's worker that flushes may need this core
        for (; *head != *cq; flying--, ++*head) {
            struct io_uring_cqe *c = (struct io_uring_cqe *)(r + p.cq_off.cqes) + *head % p.cq_entries;
            must(c->res > 0, "io_uring write");
            if (datasync)
                must(!fdatasync(w->file), "fdatasync");
            w->writes[c->user_data].done = now();
        }
    }
    close(ring);
    return NULL;
}

static void run_aio(aio_context_t context, struct iocb *request) {
    struct io_event event;
    must(syscall(SYS_io_submit, context, 1, &request) == 1, "io_submit");
    while (syscall(SYS_io_getevents, context, 0, 1, &event, &(struct timespec){0}) < 1)
        sched_yield();
    must(event.res == (long)request->aio_nbytes, "aio");
}

static void *by_aio(void *arg) {
    aio_context_t context = 0;
    must(!syscall(SYS_io_setup, 1, &context), "io_setup");
    for (Writer *w = arg; now() < start + RUN;) {
        long offset, bytes, n = take(w, &offset, &bytes);
        if (n < 0)
            continue;
        run_aio(context, &(struct iocb){.aio_lio_opcode = IOCB_CMD_PWRITE,
                                        .aio_fildes = w->file,
                                        .aio_buf = (long)buffer,
                                        .aio_nbytes = bytes,
                                        .aio_offset = offset});
        if (datasync)
            run_aio(context, &(struct iocb){.aio_lio_opcode = IOCB_CMD_FDSYNC, .aio_fildes = w->file});
        w->writes[n].done = now();
    }
    return NULL;
}

static void *keep_awake(void *arg) {
    (void)arg;
    sched_setscheduler(0, SCHED_IDLE, &(struct sched_param){0});
    while (!over)
        sched_yield();
    return NULL;
}

static pthread_t spawn(void *(*run)(void *), void *arg, int cpu) {
    pthread_t t;
    cpu_set_t set = {0};
    pthread_create(&t, NULL, run, arg);
    if (has("awake="))
        CPU_SET(cpu, &set), pthread_setaffinity_np(t, sizeof set, &set);
    return t;
}

// How long this machine's cores have waited for their host's, in ms.
static long stolen(void) {
    long ticks = 0;
    FILE *f = fopen("/proc/stat", "r");
    must(fscanf(f, "cpu %*d %*d %*d %*d %*d %*d %*d %ld", &ticks) == 1, "/proc/stat"), fclose(f);
    return ticks * 10;
}

static void print(const char *name, long *waits, long n) {
    qsort(waits, n, 8, ascending);
    printf("  %s %4ld /%5ld", name, waits[n / 2] / 1000, waits[n * 99 / 100] / 1000);
}

// A byte is durable once its write and all before it are done.
static void report(int count) {
    static long each[3 * SAMPLES], second[SAMPLES], third[SAMPLES];
    long first = WARM * per_ns, last = RUN * per_ns, writes = 0, bytes = 0, took = 0;
    for (int i = 0; i < count; i++)
        last = least(last, writers[i].taken);
    for (int i = 0; i < count; i++) {
        Writer *w = &writers[i];
        for (long s = 0, n = 0, done = w->writes[0].done; s < SAMPLES; s++) {
            long at = (first + (last - first) * s / SAMPLES) / FRAME * FRAME;
            while (n + 1 < w->count && w->writes[n].end < at)
                if (w->writes[++n].done > done)
                    done = w->writes[n].done;
            each[i * SAMPLES + s] = done - start - at / per_ns;
        }
        for (long n = 0; n < w->count; n++)
            took += w->writes[n].done - w->writes[n].began;
        writes += w->count, bytes += w->bytes;
    }
    for (int s = 0; count == 3 && s < SAMPLES; s++) {
        long three[] = {each[s], each[SAMPLES + s], each[2 * SAMPLES + s]};
        qsort(three, 3, 8, ascending), second[s] = three[1], third[s] = three[2];
    }
    printf("%d x %3.0f %-46s write %4ld us, x%.2f bytes; p50 / p99", count, per_ns * 1000, variant,
           took / writes / 1000, 1.0 * bytes / count / last);
    print("each", each, count * SAMPLES);
    if (count == 3)
        print("2 of 3", second, SAMPLES), print("all", third, SAMPLES);
}

int main(int argc, char **argv) {
    must(argc > 4 && atoi(argv[2]) <= 3, "usage");
    int count = atoi(argv[2]);
    char written[3][512], fresh[512], *huge = aligned_alloc(MOST, MOST), *small = aligned_alloc(4096, MOST);
    per_ns = atof(argv[3]) / 1000;
    madvise(huge, MOST, MADV_HUGEPAGE), madvise(small, MOST, MADV_NOHUGEPAGE);
    for (int i = 0; i < MOST; i++)
        huge[i] = small[MOST - 1 - i] = rand();
    snprintf(fresh, sizeof fresh, "%s/durable-fresh", argv[1]);
    for (int i = 0; i < count; i++) {
        snprintf(written[i], sizeof *written, "%s/durable-%d", argv[1], i);
        int file = open(written[i], O_WRONLY | O_CREAT | O_DIRECT, 0644);
        for (long at = 0; at <= FILE_BYTES; at += MOST)
            must(pwrite(file, huge, MOST, at) == MOST, "fill");
        fsync(file), close(file);
    }
    for (int v = 4; v < argc; v++) {
        variant = argv[v], depth = least(number("depth=", 1), 8), gap = number("gap=", 0) * 1000,
        block = number("block=", 4096);
        pad = has("=pad"), whole = has("=whole"), copy = has("=copy"), joint = has("=joint"),
        datasync = has("=fdatasync");
        sleeps = has("=sleep"), polls = has("-poll"), buffer = has("=small") ? small : huge, over = 0;
        must(depth == 1 || pad || whole, "writes in flight need distinct blocks");
        must(!has("=uring") || !(copy || joint), "io_uring goes with no copy");
        int flags = O_WRONLY | O_DIRECT | (datasync || has("=none") || has("=flusher") ? 0 : O_DSYNC), threads = 0,
            fallocated = has("=fallocated");
        file_bytes = fallocated ? 1L << 30 : FILE_BYTES;
        pthread_t thread[24], other[40];
        long others = 0, cpu = 0, before = stolen();
        for (int i = 0; i < count; i++) {
            Writer *w = &writers[i];
            *w = (Writer){.file = open(fallocated ? fresh : written[i], flags | O_CREAT, 0644),
                          .copy_file = open(written[i], flags),
                          .writes = w->writes ?: malloc(WRITES * 24)};
            memset(w->writes, 0, WRITES * 24), pthread_spin_init(&w->lock, 0);
            if (fallocated)
                unlink(fresh), must(!posix_fallocate(w->file, 0, file_bytes), "fallocate"), fsync(w->file);
        }
        start = now() + 5000000;
        for (int i = 0; i < count; i++) {
            for (int d = 0; d < (has("=uring") ? 1 : depth); d++)
                thread[threads++] = spawn(has("=uring") ? by_ring
                                          : has("=aio") ? by_aio
                                                        : by_thread,
                                          &writers[i], ++cpu);
            if (has("=flusher"))
                other[others++] = spawn(flusher, &writers[i], ++cpu);
            if (copy || joint)
                other[others++] = spawn(copier, &writers[i], ++cpu);
        }
        for (; has("awake=") && cpu >= 0; cpu--)
            other[others++] = spawn(keep_awake, NULL, cpu ?: number("awake=", 0));
        while (threads)
            pthread_join(thread[--threads], NULL);
        over = 1;
        while (others)
            pthread_join(other[--others], NULL);
        for (int i = 0; i < count; i++)
            close(writers[i].file), close(writers[i].copy_file);
        report(count), printf("  stolen %ld ms\n", stolen() - before), fflush(stdout);
    }
    for (int i = 0; i < count; i++)
        unlink(written[i]);
}
