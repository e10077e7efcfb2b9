/*
 * Symmetry reduction. The model treats all nodes alike, so states that differ only in the nodes' names have the same
 * futures. After each step the nodes are renamed, in the order of a hash that does not depend on their names. Any
 * renaming is sound: a tie between two hashes only leaves some equivalent states to be visited separately.
 */
#include <stddef.h>
#include <stdint.h>
#include <string.h>

#define NODES ((int) (sizeof now.node / sizeof now.node[0]))

static inline uint64_t mix(uint64_t hash, uint64_t word) {
    hash = (hash ^ word) * 0x9E3779B97F4A7C15ULL;
    return hash ^ hash >> 29;
}

static inline uint64_t hash_bytes(const void *bytes, size_t size) {
    uint64_t hash = 1;
    for (size_t at = 0; at < size; at += 8) {
        uint64_t word = 0;
        memcpy(&word, (const char *) bytes + at, size - at < 8 ? size - at : 8);
        hash = mix(hash, word);
    }
    return hash;
}

/* Adds to each node's key its own fields, what it keeps about the others, and what they keep about it. */
static inline void add_keys(const struct Node *nodes, uint64_t *key) {
    uint64_t own[NODES];
    for (int i = 0; i < NODES; i++) {
        own[i] = mix(key[i], hash_bytes(&nodes[i], offsetof(struct Node, peer)));
        key[i] = own[i];
    }
    for (int i = 0; i < NODES; i++) {
        for (int j = 0; j < NODES; j++) {
            uint64_t record = hash_bytes(&nodes[i].peer[j], sizeof(struct Peer)) + (i == j);
            key[i] += mix(record, own[j]);
            key[j] += mix(~record, own[i]);
        }
    }
}

static inline void rename_nodes(struct Node *nodes, const int *renamed) {
    struct Node before[NODES];
    memcpy(before, nodes, sizeof before);
    for (int i = 0; i < NODES; i++) {
        memcpy(&nodes[renamed[i]], &before[i], offsetof(struct Node, peer));
        for (int j = 0; j < NODES; j++) {
            memcpy(&nodes[renamed[i]].peer[renamed[j]], &before[i].peer[j], sizeof(struct Peer));
        }
    }
}

static void sort_nodes(void) {
    uint64_t key[NODES] = {0};
    int renamed[NODES] = {0};
#if DELAYS > 0
    if (now.held.kind != 0) {
        key[now.held.from] = 1;
        key[now.held.to] = 2;
    }
#endif
#if MOVES > 0
    add_keys(now.oldHost, key);
#endif
    add_keys(now.node, key);
    for (int i = 0; i < NODES; i++) {
        for (int j = 0; j < i; j++) {
            renamed[key[j] > key[i] ? j : i]++;
        }
    }
    rename_nodes(now.node, renamed);
    uchar names[NODES];
    memcpy(names, name, NODES);
    for (int i = 0; i < NODES; i++) {
        name[renamed[i]] = names[i];
    }
#if MOVES > 0
    rename_nodes(now.oldHost, renamed);
#endif
#if DELAYS > 0
    if (now.held.kind != 0) {
        struct Message before = now.held;
        now.held.from = renamed[before.from];
        now.held.to = renamed[before.to];
        for (int i = 0; i < NODES; i++) {
            now.held.admissions[renamed[i]] = before.admissions[i];
        }
    }
#endif
}
