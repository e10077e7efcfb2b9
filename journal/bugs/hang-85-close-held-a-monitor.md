# hang-85: `Kestrel.close` could deadlock with a publisher, and a second call returned early

**Found by** an independent check of 9013643, from reading.

**How it showed.** A thread published while it held a lock, another closed the client, and a callback needed that lock: both waited for good. And a shutdown hook's `close` returned while another thread's was still reporting outcomes.

**Cause.** The callbacks ran under the dispatcher's monitor, which a publish took once the client had ended. A second `close` saw only a flag.

**Fix.** There is no monitor. A call that comes after the end fails its own message, and whoever takes a message out of the queue reports it. A second `close` waits for the first, unless a callback makes it.

**Test.** `KestrelTest.publishingDoesNotWaitForTheCallbacksOfAClose` and `secondCloseReturnsOnlyOnceAllHasBeenReported`.

**Cost.** A message that is published during a close may have its outcome before earlier ones. The first caller of `close` may hold no lock that a callback needs, and a second that does [waits for 5 s](hang-120-a-second-close-waited-for-good.md).
