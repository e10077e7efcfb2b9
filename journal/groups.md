# Groups: many subscribers on one reader

**Problem.** Each subscriber copied and verified the stream for itself, at 22 to 35 ns a message. So 2,000 at the peak needed 167 cores, and a filter made that worse.

**Choice.** A group's reader is an ordinary `Subscriber`, whose handler shares each message out through a table from topic to members. A member may be on any reader that is not ahead of it.
Late starts, replays, slow members and blocked ones are all moves between readers, at exact positions.
