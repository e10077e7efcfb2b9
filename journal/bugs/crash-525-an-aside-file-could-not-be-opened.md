# crash-525: a file `*.aside` that could not be opened stopped its node

**Found by** an independent check, by reading. A test then showed it.

**How it showed.** The node stopped when it looked at the file.

**Cause.** Nothing caught that error.

**Fix.** Such a file is kept, and is judged once it can be opened.

**Test.** `UnequalDisksTest.fileThatWasSetAsideAndCannotBeOpenedHoldsUpNoExpiry`.

**Cost.** The file does not expire by age until it can be opened.

**A wrong guess.** Catching the error was not enough: the file then passed for equal to the log, and was deleted.
