package io.kestrel.examples.venue;

import java.util.List;
import java.util.Optional;
import quickfix.FieldException;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.MessageUtils;
import quickfix.field.MsgType;
import quickfix.field.SessionRejectReason;
import quickfix.field.Text;

/**
 * Stands for a message that arrived whole, but whose fields cannot be parsed, so that QuickFIX/J counts and rejects it like any other malformed one.
 * It has no body, so no setting can make an order of it.
 */
final class UnparsableMessage extends Message {
    private static final long serialVersionUID = 1;

    /** BeginString, BodyLength, MsgType, MsgSeqNum, the two CompIDs, SendingTime, PossDupFlag and OrigSendingTime. */
    private static final List<Integer> HEADER_TAGS = List.of(8, 9, 35, 34, 49, 56, 52, 43, 122);

    UnparsableMessage(String text) throws InvalidMessage {
        // Only the parser can mark a message as malformed, and it does so for a repeated field.
        fromString((Text.FIELD + "=-" + FixText.SEPARATOR).repeat(2), null, false);
        removeField(Text.FIELD);
        // QuickFIX/J needs a type, and leaves an empty one out of its Reject.
        getHeader().setString(MsgType.FIELD, "");
        for (int tag : HEADER_TAGS) {
            FixText.field(text, tag)
                    .or(() -> Optional.ofNullable(MessageUtils.getStringField(text, tag)))
                    .ifPresent(value -> getHeader().setString(tag, value));
        }
    }

    @Override
    public FieldException getException() {
        return new FieldException(SessionRejectReason.INCORRECT_DATA_FORMAT_FOR_VALUE);
    }
}
