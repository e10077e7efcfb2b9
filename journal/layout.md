# A layout that shows the design

`server` had 74 classes in one package, and over 100 once the known losses were mended. Names such as `Notary`, `Scribe` and `Keeping`
could not be guessed, and the architecture page needed a list of some 180 classes to say what the folders did not.

| option | why not, or why |
|---|---|
| More Maven modules | Each costs two starts of the compiler, and relays that forward publishers will need `client` from `server` anyway. |
| Move a package at a time | Every open branch would have met several moves. |
| **Packages, in one step, by a script on the compiler's syntax trees** | Chosen. It ran in a minute, when no branch was open. |

Moving alone left six packages of `server` in a cycle. [Four cuts](heartbeats-and-membership.md) made beforehand removed it, so the move
itself changed no logic: 30 seeds of the simulator give the same hashes before and after.

The plan was changed in four places.

- `Cluster` and `Settings` stay in `client`, since documented programs import them. The rule against cycles exempts these and four more plain
  values, and a second rule holds that they use nothing else of the client.
- `Ledger` became `ReplicatedState`, as `LogState` had meanwhile become the name of one of its parts.
- `tiering` had doubled, so the rules on who may use a store are now `ownership`.
- The simulator's tests joined `checks`. As two modules they ran one after the other, and each waited for its own slowest test.

The cost is that some 400 declarations became public, because another package uses them.
A later script over the compiler's references found only 24 in `server` and the client's internal packages that no other package or test uses, and 21 of them were narrowed.
So that cost stays, unless the packages' interfaces are redesigned.

## Splitting the largest classes

Each split was checked by the hashes of 60 seeds, which stayed the same. None was timed; they add field reads and calls, and no allocation, to a message's path.

| class | what left it | what stayed together, and why |
|---|---|---|
| `ConsensusWorker` | `PeerDispatcher`, `RoleSwitch`, `ComparisonDuty` | The duty cycle. |
| `Election` | `VoterState` | Standing for election and granting votes both change the phase, the ballot and the timer. |
| `Subscriber` | `SubscriberSources`, `BatchReader` | The API, the start and the histories. |
| `Upstream` | `FlowReceiver`, `StreamFilter` | The exchange with the sources, and some thirty one-line questions that its owners ask. |
| `Segments` | `SegmentFiles`, `SegmentDamage`; later `StrideIo`, `SegmentForgeries` | All that moves the log's start. `SegmentFiles` shares its monitor, as a second lock would let a file be recycled while the start moves back. |
| `Retention` | `RoomGauge`, `DamagedStart`, `AsideExpiry` | The decision that a segment may go. |
| `LossAcceptance` | `LossRefusals`; later `FounderChoice`, `OtherHistories` | Announcing, and entering a history. The later two only decide, so the state that a join resets stays together. For both later splits, the traces of 6 seeds and 202 scripted tests (64,978 lines) were identical before and after. |

## Old words in variables

The same script renamed variables by their type, so that `seal` became `mac` only where it is a `PacketMac`. The move had renamed by the word alone, and so had called a `Chain` in `Recovery` a `sourceSelector`.
*Imprint*, *witness* and *admissions* stay, since the documents define them or files are named by them.

## Old and new names

Earlier entries of this journal use the old names.

| old | new |
|---|---|
| `Absence` | `RevocationGuard` |
| `Account` | `ArchiveStatus` |
| `Accounts` | `ArchiveStatusClient` |
| `Admissions` | `CrashVector` |
| `Agreement` | `DigestQuorum` |
| `Backlog` | `StalenessTracker` |
| `Bookmark` | `HintFile` |
| `Borrower` | `SharedReplayReader` |
| `Canvass` | `VoteRequest` |
| `Catalog` | `DigestCatalog` |
| `Challenges` | `PeerChallenges` |
| `Chore` | `BackgroundWorker` |
| `Client` | `ClientRecord` |
| `Context` | `NodeContext` |
| `Core` | `ConsensusWorker` |
| `Cut` | `LogBreak` |
| `Demands` | `StatusSender` |
| `Dispatch` | `GatewayState` |
| `Dispatcher` | `GatewayWorker` |
| `ForeignDelay` | `NonCongestiveDelay` |
| `ForeignLoss` | `NonCongestiveLoss` |
| `Gate` | `Acceptor` |
| `Greeter` | `PeerHandshake` |
| `Handoff` | `SequencerPipe` |
| `Handover` | `LeadershipTransfer` |
| `HeadStart` | `CatchUpSkip` |
| `Identity` | `HardStateFile` |
| `ImportNeeded` | `ImportNeededException` |
| `Imprint` | `SegmentDigest` |
| `Inflow` | `ReceiveWindow` |
| `Inquiries` | `StatusService` |
| `Inspector` | `DigestVerifier` |
| `Intake` | `PublisherSession` |
| `Intakes` | `PublisherSessions` |
| `Keeping` | `ArchiveServices` |
| `KeysInTouch` | `ConnectedKeys` |
| `Lag` | `LagDetector` |
| `LeaderWatch` | `LeaderHealth` |
| `Ledger` | `ReplicatedState` |
| `Line` | `NodeSession` |
| `Loans` | `SharedReplayBuffer` |
| `Locator` | `StartLocator` |
| `MajorityRoom` | `QuorumSpace` |
| `Matching` | `LogMatcher` |
| `Mirror` | `RelayReceiver` |
| `Notary` | `DigestWorker` |
| `Opening` | `FenceRequest` |
| `Outflow` | `SendWindow` |
| `Outlet` | `SubscriberSession` |
| `Outlets` | `SubscriberSessions` |
| `Pace` | `CoalescingDelay` |
| `Parcel` | `PendingMessage` |
| `PeerRecalls` | `PeerRetryLookup` |
| `Peers` | `PeerChannel` |
| `Prober` | `LivenessProber` |
| `Progress` | `StallDetector` |
| `Recall` | `RetryLookup` |
| `RecallBuffers` | `LookupBufferPool` |
| `Recalls` | `RetryLookups` |
| `Receipts` | `RevocationReceipts` |
| `Registrar` | `RequestProcessor` |
| `Rehearsal` | `SampleUpload` |
| `Reign` | `Leadership` |
| `Requests` | `RequestTracker` |
| `Resends` | `ResendQueue` |
| `RollCall` | `StoreInUseCheck` |
| `RoomThrottle` | `SpaceThrottle` |
| `Scout` | `SourceSelector` |
| `Scribe` | `DiskWriterWorker` |
| `Seal` | `PacketMac` |
| `Sealer` | `SegmentDigester` |
| `Search` | `SeekRequest` |
| `Searches` | `SeekService` |
| `Shelf` | `StrideSource` |
| `Slots` | `TwoSlotFile` |
| `Source` | `FeedSource` |
| `Spares` | `SegmentPreallocator` |
| `Storage` | `NodeStorage` |
| `StreamCheck` | `ContinuityCheck` |
| `Survey` | `StatusClient` |
| `Switchboard` | `FeedGroup` |
| `TailCopier` | `TailCopyWorker` |
| `Tiering` | `TieringContext` |
| `Trail` | `DelayedPosition` |
| `UploadTrial` | `UploadSpeedProbe` |
| `Vitals` | `NodeStatus` |
| `Waiters` | `LookupQueue` |
| `Witness` | `DurabilityMark` |
