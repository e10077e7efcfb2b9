// What one thread can send on loopback to several receiving processes, with no tags and no copy of its own.
//   run fan RECEIVERS
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/udp.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { MAX_RECEIVERS = 256, DATAGRAM_BYTES = 1472, TURN_BYTES = 44 * DATAGRAM_BYTES };

static char turn[1 << 16];

static double seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (double)now.tv_sec + (double)now.tv_nsec / 1e9;
}

// The process sleeps whenever its socket is empty, as a subscriber does, and ends after a second of silence.
static struct sockaddr_in start_receiver(void) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    socklen_t length = sizeof address;
    struct timeval patience = {.tv_sec = 1};
    int on = 1, buffer_bytes = 4 << 20, receiver = socket(AF_INET, SOCK_DGRAM, 0);
    if (setsockopt(receiver, SOL_UDP, UDP_GRO, &on, sizeof on) ||
        setsockopt(receiver, SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof buffer_bytes) ||
        setsockopt(receiver, SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience) ||
        bind(receiver, (struct sockaddr *)&address, length) ||
        getsockname(receiver, (struct sockaddr *)&address, &length)) {
        perror("cannot open a receiver");
        exit(1);
    }
    if (fork() == 0) {
        while (recv(receiver, turn, sizeof turn, 0) > 0) {
        }
        _exit(0);
    }
    close(receiver);
    return address;
}

int main(int argc, char **argv) {
    long count = argc == 2 ? strtol(argv[1], NULL, 10) : 0;
    if (count < 1 || count > MAX_RECEIVERS) {
        fprintf(stderr, "give a number of receivers from 1 to %d\n", MAX_RECEIVERS);
        return 2;
    }
    struct sockaddr_in receivers[MAX_RECEIVERS];
    for (long i = 0; i < count; i++) {
        receivers[i] = start_receiver();
    }
    int step = DATAGRAM_BYTES, sender = socket(AF_INET, SOCK_DGRAM, 0);
    if (setsockopt(sender, SOL_UDP, UDP_SEGMENT, &step, sizeof step)) {
        perror("cannot turn on segmentation");
        return 1;
    }
    long turns = 0;
    double start = seconds();
    for (; seconds() - start < 1; turns++) {
        if (sendto(sender, turn, TURN_BYTES, 0, (struct sockaddr *)&receivers[turns % count], sizeof *receivers) < 0) {
            perror("cannot send");
            return 1;
        }
    }
    printf("%ld receivers: %.1f GB/s sent\n", count, (double)turns * TURN_BYTES / (seconds() - start) / 1e9);
    while (wait(NULL) > 0) {
    }
}
