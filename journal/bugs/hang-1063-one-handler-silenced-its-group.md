# hang-1063: one handler's exception silenced its group

**Found by** two independent checks, on real processes.

**How it showed.** A handler let a checked exception out, as Kotlin allows, or its `onFailure` threw an `Error`. Every other member then got nothing more, and was not told.
A handler that restored its interrupt flag made its neighbour's next write to a `FileChannel` fail.

**Cause.** Handlers were called in four places, each with its own `catch`, and none caught everything. The rest ended the group's thread, which closed the group. The flag was cleared once a poll.

**Fix.** `Turns.call` makes every call. It catches `Throwable`, and on a group's own threads it clears the flag. The thread's loop outlives anything too.
A `SubscriberGroup` leaves the flag alone: the thread is its caller's, who may have been interrupted on purpose, and lone subscribers on that thread would share the flag as well.

**Cost.** One read of the thread's flag for each call.

**Test.** `GroupHandlersIT.neighbourOutlivesACheckedExceptionAnErrorFromOnFailureAndAnInterrupt`.
