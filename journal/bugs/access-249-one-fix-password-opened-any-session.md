# access-249: one FIX broker's password opened any other's session

**Found by** an independent check of 2467017b.

**How it showed.** A Logon with two SenderCompIDs, or one that followed another message with a valid password, entered orders under the other broker's client ID.

**Cause.** The filter checked the raw text of a connection's first message. QuickFIX/J then chose the session by the first Logon that it could parse.

**Fix.** `FixLogonFilter` binds the connection itself, to the session whose IDs and password the parsed Logon has. Any other first message closes the connection.

**Test.** `FixSessionIT.oneBrokersPasswordOpensNoOtherSession`.

**Cost.** The gateway repeats QuickFIX/J's checks of a session's port and allowed addresses.
