# hang-862: a service that could not reach the leader fired no timer, and said nothing

**Found by** an independent check, on real processes.

**How it showed.** A service was cut off from the leader alone, and read on from a follower. An input set a timer and had no output, and the stream was then quiet. After 40 s there was neither the timer nor an alert.

**Cause.** [hang-568's fix](hang-568-a-service-that-could-not-publish-was-silent.md) asks whether the copy has a session with any node, but only the leader takes a request for the time.

**Fix.** A copy that is level alerts once its first timer has been overdue for 10 s (`OverdueTimer`). That goes by the last input's timestamp and the time since, so no wall clock of the copy's counts.

**Not taken.** Asking for a session with the known leader misses a new leader that is out of reach, as the deposed one still answers.

**Test.** `ServiceLimitsTest.copyThatCannotAskTheLeaderForTheTimeAlertsOnceItsTimerIsOverdue`.

**Cost.** One more reading of the clock in each cycle, while a timer is set. The alert also comes if timers wait because the leader's clock is behind the stream's. A copy that has had no input since its snapshot cannot tell that a timer is overdue.
