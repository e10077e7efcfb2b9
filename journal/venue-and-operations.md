# The demo, the runbook, and what trying them showed

**A demo that can fail.** With twins, a restarted engine that did nothing at all would pass the replay check, since its
twin covers for it. So the demo then kills the twin too, and the last results can only come from the snapshot's heir.
Engines are processes, so that the kill is a real one. A snapshot is written only once all earlier results are
sequenced; the restarted engine sends the later ones again rather than skipping them, so any difference is a conflict.

**A new address.** Addresses are in the cluster file and are read once. With one of three hosts dead, teaching a survivor
the new address takes a restart, and so a pause: 3.3 and 4.5 s in two drills on a busy machine. Restarting the follower
and then handing over to it makes that one pause rather than two. Answering a peer wherever its sealed datagram came from
would remove it, but would let a replayed datagram redirect a node's traffic. Reading the file again on a signal is the
better way, and is not built.

**Two holes that the tests of keys found**, each shown by a test that failed first:

- `Reject` was meant as a mere hint, but subscribers ended on one that said "revoked" or "bad key", and anyone who had
  seen a Hello could forge it. A revocation is now sealed, and a key that has opened a session is not believed to be bad.
  The first version of that test passed by mistake: it took the Hello's first word for the session, which is the second.
- Sockets that only call out were bound to every interface, even under `dev`. They are now bound to loopback whenever
  the cluster file names nothing else.

**Means, not histograms.** Commit and sync latency are a sum and a count, two additions on the hot path. `bench` has the
percentiles.

**Later drills.** In the first two, the longest wait in a restart of every node was 19 and 31 ms. A third drill, at dd9c6b8 and held to 4 cores, agreed: the longest wait in the restart was 44 ms, and the pause 2.0 s.
Those three replaced a host by an earlier procedure. A fourth, at f0fa087 and with the present one, gave 25 ms and 1.4 s.
