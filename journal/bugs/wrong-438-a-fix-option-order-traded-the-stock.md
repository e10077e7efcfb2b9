# wrong-438: a FIX order for an option traded the stock

**Found by** an independent check.

**How it showed.** Orders with SecurityType=OPT, a SymbolSfx or another ISIN traded plain KES.

**Cause.** `PlainOrders` listed the fields to reject, and missed those of the instrument.

**Fix.** It lists the fields to allow.

**Test.** `PlainOrdersTest`.

**Cost.** A harmless field that is not listed is rejected too.
