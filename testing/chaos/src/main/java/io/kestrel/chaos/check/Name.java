package io.kestrel.chaos.check;

/** What a message is called by its sender. */
record Name(int client, long seq) {
    /** The default would put neighbouring clients' numbers in the same buckets. */
    @Override
    public int hashCode() {
        return Long.hashCode(client * 0x9E3779B97F4A7C15L + seq);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Name name && name.client == client && name.seq == seq;
    }
}
