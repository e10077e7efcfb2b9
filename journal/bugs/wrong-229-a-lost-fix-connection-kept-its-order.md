# wrong-229: a FIX connection that was reset during its logon left its orders to trade

**Found by** an independent check of 2467017b.

**How it showed.** A Logon and an order came in one write, and the connection was reset within milliseconds. The order traded 12 s later.

**Cause.** QuickFIX/J handled the reset on one thread before the Logon on another, so it never called `onLogout`.

**Fix.** The session has [one thread](../one-thread-for-a-fix-session.md), which cancels all orders at the end of each connection, whatever QuickFIX/J has called. A Logon with HeartBtInt=0 is refused, as its host's death would never be noticed.

**Test.** In `FixSessionIT`: `connectionThatIsResetDuringItsLogonLeavesNoOrderInTheBook` and `logonOrSettingThatWouldBreakAPromiseIsRefused`.

**Cost.** A counterparty must use heartbeats.
