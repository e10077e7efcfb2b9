# wrong-32: `verify`, `doctor`, `status` and SoupBinTCP logins misled in small ways

**Found by** independent checks that read the code of 9013643 and 20dc3a8.

| how it showed | cause | fix | test |
|---|---|---|---|
| `verify --cluster` passed without a look at the cold tier | Its cluster file lacked `cold_store`, and it did not ask the nodes whether they have one | It refuses such a file | `ExpiringAuditTest.auditThatKnowsOfNoStore...` |
| `doctor` said that no node could run, after each reboot | It wanted the `shared_memory` folder to exist, though a node makes it | It judges the tmpfs in which the folder would be made | `OperatorToolsIT.doctorPassesASharedMemoryFolder...` |
| After an earlier loss, and with a node absent, `status` advised a flag with which the nodes wait for good | The advice left out the history's ID | It names the ID | `StatusTest.adviceToAcceptASecondLoss...` |
| A SoupBinTCP reader whose number had expired was told to start at a position, which it cannot do | The library's error was passed on | It is told the oldest number | `SoupBinTcpIT.aLoginAtAnExpiredNumber...` |
| A user whose key file was damaged was dropped with no reason | The error went only to the log | The login is rejected | `SoupBinTcpIT.aUserWhoseKeyFileIsDamaged...` |
| A number of 19 digits, as after a loss from 2058 on, was "not a number" | The parser allowed 18 | It allows all that fit | `SoupBinTcpIT.aNumberOfNineteenDigits...` |

**Cost.** The nodes of a cluster with a cold tier can no longer be verified through their feeds without it.
