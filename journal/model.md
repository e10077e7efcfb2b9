# Checking the protocol with Spin

**Problem.** A review lost acknowledged messages through a unanimous election whose votes never held at one moment, and
100,000 simulator seeds had not found it. The mended protocol has more rules than the old one, each of them argued by hand.
We wanted a search that tries every order of events, that lives in the repository, and that fails when a rule is taken out.
[verification/model](../verification/model/README.md) is that search. Its page has the mapping to the code and the results.

## The hole in the first mend

The first mend confirmed a unanimous election before the winner *admitted* anybody. But the winner could still *lead* on
stale votes. We suspected this while writing the model's rules down, and the model confirmed it on five nodes, with never
more than two of them faulty:

1. B wins an epoch with C and D. A stands in the same epoch, gets E's vote, and hears nothing from B.
2. C is wiped, and votes for A. It then follows B, and rejoins.
3. B is wiped and D is restored from an old copy. Both vote for A.
4. A has every vote, and three of the five disks are not marked lost. It leads the epoch in which B has committed.

A, C and E are in good standing, so A needs to admit nobody in order to commit. The model also found a case on three nodes
that needs a majority of lost disks: C is restored and votes for A, and then C and B are both wiped.

Now a candidate that needs every vote asks everyone a second time, and leads only if each grants again in the same
incarnation. There was then a moment at which all the votes held. With that rule, Raft's leader completeness holds for every
leader from the moment that it wins, and not only for one that can commit.

The second round does not make the confirmation before admission redundant. A candidate that has a majority skips the second
round, and may have every vote as well. The configuration `no-confirmation` loses an entry that way.

## Making it small enough

The review's own model, in C++, had 22.5 million states at 2 epochs, 3 entries, 2 lost disks and 1 restart. Ours adds
admission numbers, lost marks, the second round, dropped logs and catch-up from a feed. These counts are in millions of
states, on three nodes, with symmetry reduction. All but the last row were taken with the 32-bit hash that is described below, so they are slightly low.

| epochs, entries, losses, restarts | first version | after pruning |
|---|--:|--:|
| 2, 2, 1, 0 | 0.83 | 0.06 |
| 2, 3, 1, 0 | 5.2 | 0.28 |
| 2, 2, 2, 0 | 16.8 | 0.72 |
| 2, 2, 1, 1 | 15.8 | 0.70 |
| 2, 3, 0, 0, and an old host | 25.1 | 1.85 |
| 2, 3, 2, 1 | not tried | 38.9 |

Spin visits about 250,000 of these states a second on three nodes, and about 100,000 on five. The first version's growth
suggested some two billion states for the last row, which we did not attempt. Three things brought it within three minutes.

- **Symmetry.** Spin has none built in. A few lines of C sort the nodes after each step by a hash that does not depend on
  their names. In the first row that turns 364,000 states into 61,000, close to the ideal factor of 6.
- **Leaving out dominated steps.** For example, a node whose vote was lost can do nothing that a node which never voted cannot.
  Each such argument could be wrong, so a switch turns them off, and three configurations run without them.
- **Committing at once, and zeroing dead variables.** A leader commits in the step that allows it, and forgets what it will not read again.

Incarnations are stored as ages ("the present one", "the one before"), not as counters, so that a restart which nobody has
noticed leaves no trace in the state.

## Delayed messages

We did not try a set of all messages in flight, because every subset would be a state. As in the review's model, most
messages arrive at once, and their *effects* may be used arbitrarily late. In addition the network may hold one message
of any kind for any time. One such message multiplies the states by about 50 (61,000 to 2.98 million). We expected a late
admitting heartbeat or a late report to be dangerous. No search found that it is.

## Five nodes

Five nodes are searched exhaustively only at small bounds. Neither five-node violation was found in the first version within
100 s and 8 million states. Limiting it to two candidates and blank old copies was not enough either, within 150 s and 15
million states. What worked was to send a heartbeat, its entries and its report in one step, and to keep leaders away from
candidates. That *narrow* search finds the double vote in 36,000 states, and the hole above in 1.8 million. It also runs to
its end with the rules in, but that says nothing of the behaviours that it leaves out.

Three larger searches reached their memory limits with no violation, and the model's page lists them as unfinished. One is a
held message on five nodes, so that combination has only been sampled.

## What went wrong

- **Hash compaction was not exhaustive.** Two builds of one configuration differed by 19 states. Spin 6.5.2 picks a 32-bit
  hash function whenever its table has at most 2^32 slots, even with `-DHC4`, and reports nothing. Against a search that stores
  whole states, it missed 610 of 1,850,581. At the review's largest bounds it missed 274,616 of 38,917,431. `run` now selects Spin's
  wide hash in the generated C, and that count then agreed exactly. All results on the model's page were taken after that.
- **A held report that could arrive many times** made a search run for minutes without ending. It alternated with the present
  incarnation's reports, and the leader gave out a new admission number each time. The code drops such a duplicate by the
  heartbeat time that it echoes, so the model now delivers a report once.
- **With a rule taken out, the first violation was often not the one that we wanted to show.** The search stopped at two leaders
  in one epoch, before any entry was lost. The switch `SEEK_LOSS` keeps a second leader from winning, so those configurations
  must go on to lose an entry.
- **Breadth-first search**, which gives the shortest trace, is refused by Spin for a model with `hidden` scratch variables.
  The traces are therefore depth-first, and contain steps that do not matter.
