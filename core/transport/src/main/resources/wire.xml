<?xml version="1.0" encoding="UTF-8"?>
<!--
  Every datagram is the header, one of these blocks, any trailing bytes, and a 16-byte tag.
  Once a version is released its fields never move: a later field goes at the end of its block, with sinceVersion.
  docs/internals/wire.md has the rules for growth, and the numbers that are reserved.
-->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="io.kestrel.transport.wire"
                   id="19283" version="10" byteOrder="littleEndian">
  <types>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16" description="The newest that the sender speaks, in which the block is laid out"/>
      <type name="minVersion" primitiveType="uint16" description="The oldest that may read this datagram, skipping what it does not know"/>
      <type name="packetNumber" primitiveType="uint8" length="6" description="A number of 47 bits, with the top bit set"/>
    </composite>
    <type name="imprint" primitiveType="uint8" length="128"/>
    <type name="sha256" primitiveType="uint8" length="32"/>
    <type name="perNode" primitiveType="int64" length="8" description="A slot for each member, by its ID modulo 8; 0 where there is none"/>
        <type name="narrowPerNode" primitiveType="int32" length="8"/>
  </types>

  <!-- The handshake, with a lane or a feed. No answer is longer than the Hello that caused it. -->
  <sbe:message name="Hello" id="1" description="To a relay, followed by a ticket">
    <field name="clusterId" id="1" type="int64"/>
    <field name="session" id="2" type="int64"/>
    <field name="cookie" id="3" type="int64"/>
    <field name="keyId" id="4" type="int64"/>
    <field name="role" id="5" type="int32"/>
    <field name="firstClient" id="6" type="int32"/>
    <field name="lastClient" id="7" type="int32"/>
    <field name="attempt" id="8" type="int32"/>
    <field name="shared" id="9" type="int8"/>
    <field name="datagramBytes" id="10" type="int32" description="The longest that the client sends or takes"/>
    <field name="pass" id="11" type="int64" description="From a Welcome or a Ticket of any node; 0 if it has had none"/>
    <field name="firstTopic" id="30" type="int64" description="With the next two, the key's ReadLimit"/>
    <field name="endTopic" id="31" type="int64"/>
    <field name="readFlags" id="32" type="int8"/>
    <field name="gateway" id="40" type="int32" description="A client ID that the connection publishes as, by which a lane finds its dead predecessor; or -1, or -2 if it has only an operator's commands"/>
    <field name="tunnel" id="70" type="int64" description="The name of a relay's tunnel through which the pipe is to go, or 0"/>
    <field name="isWriteLimited" id="33" type="int8" sinceVersion="9" description="With the next two, the key's WriteLimit"/>
    <field name="firstWriteTopic" id="34" type="int64" sinceVersion="9"/>
    <field name="lastWriteTopic" id="35" type="int64" sinceVersion="9"/>
  </sbe:message>
  <sbe:message name="Challenge" id="2">
    <field name="session" id="1" type="int64"/>
    <field name="cookie" id="2" type="int64"/>
    <field name="attempt" id="3" type="int32"/>
    <field name="port" id="4" type="int32"/>
    <field name="windowBytes" id="5" type="int32" description="The size of a shared pipe's ring of requests; 0 from a feed"/>
  </sbe:message>
  <sbe:message name="Welcome" id="3">
    <field name="session" id="1" type="int64"/>
    <field name="nonce" id="2" type="int64"/>
    <field name="attempt" id="3" type="int32"/>
    <field name="shared" id="4" type="int8"/>
    <field name="datagramBytes" id="5" type="int32" description="The lesser of the two ends'"/>
    <field name="pass" id="6" type="int64" description="From a node's feed; otherwise 0"/>
    <field name="segmentBytes" id="7" type="int32" description="From a feed; otherwise 0"/>
  </sbe:message>
  <sbe:message name="Reject" id="4" description="A hint for an error message; only a revocation and a lack of room are sealed and believed">
    <field name="session" id="1" type="int64"/>
    <field name="reason" id="2" type="int32"/>
    <field name="attempt" id="3" type="int32"/>
    <field name="fullEpoch" id="4" type="int32" description="The epoch that the node leads, if none of its lanes has room; otherwise 0"/>
  </sbe:message>
  <sbe:message name="Carrying" id="19" description="Replaces the gateway that the Hello named">
    <field name="session" id="1" type="int64"/>
    <field name="gateway" id="2" type="int32"/>
  </sbe:message>
  <sbe:message name="Bye" id="5">
    <field name="session" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="Versions" id="11" description="Answers a version probe; its header has the range. Not sealed, and the same in every version">
    <field name="nonce" id="1" type="int64"/>
  </sbe:message>

  <!-- How a reader gets in at a relay. Relays forward all but the first unchanged, and route answers by the session. -->
  <sbe:message name="Referral" id="6" description="Not sealed: the Hello lacks a ticket for this relay, or has one though this is a node">
    <field name="session" id="1" type="int64"/>
    <field name="relayKeyId" id="2" type="int64"/>
    <field name="relayFirstClient" id="3" type="int32"/>
    <field name="relayLastClient" id="4" type="int32"/>
    <field name="isRelay" id="5" type="int8"/>
  </sbe:message>
  <sbe:message name="TicketRequest" id="7" blockLength="112" description="Padded, so that its answer can grow and still be no longer">
    <field name="session" id="1" type="int64"/>
    <field name="timeNs" id="2" type="int64"/>
    <field name="relayKeyId" id="3" type="int64"/>
    <field name="relayFirstClient" id="4" type="int32"/>
    <field name="relayLastClient" id="5" type="int32"/>
    <field name="clusterId" id="6" type="int64"/>
    <field name="keyId" id="7" type="int64"/>
    <field name="role" id="8" type="int32"/>
    <field name="firstClient" id="9" type="int32"/>
    <field name="lastClient" id="10" type="int32"/>
    <field name="firstTopic" id="30" type="int64" description="With the next two, the key's ReadLimit"/>
    <field name="endTopic" id="31" type="int64"/>
    <field name="readFlags" id="32" type="int8"/>
    <field name="isWriteLimited" id="33" type="int8" sinceVersion="9" description="With the next two, the key's WriteLimit"/>
    <field name="firstWriteTopic" id="34" type="int64" sinceVersion="9"/>
    <field name="lastWriteTopic" id="35" type="int64" sinceVersion="9"/>
  </sbe:message>
  <sbe:message name="Ticket" id="8" description="Followed by the ticket">
    <field name="session" id="1" type="int64"/>
    <field name="echoNs" id="2" type="int64"/>
    <field name="relayKeyId" id="3" type="int64"/>
    <field name="relayFirstClient" id="4" type="int32"/>
    <field name="relayLastClient" id="5" type="int32"/>
    <field name="pass" id="6" type="int64"/>
  </sbe:message>
  <sbe:message name="Receipt" id="9" blockLength="112" description="From a relay to a node, and back with the proof; as long as a TicketRequest">
    <field name="session" id="1" type="int64"/>
    <field name="revokedKeyId" id="2" type="int64"/>
    <field name="proof" id="3" type="int64"/>
    <field name="relayKeyId" id="4" type="int64"/>
    <field name="relayFirstClient" id="5" type="int32"/>
    <field name="relayLastClient" id="6" type="int32"/>
    <field name="isAnswer" id="7" type="int8" description="Or a replayed answer would go back and forth between two nodes"/>
    <field name="ticketWord" id="8" type="int64" description="Unless 0, the question is whether a node would still issue this ticket to the reader below"/>
    <field name="keyId" id="9" type="int64"/>
    <field name="role" id="10" type="int32"/>
    <field name="firstClient" id="11" type="int32"/>
    <field name="lastClient" id="12" type="int32"/>
    <field name="firstTopic" id="13" type="int64"/>
    <field name="endTopic" id="14" type="int64"/>
    <field name="readFlags" id="15" type="int8"/>
    <field name="ticketVerdict" id="16" type="int8" description="In the answer to that: 1 if it would, 2 if the reader's key is retired"/>
    <field name="isWriteLimited" id="33" type="int8" sinceVersion="9" description="With the next two, the key's WriteLimit"/>
    <field name="firstWriteTopic" id="34" type="int64" sinceVersion="9"/>
    <field name="lastWriteTopic" id="35" type="int64" sinceVersion="9"/>
  </sbe:message>

  <!-- Between a connection and a lane, both ways. -->
  <sbe:message name="Piece" id="10" description="Followed by the gaps, then by bytes of the pipe">
    <field name="session" id="1" type="int64"/>
    <field name="position" id="2" type="int64"/>
    <field name="received" id="3" type="int64"/>
    <field name="window" id="4" type="int32"/>
    <field name="paceUs" id="5" type="int16"/>
    <field name="flags" id="6" type="int8"/>
    <field name="gaps" id="7" type="int8"/>
  </sbe:message>

  <!-- From a connection to the leader's lane. -->
  <sbe:message name="Presence" id="12" description="Followed by a PresenceEntry for each publisher">
    <field name="session" id="1" type="int64"/>
    <field name="serial" id="2" type="int64" description="Rises with each datagram, so that a replayed one is ignored"/>
    <field name="isClosing" id="3" type="int8"/>
  </sbe:message>
  <sbe:message name="PresenceEntry" id="13" description="Never a datagram: an entry of the list that follows a Presence, without a header">
    <field name="token" id="1" type="int64"/>
    <field name="wantedTimeNs" id="2" type="int64" description="The time that the publisher wants to see in the stream, or 0"/>
    <field name="client" id="3" type="int32"/>
    <field name="heldBackPercent" id="84" type="int8" description="For how much of the time the publisher has lately waited for credit"/>
  </sbe:message>

  <!-- Between a reader and a feed. -->
  <sbe:message name="Seek" id="20">
    <field name="session" id="1" type="int64"/>
    <field name="value" id="2" type="int64"/>
    <field name="request" id="3" type="int32"/>
    <field name="kind" id="4" type="int32"/>
    <field name="history" id="5" type="int64"/>
    <field name="client" id="6" type="int32" sinceVersion="9" description="Whose number the value is, for kind 5"/>
  </sbe:message>
  <sbe:message name="Found" id="21">
    <field name="session" id="1" type="int64"/>
    <field name="batch" id="2" type="int64"/>
    <field name="position" id="3" type="int64"/>
    <field name="request" id="4" type="int32"/>
    <field name="result" id="5" type="int32"/>
    <field name="expiredMessages" id="6" type="int64" description="For an expired number, how many messages precede the position; otherwise 0"/>
    <field name="hasPassedTime" id="7" type="int8" description="1 if a time was found before the end of the stream"/>
    <field name="nextSeq" id="8" type="int64" sinceVersion="10" description="For a client's number that is ahead, that client's next number; otherwise 0"/>
  </sbe:message>
  <sbe:message name="Demand" id="22" description="Followed by the gaps">
    <field name="session" id="1" type="int64"/>
    <field name="received" id="2" type="int64"/>
    <field name="window" id="3" type="int32" description="In positions; but for a filtered flow of version 9, in bytes of runs"/>
    <field name="flow" id="4" type="int32"/>
    <field name="wantsOffer" id="5" type="int8"/>
    <field name="borrows" id="6" type="int8" description="No longer used"/>
    <field name="history" id="7" type="int64"/>
    <field name="timeNs" id="8" type="int64"/>
    <field name="wasAway" id="9" type="int8" description="What this acknowledges may have waited for the reader, so it times no round trip"/>
    <field name="reportsPosition" id="10" type="int8"/>
    <field name="readPosition" id="11" type="int64" description="How far the reader has handled the stream, if it reports that"/>
    <field name="isFiltered" id="30" type="int8" description="Send Extracts by the session's ReaderFilter, and nothing until that has come"/>
        <field name="membersVersion" id="70" type="int64" description="Of the latest committed list of members that the sender knows"/>
        <field name="isStandby" id="71" type="int8" description="The sender is a node without a vote, so its copy takes nothing from the log's writes"/>
    <field name="relayAddress" id="84" type="int64" description="Where the sender listens, if it is a relay"/>
    <field name="leastRoundTripUs" id="72" type="int32" description="From a standby, a relay or a filtered reader, which is paced if that is long; otherwise 0"/>
    <field name="provenCommit" id="12" type="int64" description="The commit in the last offer that had a proof; otherwise 0"/>
    <field name="commitProof" id="13" type="int64"/>
    <field name="awaitsLevel" id="14" type="int8" sinceVersion="9" description="1 if the reader is not live, and wants offers while it is silent"/>
  </sbe:message>
  <sbe:message name="Offer" id="23" description="What a feed holds, and how far it has sent. Followed by its path, if it is a relay, and its history">
    <field name="session" id="1" type="int64"/>
    <field name="oldest" id="2" type="int64"/>
    <field name="commit" id="3" type="int64"/>
    <field name="sent" id="4" type="int64"/>
    <field name="serial" id="5" type="int64"/>
    <field name="flow" id="6" type="int32"/>
    <field name="spreadUs" id="7" type="int32" description="Negative in an offer that was not asked for: the echoed demand came so long before bootTimeNs"/>
    <field name="flags" id="8" type="int8"/>
    <field name="knownCommit" id="9" type="int64"/>
    <field name="timeNs" id="10" type="int64"/>
    <field name="echoNs" id="11" type="int64"/>
    <!-- Narrow, as a crowd's offers take much of a thin link. -->
    <field name="expiredSegments" id="12" type="int32" description="-1 if unknown; -2 - N if N have expired, and a silent member may keep what follows"/>
    <field name="currentForMs" id="13" type="int16"/>
    <field name="confirmedAgoMs" id="14" type="int16" description="The commit covers all that was committed until so long before timeNs; negative if that is not known"/>
    <field name="bootTimeNs" id="20" type="int64" description="As timeNs, by the clock that counts sleep, which committedNs goes by"/>
    <field name="streamId" id="15" type="int64"/>
    <field name="commitProof" id="16" type="int64" description="From a current node, the nodes' keyed code for the commit; otherwise 0"/>
    <field name="lacksRoom" id="17" type="int8" sinceVersion="9" description="1 if the feed has no room for the session's ReaderFilter"/>
  </sbe:message>
  <sbe:message name="Supply" id="24" description="Followed by committed bytes of the stream">
    <field name="session" id="1" type="int64"/>
    <field name="position" id="2" type="int64"/>
    <field name="flow" id="3" type="int32"/>
    <field name="fromArchive" id="4" type="int16"/>
    <field name="hasDigestTag" id="6" type="int16" description="No longer used"/>
    <field name="committedNs" id="5" type="int64"/>
  </sbe:message>
  <sbe:message name="GroupInvitation" id="76" description="From a node to a relay. Followed by the multicast group's key, encrypted for that relay">
    <field name="session" id="1" type="int64"/>
    <field name="group" id="2" type="int64" description="The IPv4 address times 65,536, plus the port"/>
    <field name="keyId" id="3" type="int64" description="Stands in the place of the session in the group's Supplies"/>
    <field name="echoNs" id="4" type="int64"/>
    <field name="flow" id="5" type="int32"/>
    <field name="nextNumber" id="6" type="int64" sinceVersion="9" description="The packet number of the group's next datagram"/>
  </sbe:message>
  <sbe:message name="GroupHeard" id="77" description="Answers a GroupInvitation">
    <field name="session" id="1" type="int64"/>
    <field name="keyId" id="2" type="int64" description="The key under which the relay has lately heard a beacon, or 0"/>
  </sbe:message>
  <sbe:message name="SeatRequest" id="100" sinceVersion="9" description="From a late reader on the feed's host, which would share a sweep">
    <field name="session" id="1" type="int64"/>
    <field name="position" id="2" type="int64"/>
    <field name="history" id="3" type="int64"/>
  </sbe:message>
  <sbe:message name="Seat" id="101" sinceVersion="9">
    <field name="session" id="1" type="int64"/>
    <field name="sweep" id="2" type="int32" description="The sweep that has the position or will soon bring it; -1 if there is none"/>
  </sbe:message>
  <sbe:message name="ReaderFilter" id="26" description="Followed by up to 30 ranges, each a first and a last number of 8 bytes: a part of the list of topics, client IDs and the key's topics">
    <field name="session" id="1" type="int64"/>
    <field name="topicRangesBeforeParts" id="2" type="int8" description="No longer used"/>
    <field name="passesEvents" id="3" type="int8"/>
    <field name="part" id="4" type="uint16" sinceVersion="9"/>
    <field name="topicRanges" id="5" type="uint16" sinceVersion="9" description="With the next two, in all the parts"/>
    <field name="clientRanges" id="6" type="uint16" sinceVersion="9"/>
    <field name="keyRanges" id="7" type="uint16" sinceVersion="9"/>
  </sbe:message>
  <sbe:message name="FilterWanted" id="105" sinceVersion="9" description="Asks for 64 parts of the ReaderFilter">
    <field name="session" id="1" type="int64"/>
    <field name="part" id="2" type="uint16" description="The first"/>
  </sbe:message>
  <sbe:message name="Extract" id="27" description="A Supply for a filtered reader. Followed by runs, each an offset (4), a length (4) and those bytes. The rest of the range reads as zeros">
    <field name="session" id="1" type="int64"/>
    <field name="position" id="2" type="int64"/>
    <field name="committedNs" id="3" type="int64"/>
    <field name="boundary" id="4" type="int64" description="The last start of a batch at or before the range's end"/>
    <field name="messagesBefore" id="5" type="int64" description="How many messages the stream has before the boundary"/>
    <field name="length" id="6" type="int32"/>
    <field name="flow" id="7" type="int32"/>
    <field name="fromArchive" id="8" type="int8"/>
  </sbe:message>

  <!-- Between nodes. Each starts with the sender, most with its epoch next, and each has a trailer before its tag. -->
  <sbe:message name="Greeting" id="29" description="Under a key that all nodes share, whatever their cluster files. Followed by a SettingDigest for each setting">
    <field name="sender" id="1" type="int32"/>
    <field name="segmentBytes" id="2" type="int32"/>
    <field name="members" id="3" type="int64"/>
    <field name="challenge" id="4" type="int64"/>
    <field name="step" id="5" type="int8"/>
    <field name="streamId" id="6" type="int64"/>
    <field name="membersVersion" id="70" type="int64" description="Of the latest committed list of members that the sender knows"/>
    <field name="history" id="71" type="int64"/>
    <field name="hasLeader" id="72" type="int8"/>
  </sbe:message>
  <sbe:message name="SettingDigest" id="28" description="Never a datagram: an entry of the list that follows a Greeting, without a header">
    <field name="tag" id="1" type="uint8"/>
    <field name="digest" id="2" type="int32"/>
  </sbe:message>
  <sbe:message name="Replicate" id="30" description="Followed by bytes of the stream">
    <field name="sender" id="1" type="int32"/>
    <field name="epoch" id="2" type="int32"/>
    <field name="position" id="3" type="int64"/>
    <field name="commit" id="4" type="int64"/>
  </sbe:message>
  <sbe:message name="Heartbeat" id="31" description="Followed by each member's admission number, in 8 bytes">
    <field name="sender" id="1" type="int32"/>
    <field name="epoch" id="2" type="int32"/>
    <field name="timeNs" id="3" type="int64"/>
    <field name="commit" id="4" type="int64"/>
    <field name="floor" id="5" type="int64"/>
    <field name="incarnation" id="6" type="int64"/>
    <field name="admitAt" id="7" type="int64"/>
    <field name="reportQueueNs" id="9" type="int64" description="The least queueing delay of the receiver's reports since the last heartbeat; negative if none came"/>
    <field name="mayOverdraw" id="10" type="int8" description="The log is longer than the receiver has room for, and no majority can take it without the receiver"/>
    <field name="owesComparison" id="11" type="int8" description="The log has yet to be compared with the cold tier, so no client's request is taken"/>
    <field name="currentUntilNs" id="20" type="int64" description="When the lease ends, by the receiver's clock"/>
    <field name="reportEchoNs" id="40" type="int64" description="The time in the receiver's last report"/>
    <field name="confirmedNs" id="41" type="int64" description="The time in the latest heartbeat that a majority has answered"/>
    <field name="end" id="30" type="int64" description="Of the sender's log"/>
    <field name="keysInTouch" id="31" type="int16" description="About how many publishers' keys get through to the sender, and hear it"/>
    <field name="isProvisional" id="32" type="int8" description="The admission leaves the receiver unconfirmed"/>
    <field name="clockTimeline" id="60" type="int64" description="Of the log's clock"/>
    <field name="clockReadingNs" id="61" type="int64" description="The present reading of the log's clock; the least int64 if unknown"/>
    <field name="clockConfirmedNs" id="62" type="int64" description="The latest reading that a majority's clocks have reached"/>
    <field name="clockGapNs" id="63" type="int64" description="A lower reading precedes a gap"/>
    <field name="clockMaxOffsetNs" id="64" type="int64" description="The most that the log's clock is ahead of the receiver's boot clock; the least int64 if unknown"/>
    <field name="clockIncarnation" id="69" type="int64" description="The incarnation of the follower that clockMaxOffsetNs holds for"/>
    <field name="bootNs" id="65" type="int64" description="The sender's boot clock"/>
    <field name="roundTripNs" id="70" type="int64" description="The smoothed time from a heartbeat to the receiver's report of it; 0 if unknown"/>
  </sbe:message>
  <sbe:message name="Report" id="32" description="To the core: what is synced">
    <field name="sender" id="1" type="int32"/>
    <field name="epoch" id="2" type="int32"/>
    <field name="incarnation" id="3" type="int64"/>
    <field name="durable" id="4" type="int64"/>
    <field name="echoNs" id="5" type="int64"/>
    <field name="roomEnd" id="6" type="int64"/>
    <field name="standing" id="7" type="int8"/>
    <field name="admission" id="8" type="int64"/>
    <field name="admissionsSaved" id="9" type="int64"/>
    <field name="wallTimeNs" id="10" type="int64"/>
    <field name="timeNs" id="11" type="int64"/>
    <field name="heartbeatQueueNs" id="12" type="int64" description="The queueing delay of the last heartbeat; negative if it has been told"/>
    <field name="vouching" id="13" type="int8" description="Of a node that was vouched for: 1 if it wants a new admission number, 2 until every other node has saved that, as also after a provisional admission"/>
    <field name="waivesComparison" id="14" type="int8" description="The sender has compared the log with the cold tier, or was started with --skip-cold-check"/>
    <field name="peersHeard" id="15" type="uint16" description="A bit for each peer in good standing that the sender hears"/>
    <field name="bootNs" id="60" type="int64" description="The sender's boot clock"/>
    <field name="bootEchoNs" id="61" type="int64" description="The boot clock in the last heartbeat"/>
    <field name="clockCountNs" id="62" type="int64" description="How far the sender's own clock bears the log's clock out; the least int64 if unknown"/>
    <field name="wantsHeartbeat" id="70" type="int8" description="The sender has had a death notice, and asks for a heartbeat at once"/>
  </sbe:message>
  <sbe:message name="Want" id="38" description="To a replicator: what has arrived. Followed by the gaps">
    <field name="sender" id="1" type="int32"/>
    <field name="epoch" id="2" type="int32"/>
    <field name="incarnation" id="3" type="int64"/>
    <field name="received" id="4" type="int64"/>
    <field name="echoNs" id="5" type="int64"/>
    <field name="window" id="6" type="int32"/>
    <field name="flow" id="7" type="int32"/>
    <field name="datagramBytes" id="8" type="int32" description="The longest that the follower takes"/>
    <field name="toSecondReceiver" id="9" type="int8" sinceVersion="9" description="This flow should go to the port of the follower's replicator for the leader"/>
  </sbe:message>
  <sbe:message name="Probe" id="33" description="Where does the leader's log leave this one?">
    <field name="sender" id="1" type="int32"/>
    <field name="epoch" id="2" type="int32"/>
    <field name="token" id="3" type="int64"/>
    <field name="lastEpoch" id="4" type="int32"/>
  </sbe:message>
  <sbe:message name="Match" id="34">
    <field name="sender" id="1" type="int32"/>
    <field name="epoch" id="2" type="int32"/>
    <field name="token" id="3" type="int64"/>
    <field name="sharedEnd" id="4" type="int64"/>
    <field name="oldest" id="5" type="int64"/>
    <field name="freshStart" id="6" type="int64"/>
    <field name="sharedEpoch" id="7" type="int32"/>
    <field name="anchored" id="8" type="int8"/>
    <field name="streamId" id="9" type="int64"/>
  </sbe:message>
  <sbe:message name="Canvass" id="35">
    <field name="sender" id="1" type="int32"/>
    <field name="epoch" id="2" type="int32"/>
    <field name="incarnation" id="3" type="int64"/>
    <field name="logEnd" id="4" type="int64"/>
    <field name="lastEpoch" id="5" type="int32"/>
    <field name="round" id="6" type="int8"/>
  </sbe:message>
  <sbe:message name="Vote" id="36">
    <field name="sender" id="1" type="int32"/>
    <field name="epoch" id="2" type="int32"/>
    <field name="incarnation" id="3" type="int64"/>
    <field name="candidateIncarnation" id="4" type="int64"/>
    <field name="askedEpoch" id="5" type="int32"/>
    <field name="round" id="6" type="int8"/>
    <field name="granted" id="7" type="int8"/>
    <field name="standing" id="8" type="int8"/>
    <field name="disk" id="9" type="int8"/>
    <field name="wallTimeNs" id="10" type="int64"/>
    <field name="admissions" id="11" type="perNode"/>
    <field name="owesComparison" id="20" type="int8" description="As in the last Heartbeat that the sender knows of"/>
    <field name="isVouchedFor" id="21" type="int8" description="Its standing rests on --trust-disk"/>
    <field name="clockTimeline" id="60" type="int64" description="Of the log's clock"/>
    <field name="clockReadingNs" id="61" type="int64" description="A lower bound of the present reading of the log's clock; the least int64 if unknown"/>
    <field name="clockConfirmedNs" id="62" type="int64" description="The latest reading that a majority's clocks have reached"/>
    <field name="clockGapNs" id="63" type="int64" description="The last gap that the reading allows for"/>
    <field name="clockMaxReadingNs" id="64" type="int64" description="An upper bound of that reading; the least int64 if unknown"/>
    <field name="clockEpoch" id="65" type="int32" description="The epoch whose leader these fields come from"/>
    <field name="bootNs" id="66" type="int64" description="The sender's boot clock"/>
  </sbe:message>
  <sbe:message name="TakeOver" id="37">
    <field name="sender" id="1" type="int32"/>
    <field name="epoch" id="2" type="int32"/>
    <field name="successor" id="3" type="int32"/>
  </sbe:message>
  <sbe:message name="Announcement" id="39" description="Under a key that does not depend on the history. Followed by the sender's history">
    <field name="sender" id="1" type="int32"/>
    <field name="lastEpoch" id="2" type="int32"/>
    <field name="nonce" id="4" type="int64"/>
    <field name="timeNs" id="5" type="int64"/>
    <field name="logEnd" id="6" type="int64"/>
    <field name="knownEnd" id="7" type="int64"/>
    <field name="disk" id="8" type="int8"/>
    <field name="standing" id="9" type="int8"/>
    <field name="hasLeader" id="10" type="int8"/>
    <field name="acceptsLoss" id="11" type="int8"/>
    <field name="fromStore" id="12" type="int8"/>
    <field name="heard" id="13" type="int64" description="The nonce in the receiver's last announcement, or 0"/>
    <field name="founders" id="14" type="perNode"/>
    <field name="wallTimeNs" id="15" type="int64"/>
    <field name="commit" id="16" type="int64"/>
    <field name="commitEpoch" id="17" type="int32"/>
    <field name="cutAt" id="18" type="int64" description="Where the sender's log breaks off, if it has a statedCommit"/>
    <field name="statedCommit" id="19" type="int64" description="How far its disk says the stream was committed, if that is beyond the break; or 0"/>
    <field name="hasRemains" id="21" type="int8" description="Whether batches follow the break"/>
    <field name="storedEnd" id="22" type="int64" description="Where the cold tier ends, if the sender may accept a loss and its log lacks some of that; or 0"/>
    <field name="storedEpoch" id="23" type="int32"/>
    <field name="owesForkCheck" id="24" type="int8"/>
    <field name="highestHistory" id="25" type="int64"/>
        <field name="namedVoters" id="70" type="uint8" description="A bit for the slot of each node that --voters named at the sender; otherwise 0"/>
    <field name="streamId" id="71" type="int64"/>
    <field name="provenEnd" id="72" type="int64" description="How far a reader has proven that stream to be committed, while the sender checks for a rollback; otherwise 0"/>
    <field name="hasExpiryPart" id="73" type="int8" sinceVersion="9" description="1 if it counts only together with an ExpiryAnnouncement"/>
  </sbe:message>
  <sbe:message name="ExpiryAnnouncement" id="90" sinceVersion="9" description="Precedes an Announcement, which has no room for it, under the same key">
    <field name="sender" id="1" type="int32"/>
    <field name="epoch" id="2" type="int32"/>
    <field name="nonce" id="3" type="int64" description="As in that Announcement"/>
    <field name="history" id="4" type="int64"/>
    <field name="orderedEnd" id="5" type="int64" description="The furthest order to expire that the sender knows of, or 0"/>
    <field name="heldFrom" id="6" type="int64" description="The oldest offset in its folder, or in the cold tier if it may accept a loss"/>
    <field name="choicePosition" id="7" type="int64" description="If its history began by undoing an order, where the stream starts. Otherwise where the order ends with which it began"/>
    <field name="choiceKeeps" id="8" type="int8" description="Whether its history began by undoing an order"/>
    <field name="answer" id="9" type="int8" description="Its --expired: 0 if unstated, 1 for drop, 2 for keep"/>
    <field name="heldEnd" id="10" type="int64" sinceVersion="10" description="How far it holds the stream from heldFrom with no gap"/>
    <field name="joinedFrom" id="11" type="int64" sinceVersion="10" description="From where it holds the stream up to its log's end with no gap"/>
  </sbe:message>
  <sbe:message name="Revocations" id="42" description="Under the same key as an Announcement. Followed by IDs of revoked keys">
    <field name="sender" id="1" type="int32"/>
    <field name="epoch" id="2" type="int32"/>
  </sbe:message>

  <!-- With a node's first port, without a session. The Inquiry is padded to the size of its answer. -->
  <sbe:message name="Inquiry" id="40" blockLength="516">
    <field name="clusterId" id="1" type="int64"/>
    <field name="nonce" id="2" type="int64"/>
    <field name="keyId" id="3" type="int64"/>
    <field name="role" id="4" type="int32"/>
    <field name="firstClient" id="5" type="int32"/>
    <field name="lastClient" id="6" type="int32"/>
    <field name="stampNs" id="7" type="int64"/>
    <field name="firstTopic" id="30" type="int64" description="With the next two, the key's ReadLimit"/>
    <field name="endTopic" id="31" type="int64"/>
    <field name="readFlags" id="32" type="int8"/>
        <field name="membersVersion" id="70" type="int64" description="Of the latest committed list of members that the sender knows"/>
    <field name="isWriteLimited" id="33" type="int8" sinceVersion="9" description="With the next two, the key's WriteLimit"/>
    <field name="firstWriteTopic" id="34" type="int64" sinceVersion="9"/>
    <field name="lastWriteTopic" id="35" type="int64" sinceVersion="9"/>
    <field name="firstCounter" id="36" type="int16" sinceVersion="10" description="The counter with which the answer is to begin"/>
  </sbe:message>
  <sbe:message name="State" id="41" description="Followed by the counters">
    <field name="nonce" id="1" type="int64"/>
    <field name="commit" id="2" type="int64"/>
    <field name="durable" id="3" type="int64"/>
    <field name="oldest" id="4" type="int64"/>
    <field name="behindBytes" id="5" type="int64"/>
    <field name="catchUpNs" id="6" type="int64"/>
    <field name="node" id="7" type="int32"/>
    <field name="epoch" id="8" type="int32"/>
    <field name="leader" id="9" type="int32"/>
    <field name="role" id="10" type="int32"/>
    <field name="confirmed" id="11" type="int8"/>
    <field name="disk" id="12" type="int8"/>
    <field name="members" id="13" type="int64"/>
    <field name="history" id="14" type="int64"/>
    <field name="differences" id="15" type="perNode" description="By peer, a bit for the tag of each setting in which it differs from this node"/>
    <field name="stampedEnd" id="30" type="int64"/>
    <field name="streamId" id="31" type="int64"/>
        <field name="lagMs" id="70" type="narrowPerNode" description="From a leader: how far each member trails its commits"/>
    <field name="firstCounter" id="71" type="int16" sinceVersion="10"/>
    <field name="counterCount" id="72" type="int16" sinceVersion="10" description="How many counters the node has in all"/>
  </sbe:message>

  <!-- With a node's notary, without a session. The Query is padded to the size of its answer. -->
  <sbe:message name="Query" id="50" blockLength="448">
    <field name="clusterId" id="1" type="int64"/>
    <field name="nonce" id="2" type="int64"/>
    <field name="keyId" id="3" type="int64"/>
    <field name="segment" id="4" type="int64"/>
    <field name="role" id="5" type="int32"/>
    <field name="firstClient" id="6" type="int32"/>
    <field name="lastClient" id="7" type="int32"/>
    <field name="streamId" id="8" type="int64"/>
    <field name="orderedEnd" id="9" type="int64" description="From an admin key: all before this offset is to expire. Otherwise 0"/>
    <field name="orderedHistory" id="10" type="int64"/>
    <field name="storeBefore" id="11" type="int64" description="From an admin key: the cold tier is to get all before this offset now. Otherwise 0"/>
    <field name="wantsOnlySeal" id="12" type="int8" description="From a peer: 1 if a node that is recovering is to answer too"/>
    <field name="prefixEnd" id="20" type="int64" sinceVersion="9" description="From a peer that wants the two logs compared: where its own ends. Otherwise 0"/>
    <field name="challenge" id="90" type="int64" sinceVersion="10" description="From the latest Account of that node. An order to expire lapses with it"/>
  </sbe:message>
  <sbe:message name="Account" id="51">
    <field name="nonce" id="1" type="int64"/>
    <field name="asked" id="2" type="int64"/>
    <field name="oldest" id="3" type="int64"/>
    <field name="commit" id="4" type="int64"/>
    <field name="agreedEnd" id="5" type="int64"/>
    <field name="expiredEnd" id="6" type="int64"/>
    <field name="storedEnd" id="7" type="int64"/>
    <field name="uploadLease" id="8" type="int64"/>
    <field name="streamId" id="9" type="int64"/>
    <field name="damageCount" id="10" type="int64"/>
    <field name="lastDamaged" id="11" type="int64"/>
    <field name="history" id="12" type="int64"/>
    <field name="node" id="13" type="int32"/>
    <field name="leads" id="14" type="int8"/>
    <field name="fitToUpload" id="15" type="int8"/>
    <field name="isClearedToWrite" id="20" type="int8"/>
    <field name="orderedEnd" id="21" type="int64" description="An operator has ordered that all before this expires"/>
    <field name="storeProbe" id="22" type="int64"/>
    <field name="sizeLimits" id="23" type="perNode"/>
    <field name="imprint" id="24" type="imprint" description="Zeros if the node has none"/>
    <field name="storeGeneration" id="25" type="int64"/>
    <field name="latelyReadFrom" id="26" type="int64"/>
    <field name="latelyReadEnd" id="27" type="int64"/>
    <field name="retentionNs" id="28" type="int64"/>
    <field name="objectReadNs" id="40" type="int64"/>
    <field name="tailEnd" id="41" type="int64" description="How far this node has seen the cold tier to have the unfinished segment, or 0"/>
    <field name="confirmedEnd" id="42" type="int64" description="How far every cold store had the stream when this node last checked for a storeBefore, or 0"/>
    <field name="confirmedAgeNs" id="43" type="int64" description="How long ago that check began"/>
    <field name="referredEnd" id="44" type="int64" description="From a standby: the end of a segment that it leaves to the voters to put into the cold tier, or 0"/>
    <field name="prefixEnd" id="50" type="int64" sinceVersion="9" description="The lesser of the query's prefixEnd and the end of this node's log, or 0"/>
    <field name="prefixChecksum" id="51" type="int32" sinceVersion="9" description="Of the batch that ends there"/>
    <field name="loggedOrder" id="60" type="int64" sinceVersion="9" description="As much of orderedEnd as this node's log has committed"/>
    <field name="acceptedOrder" id="61" type="int64" sinceVersion="9" description="From a leader: how far it has logged an order to expire, or will. Otherwise 0"/>
    <field name="dueStart" id="62" type="int64" sinceVersion="9" description="Where the stream starts by what this node has let go. The leader logs the furthest"/>
    <field name="clusterVersion" id="63" type="int32" sinceVersion="9"/>
    <field name="withheldEnd" id="64" type="int64" sinceVersion="9" description="The furthest order of an earlier release that this node has or has heard of"/>
    <field name="isOldestUnexpired" id="65" type="int8" sinceVersion="10" description="The log's start has passed this node's oldest segment, though that is not due to expire"/>
    <field name="soleHolders" id="66" type="int16" sinceVersion="10" description="From a leader to a tool: a bit for each slot whose member may hold unexpired messages that no other has"/>
    <field name="challenge" id="90" type="int64" sinceVersion="10"/>
  </sbe:message>
  <sbe:message name="RangeQuery" id="52" blockLength="80" description="From a peer: the range lies within one stride">
    <field name="nonce" id="1" type="int64"/>
    <field name="streamId" id="2" type="int64"/>
    <field name="history" id="3" type="int64"/>
    <field name="from" id="4" type="int64"/>
    <field name="end" id="5" type="int64"/>
    <field name="prefixEnd" id="6" type="int64" sinceVersion="9" description="As in Query"/>
  </sbe:message>
  <sbe:message name="RangeDigest" id="53">
    <field name="nonce" id="1" type="int64"/>
    <field name="hash" id="2" type="sha256"/>
    <field name="end" id="3" type="int64" description="Where the node's copy of the range ends; 0 if it has none that it can read, and -1 if it cannot tell yet"/>
    <field name="checksum" id="4" type="int32" description="Of the copy's last batch"/>
    <field name="epoch" id="5" type="int32" description="Of the copy's last batch"/>
    <field name="node" id="6" type="int32"/>
    <field name="isCommitted" id="7" type="int8"/>
    <field name="isProven" id="8" type="int8" description="The copy matched a keyed hash, or was never read from the disk"/>
    <field name="isStartCommitted" id="9" type="int8"/>
    <field name="prefixEnd" id="10" type="int64" sinceVersion="9" description="As in Account"/>
    <field name="prefixChecksum" id="11" type="int32" sinceVersion="9"/>
  </sbe:message>

    <!-- The list of members. -->
    <sbe:message name="Members" id="60" description="Followed by the latest committed list. It answers a Demand, Greeting or Inquiry that shows an older one, and a ChangeMembers">
        <field name="session" id="1" type="int64" description="Or the nonce of the question"/>
        <field name="challenge" id="2" type="int64"/>
        <field name="verdict" id="3" type="int8"/>
    </sbe:message>
    <sbe:message name="ChangeMembers" id="61" description="To the leader's first port. Followed by the address of a new standby, and padded to the size of its answer">
        <field name="clusterId" id="1" type="int64"/>
        <field name="nonce" id="2" type="int64"/>
        <field name="keyId" id="3" type="int64"/>
        <field name="role" id="4" type="int32"/>
        <field name="firstClient" id="5" type="int32"/>
        <field name="lastClient" id="6" type="int32"/>
        <field name="member" id="7" type="int32"/>
        <field name="challenge" id="8" type="int64" description="From this leader's last answer. Nothing changes without a recent one"/>
        <field name="membersVersion" id="9" type="int64" description="Nothing changes unless this is still the list's version"/>
        <field name="kind" id="10" type="uint8"/>
        <field name="endpointBytes" id="11" type="uint8"/>
    </sbe:message>

  <!-- Upgrades and changes of keys, with a node's first port. They need an admin key. -->
  <sbe:message name="AdminRequest" id="62" description="Padded to the size of its answer">
    <field name="clusterId" id="1" type="int64"/>
    <field name="nonce" id="2" type="int64"/>
    <field name="keyId" id="3" type="int64"/>
    <field name="role" id="4" type="int32"/>
    <field name="firstClient" id="5" type="int32"/>
    <field name="lastClient" id="6" type="int32"/>
    <field name="skippedClients" id="7" type="int32" description="How many outdated clients the sender has had already; negative for no more"/>
    <field name="challenge" id="8" type="int64" description="From this leader's last answer. Nothing changes without a recent one"/>
    <field name="capsRevision" id="9" type="int64" description="From this leader's last answer. No cap changes if another has since"/>
    <field name="subjectKeyId" id="10" type="int64"/>
    <field name="amount" id="11" type="int32" description="The version to raise to, or the subject's cap"/>
    <field name="kind" id="12" type="uint8"/>
  </sbe:message>
  <sbe:message name="AdminState" id="63" description="Followed by the next outdated clients; by none at the list's end">
    <field name="nonce" id="1" type="int64"/>
    <field name="challenge" id="2" type="int64"/>
    <field name="capsRevision" id="3" type="int64"/>
    <field name="currentRoot" id="4" type="int64" description="With the next two, the labels of the roots in the node's key"/>
    <field name="oldestRoot" id="5" type="int64"/>
    <field name="newestRoot" id="6" type="int64"/>
    <field name="node" id="7" type="int32"/>
    <field name="clusterVersion" id="8" type="int32"/>
    <field name="nodeVersion" id="9" type="int32"/>
    <field name="skippedClients" id="10" type="int32"/>
    <field name="subjectCap" id="11" type="int32"/>
    <field name="isSubjectRevoked" id="12" type="int8"/>
    <field name="verdict" id="13" type="uint8"/>
    <field name="sharedCap" id="14" type="int32" description="With a verdict: the log's cap that holds for the subject, whichever of its IDs has it"/>
    <field name="fileCap" id="15" type="int64" description="Likewise, that of the leader's key_rates"/>
    <field name="hasFoundersRoot" id="16" type="int8" description="1 if the node still accepts the root that init drew"/>
  </sbe:message>
</sbe:messageSchema>
