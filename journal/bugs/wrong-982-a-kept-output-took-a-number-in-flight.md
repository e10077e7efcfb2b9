# wrong-982: a kept output took the number of an output on its way

**Found by** asking what else could follow from other-982, which was listed as a stall with the words "no wrong output gets in". That trial had only covered a number that the leader still had in memory.

**The setting.** After an accepted loss, the operator has given every new copy of a service `keepOutputsOfLostInputs`. A copy from before the loss still runs, which it can if its inputs come from another cluster.
The new copy has offered outputs A and B as numbers 1 and 2. The old copy's output gets in first, as number 1. The new copy rightly keeps it, so A and B are now 2 and 3.

**Cause.** Nothing told the twin that its numbers had moved. The copy only told it that all through number 1 was "matched", which a twin takes to mean "equal to yours". Three things followed.

| case | what happened |
|---|---|
| The leader has number 1 in memory | It finds the conflict, and shuts the twin out. The copy waits for a divergence that never comes, and publishes no more. |
| The leader must look number 1 up | The twin drops A as confirmed, and **B gets in as number 2. A is never logged,** and every copy stops at B, at every later start too. |
| Either | Later early outputs are handed over under numbers that are one too low. Their gateway is told of a mismatch. |

By reading, a full cluster leads to the second case too, as the twin then keeps A itself. That was not run.

**A wrong guess** was that a long cut would be enough, through the twin's timeouts. Cuts of 1 to 40 s all ended in the first case. A thousand later orders, which push number 1 out of memory, gave the second.

| option | verdict |
|---|---|
| Open again after a shut-out | It mends only the first case. |
| Never confirm past a kept output | The twin is then always shut out, so this needs the first option too, and a look-up that may fail. |
| Stop the copy with an error | Safe, but the operator has said that such outputs are to be kept. |
| **Replace the twin whenever a kept output is matched after it was given outputs** | Chosen. The old twin never hears of that number, so the leader compares whatever it has sent, and shuts it out. The new one waits like any twin until the copy has caught up. |

A replay of many kept outputs replaces nothing, as a twin is given no output until then. Early outputs add the count of kept ones to their numbers, and none is handed over twice.

**Test.** `TwinAfterLossTest.copyGoesOnAfterAKeptOutputTakesTheNumberOfOneOnItsWay`. Each of the three cases failed in it before its fix.

**What is left.** A gateway that took A early as number 1 is told of a mismatch, which is true.
