# other-751: `expire` failed just after an accepted loss

**Found by** following up [a lead](../suspects-store.md), in the simulator.

**How it showed.** `expire`, begun as soon as the cluster was healthy after an accepted loss, failed with "No node supplies the stream".

**Cause.** A tool takes a history's table only from a feed that is current, and asks the feeds only during a search. The search ended before any had vouched for the table, and the tool then waited without asking. `backup`, `seal` and `verify --from` had the same code.

**Fix.** `HistorySearch` begins the search again until the table has come.

**Tests.** In `ManualExpiryTest`: `expiryCanBePlannedAsSoonAsALossHasBeenAccepted`, which failed before, and `backupCanBeTakenAsSoonAsALossHasBeenAccepted`.

**Cost.** None.
