// Measures how soon each kind of kernel notice tells that a process of a node's size was killed.
//
//   gcc -O2 -pthread notice.c -o notice && ./notice [ROUNDS [MEBIBYTES]]
//
// The victim has 60 threads, two of which spin, and that much private and as much shared memory.
// One observer thread waits for each notice. See journal/death-notices.md.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { PIDFD, PIPE, RESET, ICMP, FUTEX, THREAD_A, THREAD_B, EITHER, KINDS };
enum { THREADS = 60, SPINNERS = 2, MAX_ROUNDS = 1000 };

static const char *const NAMES[KINDS] = {"pidfd",
                                         "end of a pipe",
                                         "TCP reset",
                                         "ICMP port unreachable",
                                         "robust futex",
                                         "TCP reset, thread A's own",
                                         "TCP reset, thread B's own",
                                         "the first of A and B"};

static struct {
    pthread_mutex_t mutex;
    _Atomic int ready;
} * shared;
static int victims[KINDS], observers[KINDS];
static double noticed_ms[KINDS];

static double now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (double)now.tv_sec * 1e3 + (double)now.tv_nsec / 1e6;
}

static void connect_pair(int kind, int type) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    struct sockaddr *name = (struct sockaddr *)&address;
    socklen_t length = sizeof address;
    victims[kind] = socket(AF_INET, type, 0);
    observers[kind] = socket(AF_INET, type, 0);
    if (bind(victims[kind], name, length) || getsockname(victims[kind], name, &length) ||
        (type == SOCK_STREAM && listen(victims[kind], 1)) || connect(observers[kind], name, length)) {
        perror("connect");
        exit(1);
    }
}

static void *idle(void *spins) {
    for (;;) {
        if (!spins) {
            pause();
        }
    }
    return NULL;
}

// Gives this thread a descriptor table of its own, with one socket in it.
static void *hold(void *descriptor) {
    unsigned kept = (unsigned)*(int *)descriptor;
    close_range(kept + 1, ~0U, CLOSE_RANGE_UNSHARE);
    close_range(0, kept - 1, 0);
    shared->ready++;
    return idle(NULL);
}

static void be_victim(size_t bytes) {
    pthread_t thread;
    for (int i = 0; i < THREADS; i++) {
        pthread_create(&thread, NULL, idle, i < SPINNERS ? &thread : NULL);
        if (i == THREADS / 4) {
            pthread_create(&thread, NULL, hold, &victims[THREAD_A]);
            pthread_create(&thread, NULL, hold, &victims[THREAD_B]);
        }
    }
    while (shared->ready < 2) {
        usleep(100);
    }
    mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, victims[FUTEX], 0);
    close(victims[THREAD_A]);
    close(victims[THREAD_B]);
    pthread_mutex_lock(&shared->mutex);
    shared->ready++;
    idle(NULL);
}

static void *observe(void *descriptor) {
    long kind = (int *)descriptor - observers;
    struct pollfd awaited = {.fd = observers[kind], .events = POLLIN};
    if (kind == FUTEX) {
        pthread_mutex_lock(&shared->mutex);
        pthread_mutex_consistent(&shared->mutex);
        pthread_mutex_unlock(&shared->mutex);
    } else if (kind == ICMP) {
        while (send(awaited.fd, "", 1, 0) == 1 && poll(&awaited, 1, 1) == 0) {
        }
    } else {
        poll(&awaited, 1, -1);
    }
    noticed_ms[kind] = now_ms();
    return NULL;
}

// Returns the time of the kill.
static double run_round(size_t bytes) {
    int ends[2];
    if (pipe(ends)) {
        exit(1);
    }
    observers[PIPE] = ends[0];
    victims[PIPE] = ends[1];
    connect_pair(RESET, SOCK_STREAM);
    connect_pair(ICMP, SOCK_DGRAM);
    connect_pair(THREAD_A, SOCK_STREAM);
    connect_pair(THREAD_B, SOCK_STREAM);
    shared->ready = 0;
    pid_t victim = fork();
    if (victim < 0) {
        exit(1);
    } else if (victim == 0) {
        be_victim(bytes);
    }
    observers[PIDFD] = (int)syscall(SYS_pidfd_open, victim, 0);
    while (shared->ready < 3) {
        usleep(1000);
    }
    pthread_t threads[EITHER];
    for (int kind = 0; kind < EITHER; kind++) {
        if (kind != PIDFD && kind != FUTEX) {
            close(victims[kind]);
        }
        pthread_create(&threads[kind], NULL, observe, &observers[kind]);
    }
    // A victim that had only just started its threads gave every notice early.
    usleep(300000);
    double killed_ms = now_ms();
    kill(victim, SIGKILL);
    for (int kind = 0; kind < EITHER; kind++) {
        pthread_join(threads[kind], NULL);
        if (kind != FUTEX) {
            close(observers[kind]);
        }
    }
    waitpid(victim, NULL, 0);
    noticed_ms[EITHER] = noticed_ms[noticed_ms[THREAD_A] < noticed_ms[THREAD_B] ? THREAD_A : THREAD_B];
    return killed_ms;
}

static int compare(const void *a, const void *b) {
    return (*(const double *)a > *(const double *)b) - (*(const double *)a < *(const double *)b);
}

int main(int count, char **arguments) {
    static double delays_ms[KINDS][MAX_ROUNDS];
    size_t rounds = count > 1 ? strtoul(arguments[1], NULL, 10) : 40;
    size_t bytes = (count > 2 ? strtoul(arguments[2], NULL, 10) : 500) << 20;
    victims[FUTEX] = memfd_create("terms", 0);
    if (rounds < 1 || rounds > MAX_ROUNDS || ftruncate(victims[FUTEX], (off_t)bytes)) {
        fprintf(stderr, "Give 1 to %d rounds, and a size that fits in memory.\n", MAX_ROUNDS);
        return 2;
    }
    shared = mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    pthread_mutexattr_t robust;
    pthread_mutexattr_init(&robust);
    pthread_mutexattr_setpshared(&robust, PTHREAD_PROCESS_SHARED);
    pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_init(&shared->mutex, &robust);
    for (size_t round = 0; round < rounds; round++) {
        double killed_ms = run_round(bytes);
        for (int kind = 0; kind < KINDS; kind++) {
            delays_ms[kind][round] = noticed_ms[kind] - killed_ms;
        }
    }
    for (int kind = 0; kind < KINDS; kind++) {
        double *sorted = delays_ms[kind];
        qsort(sorted, rounds, sizeof *sorted, compare);
        printf("%-26s median %6.2f  p90 %6.2f  worst %6.2f ms\n", NAMES[kind], sorted[rounds / 2],
               sorted[rounds * 9 / 10], sorted[rounds - 1]);
    }
    return 0;
}
