# wrong-17: `/ready` and `status` said that all was well when it was not

**Found by** independent checks of 9013643.

| how it showed | cause | fix | test |
|---|---|---|---|
| With the leader dead during an accepted loss, `/ready` stayed 200, and `status` blamed the network | A node that may not stand never starts an election, and only that made it forget its leader | A leader is reported only while it is heard. `status` names the node that has the only copy | `ReadinessTest`, `StatusTest.nodesThatHaveYetToCopy...` |
| A follower 60 MB behind, and losing ground, was shown as a plain follower | "Catching up" meant "has an estimate of the time left" | `NodeState.isCatchingUp` also goes by the distance, and `/ready` uses it too | `StatusTest.aFollowerThatIsFarBehind...` |
| `sub --relay` succeeded although that relay was dead | The nodes stood in for it whenever it could not serve | They supply only what is too old for the relay, and only while that answers and is current (`Subscriber.Options.needsFirstFeed`) | `CurrentSourceTest.subscriberThatNeedsItsRelay...`, `VerbsIT.aChainOfRelays...` |

**Cost.** `sub --relay` now waits while its relay is down, as `sub --node` does. A follower that is more than half a segment behind now answers `/ready` with 503. That is what a rolling restart needs: stopping another node then would stop service.
