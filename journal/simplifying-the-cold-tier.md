# Simplifying the cold tier: what could go, and why the lease stayed

**Problem.** `core` had 93,818 lines, against an aim of 88,000. A review guessed that 1,800 could go from the cold tier: one queue of idempotent jobs for each store,
a pool in place of 16 kinds of thread, segments dealt among the followers in place of the lease, and priorities in place of the schedules.
The aim for all the code that is off the messages' path was 2,500 lines. **About 500 went.** Every behaviour and every test stayed.

## What was kept

| change | lines in `core` |
|---|---:|
| Every job has one base, `ColdJob`, with its thread's readers and its back-off. `ColdServices` wires the threads, and answers for the cold tier. Before, eleven classes each built those readers from a record of 17 parts. | -293 |
| `verify`, `expire`, `backup` and `seal` ask the nodes through one `Inquiry`. They had three loops for waiting, and three ways to learn a history. With it came one way to fail as a store does, to find a batch in a stride, and to hash a range. The housekeeping thread puts its own parts together. | -160 |
| Each flag of a start is declared once, and what the start found in the store is one record. | -51 |

Two things behave a little differently. The leader's look for a fresh copy's head start now shares the back-off of the recycling check. And a trial, or a search for the chain's anchor, backs off after a failure as the other jobs do.

## Dealing the segments lost

The trial left the lease to expiry and the tail. Fit followers took the segments in turn by number, and looked in the store for each other's.
Any follower took a segment that had been open for twice as long as its own uploads take, and at least 2 s. The second form waited three times as long, and at least 30 s.
Had it won, it would have replaced the lease's claims and trials, for about 300 lines less. All figures are simulated, from `SlowStoreScenarioTest` and `OffloadScenarioTest`.

| | required | dealt | dealt, and more patient |
|---|---|---|---|
| share of the store's speed, at 4 s for a segment (seed 1) | 90% | **76%** | **76%** |
| the same, with a limit on each direction (seed 4) | 90% | **87%** | **87%** |
| longest silence when an uploader that leads is killed | 1 s | **6.3 s** | **6.3 s** |
| committed in 20 s while two nodes read the store slowly | 3.7 MB | met | **0.18 MB** |

The two forms lose the same share, so repeated uploads are not the cause. We did not trace it further. The likely cause is that `UploadWindow` staggers and limits the uploads of *one* node: two nodes
fall into step, finish out of order, and room comes only when the oldest is stored. To mend that they would have to share a window, which is the lease again.
The silence may be the trial's own fault, as its leader waited a minute before it stepped in.

Dealing also loads both followers with compression. Today one of them is spared, and a commit needs only the quicker. We did not measure that.

The commits are "Trial: deal the segments among the followers, and let any voter take an overdue one", and the one after it.

## A trial by a real upload nearly won

A node that wants to know whether it would do better than the holder times a scratch object of an eighth of a segment. It could upload a real segment, near the far end of the window, which wastes nothing and times the whole job.
That would delete `SampleUpload`, `UploadSpeedProbe` and a thread, about 90 lines net. Of 20 cases on slow stores and slow holders, 19 passed, and hang-28's still failed.
The other requires that a change of leader makes no other node upload. A node that has just restarted has made no trial yet, so it uploaded one segment.
That does no harm, but the test is of behaviour, and to leave the upload out of the counters would only hide it. The commit is "Trial: time a real upload, far ahead of the holder, in place of a scratch object".

## Weighed, and not built

- **A pool.** A kind of thread costs one line of wiring, so all 16 are some 50 lines. Any call to a store may hang, and each thread exists because some test hangs another. A pool needs a place kept for nearly each, and is longer.
- **A queue for each store.** It would absorb `UploadAhead`, for about 120 lines, but a list of stores would then compress each segment once for each store. The lease is one for all stores, so the turns that `UploadAhead` takes would stay.
- **A race in place of the trials:** whoever stores an overdue segment first takes the lease. About 240 lines. A restarted node must race once to learn its own speed, so it fails the same test as the real upload.
- **Schedules as priorities.** Little of `ColdScrub`, `ScrubSchedule` and `TailSchedule` is about what goes first. They say when a segment may be recycled unread, how the nodes share a round across restarts, and when a `seal` may return.
- **The code for file format 1 and for stores without an identity.** The changelog gives upgrades from those releases, and `ReleasedClustersIT` opens what they stored. To withdraw that is a decision about the product.

**Why the guess was wrong.** It added up whole files, 1,592 lines in all, and took their rules for accidents of structure. Nearly each rule has a bug behind it, and a test. A search of `core` for runs of 34 equal tokens
found none worth removing in this code, and a search of its bytecode found three methods that nothing calls, none of them here.

hang-28 and other-297 stay open.
