package io.sablewire.edge.dns;

import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RRset;
import io.sablewire.edge.alias.TargetAnswer;
import io.sablewire.edge.alias.TargetKey;
import io.sablewire.edge.alias.TargetSource;
import io.sablewire.edge.dns.Response.Entry;
import java.util.ArrayList;
import java.util.List;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/**
 * Finds the addresses of an ALIAS target as a resolver would: from hosted zones, in the query's
 * snapshot, until the chain leaves them, and then from {@code externalTargets}.
 */
record AliasResolver(TargetSource externalTargets, boolean mayWait) {
  /** Each ALIAS, and each CNAME that leaves its zone, takes a step. */
  static final int MAX_STEP_COUNT = 16;

  /** The result's TTL is the lowest of the chain. External lookups count against {@code zoneId}. */
  TargetAnswer resolveTarget(DnsSnapshot snapshot, long zoneId, DnsName target, int type) {
    List<DnsName> visited = new ArrayList<>();
    int ttl = Integer.MAX_VALUE;
    for (DnsName name = target; visited.size() < MAX_STEP_COUNT && !visited.contains(name); ) {
      visited.add(name);
      Response response = QueryResolver.resolveTargetStep(snapshot, name, type);
      if (response.rcode == Rcode.SERVFAIL || response.rcode == Rcode.YXDOMAIN) {
        return TargetAnswer.createFailure(
            "The hosted name %s answers %s".formatted(name, Rcode.string(response.rcode)));
      }
      if (!response.isAuthoritative) {
        return externalTargets.findAnswer(new TargetKey(zoneId, name, type), mayWait).limitTtl(ttl);
      }
      ttl = Math.min(ttl, QueryResolver.computeFlattenedTtl(response.entries));
      if (response.entries.getLast().rrset().type() == Type.SOA) {
        int negativeTtl = Math.min(ttl, response.entries.getLast().ttl());
        return new TargetAnswer(TargetAnswer.State.OK, null, negativeTtl, null, null);
      }
      RRset last = findLastAnswer(response.entries);
      if (last.type() == type) {
        return new TargetAnswer(
            TargetAnswer.State.OK, new RRset(type, ttl, last.encodedRdata()), 0, null, null);
      }
      name = DnsName.fromRdata(last.rdata().getFirst());
    }
    return TargetAnswer.createFailure(
        "The target leads to a loop, or through over %d aliases".formatted(MAX_STEP_COUNT));
  }

  private static RRset findLastAnswer(List<Entry> entries) {
    return entries.reversed().stream()
        .filter(entry -> entry.section() == Section.ANSWER)
        .findFirst()
        .orElseThrow()
        .rrset();
  }
}
