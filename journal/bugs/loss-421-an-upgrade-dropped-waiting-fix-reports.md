# loss-421: an upgrade of the FIX gateway dropped the reports that waited

**Found by** an independent check.

**How it showed.** In a session that resets itself, a fill that 0.2.0 had stored after the last logout never came.

**Cause.** The first start counted all in the old store as delivered.

**Fix.** Those reports count as unconfirmed.

**Test.** `FixSessionIT.reportThatAnOlderGatewayLeftInTheStoreOutlivesTheNextReset`.

**Cost.** Once, the reports since the last reset may come again, with PossResend.
