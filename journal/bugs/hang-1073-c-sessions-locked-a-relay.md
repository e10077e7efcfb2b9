# hang-1073: C sessions locked others out of their relay

**Found by** an independent check of 2acda214.

| how it showed | cause | fix |
|---|---|---|
| With a `gateway_timeout` of a minute, one gateway crashed a hundred times. No other program could open for two minutes. | A dead gateway kept its session for its whole lease. It is not polled meanwhile, so it never learned that it was fenced. | In a full relay, a gateway that has not polled for 2 s is dropped if it has a successor there, has never opened, or has been reported as silent. |
| With a limit of 128 descriptors, 70 subscribers stopped all of the relay's C subscribers, for good. | Sessions were admitted by the heap alone. Each then held two descriptors, and waited for a third. | A session reserves all its descriptors from [the process's budget](../one-budget.md). |

Dropping whichever session has gone longest without a poll would have been simpler, but a live gateway's resume may cancel its orders.

The budget holds 108 sessions and not 100, so the check's first case passed before its cause was mended. It was run again with 130 crashes.

**Test.** `CClientIT.gatewayThatKeepsCrashingLocksNobodyOutAndCostsAPausedOneNothing` and `subscribersBeyondTheRelaysDescriptorsAreTurnedAwayAndTheOthersGoOn`.

**Cost.** The newcomer that finds the relay full waits a second for the place. Programs that die under many different client IDs still hold their places for `gateway_timeout`.
