# wrong-1021: a FIX broker that ignored the closing Logout kept its orders

**Found** by an independent check. Twelve seconds after the close the broker was still connected, its day order traded, and new ones were entered.

**Cause.** Orders ended only with the connection, and the wait for the Logout's answer began again with every message that the gateway sent, its own repeated Logouts among them.

**Fix.** The gateway's first Logout cancels the orders and starts the one deadline. An order that follows it, or that comes outside the hours, is rejected in the stream as `CLOSED`, so its report arrives at the next logon. To hang up at the close would have been simpler, but orders in flight would then get no answer at all.
QuickFIX/J looks at the hours once a second, so the cancellation can be that late.

**Test.** `FixSessionIT.counterpartyThatIgnoresTheLogoutAtTheClose...`.

## hang-1081: a connection whose Logon was ignored kept its broker out

The same check found this other state with no deadline. QuickFIX/J drops a Logon that is a possible duplicate without a word, and no timer ran for a connection that was not logged on. A connection whose Logon has been taken and has not logged the session on now ends at once. The test is `connectionWhoseLogonIsIgnored...`.
