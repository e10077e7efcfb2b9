# A key writes only its own topics

**The problem.** A user who built a venue on f74c9c26 gave a broker a key that could only publish, as client 600. That key wrote a "fill" on topic 12, and broker 12's
SoupBinTCP reader got it. The manual said to check the client ID, which SoupBinTCP leaves out. `WriteTopicsTest` reproduces it on each route once the lane's check is removed.

**The rule.** A grant has a `WriteLimit`: one range of topics. It is among the terms from which the key's secret is derived, so an edited key opens nothing.
`PublisherSession.isAllowed` checks it after the request has been copied out of the client's reach. UDP, shared memory and a forwarding relay's tunnels all pass that one place.
A SoupBinTCP publisher cannot give a topic, and its relay publishes with the user's own key. The cost is at most three comparisons for a message with a topic, and nothing for one without.

## What "its own" is

| option | verdict |
|---|---|
| The topics that it may read | No. A broker reads market data, and could then forge it. |
| No topic at all | The safest, as a broker cannot even forge its own drop copy. It is `--write none`. As the default it would refuse a gateway that tags orders with its own number. |
| The topics with the numbers of its client IDs | Chosen. The example venue, the FIX gateway and the benchmark all answer client N on topic N already. |

The choice has a condition: a shared topic must not have the number of a broker's client ID. The example's market topic is 2^32, beyond all of them.
A message without a topic is always allowed. Orders have none, and no reader of a topic is sent one. A SoupBinTCP reader of the whole stream still cannot tell writers apart, and needs a key that is limited to a topic or a client.

An admin key, and a key without `--client`, are not limited by default: either can publish as the engine. `kestrel dev` and `bench` use admin keys, so they are unchanged.

`--read all` marks a service, which usually writes many topics. Letting it imply `--write all` would give that right unasked to a broker on a public stream. Leaving it at `own` would stop an engine
at its first output, in production. So `key add` demands `--write` beside it, which fails a script at once and names the flag.

## Who says "refused"

The first plan was a new answer from the leader. But a message that reaches the leader has taken a number, so all behind it would be refused for the gap, and the gateway would have to number them again.
The library knows the grant, so it refuses at once and the message takes no number, as for one that is too long. No released library can load a limited key, so only an altered one can send such a message.
The leader treats that as it does a foreign client ID: it takes nothing, closes the session, logs the key, and counts it in `sessions_expelled`.

Under a number that the caller chose, the outcome is *unknown*, with the same reason. A process with the broker's earlier, wider key may have sent that very message, which is likeliest just when keys are being replaced.

## Beside f74c9c26

Its nodes skip the new fields, derive another secret, and turn the key away. So the key fails closed with no need for the cluster's version, and works at each node as soon as that is upgraded.
Waiting for the raise would have gained nothing, and `key add` asks no node. Their answer says only "bad key", so the client reads the version in its header, and names the real cause.
Programs of f74c9c26 refuse the key's file for its unknown lines. A key without a limit has the same file and secret as before.

An alternative was one new role, "publish on own topics", with no new field. It could not express a market-data service's range.

## Later

Sets of topics need a new body for `WriteLimit`, its terms in `Key.derive`, its fields in four messages, and its lines in `KeyFile` and `KeyRegister`. The checks ask only `allows`.
