package io.sablewire.systemtests.api;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.sablewire.runtime.dns.DnsExchange;
import io.sablewire.runtime.dns.DnsServer;
import io.sablewire.runtime.dns.DnsServerLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** A resolver on loopback that answers from a table, and SERVFAIL for other names. */
final class MockResolver implements AutoCloseable {
  private record Target(int ttl, List<String> addresses) {}

  private final Map<String, Target> targets = new ConcurrentHashMap<>();
  private final Multiset<String> queriedNames = ConcurrentHashMultiset.create();
  private final DnsServer server;

  MockResolver(int port) {
    server =
        new DnsServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
            DnsServerLimits.createDefault(),
            this::answerQuery);
  }

  void putTarget(String name, int ttl, String... addresses) {
    targets.put(name, new Target(ttl, List.of(addresses)));
  }

  void removeTarget(String name) {
    targets.remove(name);
  }

  int countQueries(String name) {
    return queriedNames.count(name);
  }

  private void answerQuery(byte[] wire, DnsExchange exchange) {
    try {
      Message reply = new Message(wire);
      Record question = reply.getQuestion();
      Name name = question.getName();
      queriedNames.add(name.toString());
      reply.getHeader().setFlag(Flags.QR);
      reply.getHeader().setFlag(Flags.RA);
      Target target = targets.get(name.toString());
      reply.getHeader().setRcode(target == null ? Rcode.SERVFAIL : Rcode.NOERROR);
      for (String address : target == null ? List.<String>of() : target.addresses()) {
        int type = address.contains(":") ? Type.AAAA : Type.A;
        if (type == question.getType()) {
          reply.addRecord(
              Record.fromString(name, type, DClass.IN, target.ttl(), address, Name.root),
              Section.ANSWER);
        }
      }
      byte[] replyWire = reply.toWire(exchange.isTcp() ? Message.MAXLENGTH : 1232);
      exchange.sendMessage(replyWire, replyWire.length);
      exchange.complete();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    server.close();
  }
}
