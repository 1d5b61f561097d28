package io.sablewire.edge.alias;

import com.google.common.net.HostAndPort;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.RRset;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.xbill.DNS.CNAMERecord;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.SOARecord;
import org.xbill.DNS.Section;
import org.xbill.DNS.SimpleResolver;
import org.xbill.DNS.Type;
import org.xbill.DNS.WireParseException;

/** Looks targets up at the operator's recursive resolvers, and sends to no other server. */
final class ResolverClient implements TargetCache.Lookup {
  private static final List<Duration> ATTEMPT_TIMEOUTS =
      List.of(Duration.ofSeconds(1), Duration.ofSeconds(4));
  private static final int UDP_PAYLOAD_BYTES = 1232;
  private static final int MAX_CNAME_COUNT = 16;
  private static final int MIN_TTL = 1;
  private static final int MAX_TTL = 3600;
  private static final int MAX_NEGATIVE_TTL = 60;
  private static final int NEGATIVE_TTL_WITHOUT_SOA = 5;
  private static final String MALFORMED_REPLY_ERROR = "The resolver's answer is malformed";

  private final List<HostAndPort> addresses;

  ResolverClient(List<HostAndPort> addresses) {
    this.addresses = List.copyOf(addresses);
  }

  @Override
  public Resolution resolveTarget(TargetKey key) throws LookupException {
    Record question = Record.newRecord(key.target().toName(), key.type(), DClass.IN);
    LookupException failure =
        new LookupException(
            "The target is not hosted here, and the operator has configured no resolver (--alias-resolver)",
            null);
    for (Duration timeout : ATTEMPT_TIMEOUTS) {
      for (HostAndPort address : addresses) {
        try {
          return parseReply(question, sendQuery(address, question, timeout), Instant.now());
        } catch (LookupException e) {
          failure = e;
        } catch (WireParseException e) {
          failure = new LookupException(MALFORMED_REPLY_ERROR, e);
        } catch (IOException e) {
          failure = new LookupException("The resolver did not answer", e);
        }
      }
    }
    throw failure;
  }

  /** Each query has a random id and source port. A truncated reply is repeated over TCP. */
  private static Message sendQuery(HostAndPort address, Record question, Duration timeout)
      throws IOException {
    SimpleResolver resolver =
        new SimpleResolver(
            new InetSocketAddress(InetAddress.getByName(address.getHost()), address.getPort()));
    resolver.setEDNS(0, UDP_PAYLOAD_BYTES, 0);
    resolver.setTimeout(timeout);
    return resolver.send(Message.newQuery(question));
  }

  /** Takes only the addresses at the end of the chain that begins at the question's name. */
  static Resolution parseReply(Record question, Message reply, Instant now) throws LookupException {
    if (!reply.getHeader().getFlag(Flags.QR) || reply.getHeader().getFlag(Flags.TC)) {
      throw new LookupException(MALFORMED_REPLY_ERROR, null);
    }
    if (reply.getRcode() != Rcode.NOERROR && reply.getRcode() != Rcode.NXDOMAIN) {
      throw new LookupException("The resolver answered " + Rcode.string(reply.getRcode()), null);
    }
    Name name = question.getName();
    long ttl = MAX_TTL;
    for (int cnameCount = 0; cnameCount <= MAX_CNAME_COUNT; cnameCount++) {
      List<Record> records = selectRecords(reply, name, question.getType());
      if (!records.isEmpty()) {
        for (Record record : records) {
          ttl = Math.min(ttl, readTtl(record));
        }
        return new Resolution(encodeAddresses(records), (int) Math.max(ttl, MIN_TTL), now);
      }
      if (!(selectRecords(reply, name, Type.CNAME).stream().findFirst().orElse(null)
          instanceof CNAMERecord cname)) {
        ttl = Math.min(ttl, readNegativeTtl(reply, cnameCount > 0));
        return new Resolution(Bytes.EMPTY, (int) Math.max(ttl, MIN_TTL), now);
      }
      ttl = Math.min(ttl, readTtl(cname));
      name = cname.getTarget();
    }
    throw new LookupException(
        "The target's CNAMEs form a loop or a chain of over " + MAX_CNAME_COUNT, null);
  }

  private static List<Record> selectRecords(Message reply, Name owner, int type) {
    return reply.getSection(Section.ANSWER).stream()
        .filter(record -> record.getType() == type && record.getDClass() == DClass.IN)
        .filter(record -> record.getName().equals(owner))
        .toList();
  }

  /** RFC 2181 section 8: a TTL with its highest bit set is 0. */
  private static long readTtl(Record record) {
    return record.getTTL() > Integer.MAX_VALUE ? 0 : record.getTTL();
  }

  private static Bytes encodeAddresses(List<Record> records) throws LookupException {
    List<Bytes> rdata =
        records.stream().map(record -> Bytes.wrap(record.rdataToWireCanonical())).toList();
    try {
      return new RRset(records.getFirst().getType(), 0, rdata).encodedRdata();
    } catch (InvalidInputException e) {
      throw new LookupException("The target has too many addresses", e);
    }
  }

  /** A referral, an unfinished chain or a lame server's empty reply denies nothing. */
  private static long readNegativeTtl(Message reply, boolean hasCname) throws LookupException {
    List<Record> authority = reply.getSection(Section.AUTHORITY);
    for (Record record : authority) {
      if (record instanceof SOARecord soa) {
        return Math.min(MAX_NEGATIVE_TTL, Math.min(readTtl(soa), soa.getMinimum()));
      }
    }
    boolean isFinal =
        reply.getHeader().getFlag(Flags.RA) || (!hasCname && reply.getHeader().getFlag(Flags.AA));
    if (reply.getRcode() == Rcode.NOERROR
        && (!isFinal || authority.stream().anyMatch(record -> record.getType() == Type.NS))) {
      throw new LookupException("The resolver did not recurse", null);
    }
    return NEGATIVE_TTL_WITHOUT_SOA;
  }
}
