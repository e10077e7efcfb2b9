# other-565: the FIX gateway rejected an order with SecurityType=CS

**Found by** an independent check.

**How it showed.** A plain order that named its kind of security was rejected as unsupported.

**Cause.** The list of allowed fields from wrong-438 lacked that one.

**Fix.** SecurityType may be common stock, and Product may be equity.

**Test.** `PlainOrdersTest`.

**Cost.** None.
