package io.sablewire.api.dnsupdate;

import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.RecordTypes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Header;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.TSIGRecord;

/**
 * Encodes the records of a transfer into signed messages (RFC 5936 section 2.2, RFC 8945 section
 * 5.3.1). Each message repeats the question, and owner names point to its name.
 */
final class TransferEncoder {
  /** A compression pointer reaches only the first 16 KiB of a message. */
  private static final int TARGET_MESSAGE_BYTES = 16 << 10;

  private static final int POINTER_TAG = 0xc000;
  private static final int ANSWER_COUNT_OFFSET = 6;
  private static final int ADDITIONAL_COUNT_OFFSET = 10;

  /** A pointer, the type, the class, the TTL and RDLENGTH. */
  private static final int RECORD_HEADER_BYTES = 12;

  private final TSIG key;
  private final Consumer<byte[]> output;
  private final Message response;
  private final ByteBuffer buffer = ByteBuffer.allocate(Message.MAXLENGTH);
  private final int questionEnd;
  private TSIGRecord previousSignature;
  private boolean isFirstMessage = true;
  private int recordCount;

  // The owner of the message's last record, and where its labels start.
  private @Nullable NameKey lastOwner;
  private int lastOwnerOffset;

  TransferEncoder(Message request, TSIG key, Consumer<byte[]> output) {
    this.key = key;
    this.output = output;
    previousSignature = request.getTSIG();
    response = Responses.createResponse(request);
    response.getHeader().setFlag(Flags.AA);
    questionEnd = buffer.put(response.toWire()).position();
  }

  /** Refuses the transfer if no secondary could serve {@code rrset}. */
  void checkRRset(NameKey owner, RRset rrset) {
    if (rrset.type() == RecordTypes.ALIAS) {
      // Its addresses change without a new serial. The client discards the earlier messages.
      throw new RcodeException(
          Rcode.REFUSED,
          "A zone with an ALIAS cannot be transferred: "
              + DnsName.fromName(response.getQuestion().getName()).resolve(owner));
    }
  }

  /** Adds the records of {@code rrset} at {@code owner}, with {@code ttl}. */
  void addRRset(NameKey owner, RRset rrset, int ttl) {
    checkRRset(owner, rrset);
    rrset.visitRecords(
        (rdata, start, end) -> {
          int maxBytes = owner.bytes().length() + RECORD_HEADER_BYTES + end - start;
          if (recordCount > 0 && buffer.position() + maxBytes > TARGET_MESSAGE_BYTES) {
            flushMessage();
          }
          writeOwner(owner);
          buffer.putChar((char) rrset.type()).putChar((char) DClass.IN).putInt(ttl);
          buffer.putChar((char) (end - start)).put(rdata, start, end - start);
          recordCount++;
          return true;
        });
  }

  private void writeOwner(NameKey owner) {
    if (owner.equals(lastOwner)) {
      buffer.putChar((char) (POINTER_TAG | lastOwnerOffset));
      return;
    }
    lastOwner = owner;
    lastOwnerOffset = owner.isApex() ? Header.LENGTH : buffer.position();
    byte[] labels = owner.toWire();
    buffer.put(labels, 0, labels.length - 1).putChar((char) (POINTER_TAG | Header.LENGTH));
  }

  /** Signs the records that were added since the last message, and passes them to the output. */
  void flushMessage() {
    buffer.putChar(ANSWER_COUNT_OFFSET, (char) recordCount);
    buffer.putChar(ADDITIONAL_COUNT_OFFSET, (char) 0);
    previousSignature =
        key.generate(response, copyMessage(), Rcode.NOERROR, previousSignature, isFirstMessage);
    buffer.put(previousSignature.toWire(Section.ADDITIONAL));
    buffer.putChar(ADDITIONAL_COUNT_OFFSET, (char) 1);
    output.accept(copyMessage());
    buffer.position(questionEnd);
    isFirstMessage = false;
    recordCount = 0;
    lastOwner = null;
  }

  private byte[] copyMessage() {
    return Arrays.copyOf(buffer.array(), buffer.position());
  }
}
