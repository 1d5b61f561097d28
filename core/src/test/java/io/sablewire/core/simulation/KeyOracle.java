package io.sablewire.core.simulation;

import com.google.common.hash.Hashing;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RRset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The DNSSEC part of {@link Oracle}, written from the documented key format. */
final class KeyOracle {
  private KeyOracle() {}

  /** Returns a value of {@code dnssec_keys}. Number 2 is a KSK rollover. */
  static Map<String, Object> createSetting(int number) {
    String state = number == 2 ? "ksk_publishing" : "signed";
    return Map.of(
        "state",
        state,
        "rollover_state",
        state,
        "ksk",
        createKey("0101", number),
        "zsk",
        createKey("0100", number),
        number == 2 ? "other_key" : "unused",
        createKey("0101", 3));
  }

  private static Map<String, String> createKey(String flags, int number) {
    return Map.of(
        "dnskey",
        flags + "030d" + ("0" + number).repeat(64),
        "encrypted_private_key",
        ("e" + number).repeat(100));
  }

  /** Adds the RRsets of {@code setting} to {@code apex}, and returns the fingerprint. */
  static byte[] addKeys(DnsName domain, Object setting, Map<Integer, RRset> apex) {
    List<Map<?, ?>> keys =
        Stream.of("ksk", "zsk", "other_key")
            .filter(((Map<?, ?>) setting)::containsKey)
            .<Map<?, ?>>map(name -> (Map<?, ?>) ((Map<?, ?>) setting).get(name))
            .toList();
    List<Bytes> dnskeys = keys.stream().map(key -> parseField(key, "dnskey")).toList();
    List<Bytes> ksks = dnskeys.stream().filter(rdata -> rdata.array()[1] == 1).toList();
    apex.put(48, new RRset(48, 3600, dnskeys));
    apex.put(59, new RRset(59, 3600, ksks.stream().map(ksk -> computeDs(domain, ksk)).toList()));
    apex.put(60, new RRset(60, 3600, ksks));
    RRset signingKeys =
        new RRset(
            249,
            0,
            keys.stream()
                .map(
                    key ->
                        parseField(key, "dnskey").concat(parseField(key, "encrypted_private_key")))
                .toList());
    apex.put(249, signingKeys);
    byte[] fingerprint = Arrays.copyOf(computeHash(signingKeys.encodedRdata()).array(), Long.BYTES);
    fingerprint[Long.BYTES - 1] |= 1;
    return fingerprint;
  }

  private static Bytes parseField(Map<?, ?> key, String name) {
    return Bytes.parseHex((String) key.get(name));
  }

  private static Bytes computeDs(DnsName domain, Bytes dnskey) {
    int sum = 0;
    for (int index = 0; index < dnskey.length(); index++) {
      sum += (dnskey.array()[index] & 0xff) << (index % 2 == 0 ? 8 : 0);
    }
    return Bytes.parseHex("%04x0d02".formatted((sum + (sum >> 16)) & 0xffff))
        .concat(computeHash(Bytes.wrap(domain.toName().toWire()).concat(dnskey)));
  }

  private static Bytes computeHash(Bytes input) {
    return Bytes.wrap(Hashing.sha256().hashBytes(input.array()).asBytes());
  }
}
