package io.sablewire.edge.dns;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.xbill.DNS.Type;

/** A zone file over few labels, so that wildcards, cuts, aliases and queries meet. */
public record RandomZone(String text) {
  public static final List<Integer> QUERY_TYPES =
      List.of(
          Type.A,
          Type.AAAA,
          Type.TXT,
          Type.MX,
          Type.CNAME,
          Type.DNAME,
          Type.NS,
          Type.DS,
          Type.CAA,
          Type.NSEC,
          Type.ANY);
  private static final List<String> LABELS = List.of("a", "B", "c", "*", "\\000");

  public static RandomZone generate(Random random) {
    Map<String, List<String>> names = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (int count = 2 + random.nextInt(10); count > 0; count--) {
      String name = generateName(random);
      String target = generateName(random);
      int kind = random.nextInt(9);
      // RFC 4592 section 4 leaves NS and DNAME at a wildcard undefined.
      names.put(
          name,
          switch (name.startsWith("*") ? kind % 6 : kind) {
            case 0, 1 -> List.of("A 192.0.2.2", "A 192.0.2.1");
            case 2 -> List.of("AAAA 2001:db8::1", "TXT \"Text\"", "CAA 0 issue \"ca\"");
            case 3 -> List.of("MX 10 " + target);
            case 4, 5 -> List.of("CNAME " + target);
            case 6 -> List.of("DNAME " + target);
            case 7 -> List.of("NS " + target, "A 192.0.2.3");
            default -> List.of("NS ns.other.example.", "DS 1 13 2 " + "ab".repeat(32));
          });
    }
    StringBuilder text = new StringBuilder();
    names.forEach(
        (name, records) -> {
          int ttl = 30 << random.nextInt(4);
          records.forEach(record -> text.append("%s %d IN %s\n".formatted(name, ttl, record)));
        });
    return new RandomZone(text.toString());
  }

  /** Returns a relative name of one to three labels. */
  public static String generateName(Random random) {
    List<String> labels = new ArrayList<>();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      labels.add(LABELS.get(random.nextInt(LABELS.size())));
    }
    return String.join(".", labels);
  }
}
