# wrong-244: `member add` called a voter a standby

**Found by** an independent check of 2467017b.

**How it showed.** Run again after the promotion, it said to start that voter on an empty folder.

**Cause.** Any member with the address counted as success, and the sentence was fixed.

**Fix.** The sentence goes by the member's role in the committed list. Only a standby that has never run is to start on an empty folder.

**Test.** `DevIT.devCarriesOnWhenAFounderHasBeenReplacedByAMemberThatLeadsOrIsDown`.
