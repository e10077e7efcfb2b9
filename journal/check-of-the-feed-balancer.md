# An independent check of the feed balancer, and of the readers' longest round trip

**Problem.** `FeedBalancer` moves readers between a relay's threads, and had one test, on a calm network. Nobody but its author had read the moving maximum in `ReaderDelay`.

## The balancer

No reader got a wrong byte or missed one. Reading the code found three faults, each of which could only delay a reader.

| fault | how it showed | fix |
|---|---|---|
| A moved reader's request to renew its ticket stayed with the first thread, which took it for a stranger's. | Under a flood of 50,000 requests a second, moved readers had to ask again and again. A ticket that is not renewed for 10 s ends the session. | The request is passed on like any other datagram. |
| A reader with a valid key could copy another's session ID, be let in on another thread, and evict the first reader by being moved. | In the simulator, the first reader stopped getting messages. | A Hello goes to the thread that has its ID, which refuses another key. |
| A session could move while its first thread still owed it the answer to a search. Both threads then used its key, which belongs to one. | By reading only; no test shows it. | Such a session is not moved yet. |

**Two first tests passed on the faulty code.** One waited for a ticket to expire, but a reader tries 40 times, and one try in twenty got through the flood. The other had too few moves for two sessions to meet.
They now count the repeated requests, and send 60 waves of copies.

**The first fix for copied IDs was wrong.** A thread refused to adopt a session whose ID it had already. The honest reader was then refused whenever it was the one that moved.

`FeedBalancerTest` also lets readers come and go through loss, duplicates, damage and stalled threads. `FeedBalancerIT` does so on real threads until 100 readers have moved, and checks each reader's hash against the archive. Neither found anything more.
The former first failed on one seed, because it counted the sessions 11 s after the last reader had died. A datagram may straggle for 2 s, and that session ended after 11.6 s. It now allows for that, and for 0.2 s beyond the timeout in place of 1 s.

**What is left.** A session gives up its place under `max_sessions` while it moves. On a relay that is exactly full, a newcomer can take that place within those microseconds.

## The moving maximum

It held. `ReaderDelayTest` compares it with a list of all samples, at gaps of up to 20 ms, 300 ms and 1.5 s. The bound is never below a sample from the half second before the latest, and never above all of the last two seconds.
Where samples come less often than twice a second, the latest alone sets it.
