package io.sablewire.core.rdata;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableSet;
import com.google.common.net.InetAddresses;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.RecordTypes;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.UnknownHostException;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Address;
import org.xbill.DNS.DClass;
import org.xbill.DNS.DNSInput;
import org.xbill.DNS.Name;
import org.xbill.DNS.Record;
import org.xbill.DNS.Type;

/**
 * Converts between presentation text and canonical wire RDATA (RFC 4034 section 6.2: uncompressed,
 * with names in lower case). {@code parse(type, format(type, rdata))} equals {@code rdata} for
 * every value that {@code parse} returns. Bad input throws {@link InvalidInputException}.
 */
public final class RdataCodec {
  private static final String GENERIC_MARKER = "\\#";
  private static final int MAX_RDATA_BYTES = 0xffff;

  /** Spares the formatting of a text that would be too long. A name has fewer bits. */
  private static final int MAX_LISTED_BIT_COUNT = 4096;

  private static final int MAX_QUOTED_CHARACTERS = 100;

  /** Types without embedded names, in which any byte is text. */
  private static final ImmutableSet<Integer> TEXT_TYPES =
      ImmutableSet.of(Type.TXT, Type.SPF, Type.HINFO, Type.CAA, Type.URI);

  /** Types whose text from dnsjava loses nothing. */
  private static final ImmutableSet<Integer> LOSSLESS_TYPES =
      ImmutableSet.of(
          Type.A, Type.NS, Type.CNAME, Type.PTR, Type.DNAME, Type.MX, Type.SRV, Type.TXT);

  /** Types whose text has a word for each bit, and so can be 80 times as long as their data. */
  private static final ImmutableSet<Integer> BITMAP_TYPES =
      ImmutableSet.of(Type.NSEC, Type.NSEC3, Type.NXT, Type.WKS, RecordTypes.parseType("CSYNC"));

  private RdataCodec() {}

  /** Parses one record's RDATA. Names in it are fully qualified, with or without the last dot. */
  public static Bytes parse(int type, String text) {
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw createError(type, text, "the text contains an unpaired surrogate", null);
    }
    byte[] bytes =
        text.strip().length() == text.length() ? text.getBytes(UTF_8) : stripLineBreaks(text);
    List<String> tokens;
    try {
      tokens = EntryTokenizer.splitValue(bytes);
    } catch (InvalidInputException e) {
      throw createError(type, text, e.getMessage(), e);
    }
    if (!TEXT_TYPES.contains(type) && tokens.contains("@")) {
      throw createError(type, text, "'@' is not allowed; use a fully qualified name", null);
    }
    // Clients join the strings of a record, so that v=spf1 -all would be read as v=spf1-all.
    if (isStringList(type)
        && !RecordTypes.isRecentType(type)
        && tokens.size() > 1
        && !tokens.getFirst().equals(GENERIC_MARKER)
        && !tokens.stream().allMatch(token -> token.startsWith("\""))) {
      throw createError(
          type, text, "unquoted spaces would be lost; put the text in double quotes", null);
    }
    return parse(type, tokens, Name.root);
  }

  /** Parses tokens from {@link EntryTokenizer}, resolving relative names against {@code origin}. */
  public static Bytes parse(int type, List<String> tokens, Name origin) {
    return requirePortable(type, parseImported(type, tokens, origin));
  }

  /**
   * Like {@link #parse(int, List, Name)}, but also accepts data with a {@link #findPortabilityError
   * portability error}, which the zone files of other servers can hold.
   */
  public static Bytes parseImported(int type, List<String> tokens, Name origin) {
    if (type != RecordTypes.ALIAS) {
      RecordTypes.checkDataType(type);
    }
    try {
      if (tokens.isEmpty() && type != Type.APL) {
        throw new IOException("the record has no data");
      }
      if (!tokens.isEmpty() && tokens.getFirst().equals(GENERIC_MARKER)) {
        return canonicalizeWire(type, parseGeneric(tokens));
      }
      if (tokens.size() == 1 && (type == Type.A || type == Type.AAAA)) {
        return Bytes.wrap(
            FieldText.parseAddress(
                tokens.getFirst(), type == Type.A ? Address.IPv4 : Address.IPv6));
      }
      return canonicalizeWire(type, RdataTextParser.parseTokens(type, tokens, origin));
    } catch (IOException | RuntimeException e) {
      // dnsjava reports some syntax errors with unchecked exceptions.
      String text = new String(String.join(" ", tokens).getBytes(ISO_8859_1), UTF_8);
      throw createError(type, text, describeError(e), e);
    }
  }

  /** Returns the validated canonical RDATA of a record that was read from a DNS message. */
  public static Bytes canonicalize(Record record) {
    int type = record.getType();
    RecordTypes.checkDataType(type);
    byte[] wire = record.rdataToWireCanonical();
    try {
      canonicalizeWire(type, wire);
    } catch (IOException | RuntimeException e) {
      throw createError(type, formatGeneric(wire), describeError(e), e);
    }
    return requirePortable(type, Bytes.wrap(wire));
  }

  /** Returns why BIND refuses {@code rdata}, which {@link #parseImported} returned, or null. */
  public static @Nullable String findPortabilityError(int type, Bytes rdata) {
    if (type == Type.NAPTR) {
      try {
        RdataRules.checkNaptr(new DNSInput(rdata.array()), /* allowsNewFlag= */ false);
      } catch (IOException | InvalidInputException e) {
        return describeError(e);
      }
    }
    return null;
  }

  private static Bytes requirePortable(int type, Bytes rdata) {
    String error = findPortabilityError(type, rdata);
    if (error != null) {
      throw createError(type, formatGeneric(rdata.array()), error, null);
    }
    return rdata;
  }

  /**
   * As {@link #canonicalize}, for data that is only compared with stored records. It also accepts
   * malformed data that dnsjava decodes, because earlier releases stored such data.
   */
  public static Bytes canonicalizeForLookup(Record record) {
    try {
      return canonicalize(record);
    } catch (InvalidInputException e) {
      try {
        return Bytes.wrap(
            decodeRecord(record.getType(), record.rdataToWireCanonical()).rdataToWireCanonical());
      } catch (IOException | RuntimeException _) {
        throw e;
      }
    }
  }

  /**
   * Returns ASCII text with absolute names; the RFC 3597 form if no other one is exact and short.
   */
  public static String format(int type, Bytes rdata) {
    return formatRdata(type, rdata, ServiceKey.DOCPATH);
  }

  /**
   * Returns the type and data of a zone file entry, separated by a tab. Types and SVCB parameters
   * that other servers may not know have their numeric forms.
   */
  public static String formatForExport(int type, Bytes rdata) {
    return RecordTypes.isRecentType(type)
        ? "TYPE" + type + "\t" + formatGeneric(rdata.array())
        : RecordTypes.formatType(type) + "\t" + formatRdata(type, rdata, ServiceKey.IPV6HINT);
  }

  private static String formatRdata(int type, Bytes rdata, ServiceKey lastNamedKey) {
    byte[] wire = rdata.array();
    try {
      if (type == Type.AAAA) {
        return formatIpv6Address(wire);
      }
      if (isStringList(type)) {
        return formatStrings(wire);
      }
      if (BITMAP_TYPES.contains(type)
          && BitSet.valueOf(wire).cardinality() > MAX_LISTED_BIT_COUNT) {
        return formatGeneric(wire);
      }
      String text =
          switch (type) {
            case Type.SVCB, Type.HTTPS -> ServiceParameters.formatRecord(wire, lastNamedKey);
            case Type.CAA -> formatCaa(new DNSInput(wire));
            default ->
                ExtraTypes.isComposed(type)
                    ? ExtraTypes.format(type, rdata)
                    : decodeRecord(type, wire).rdataToString().strip();
          };
      if (BITMAP_TYPES.contains(type) && text.length() > 256 + 8 * wire.length) {
        return formatGeneric(wire);
      }
      if (LOSSLESS_TYPES.contains(type) || (isPrintable(text) && parse(type, text).equals(rdata))) {
        return text;
      }
      return formatGeneric(wire);
    } catch (IOException | RuntimeException e) {
      return formatGeneric(wire);
    }
  }

  /** Returns whether the RDATA of {@code type} is a list of character strings. */
  public static boolean isStringList(int type) {
    return ExtraTypes.getLayoutType(type) == Type.TXT || type == Type.SPF;
  }

  private static boolean isPrintable(String text) {
    return text.chars().allMatch(character -> character >= 0x20 && character < 0x7f);
  }

  private static byte[] stripLineBreaks(String text) {
    // A final line break is harmless; spaces stay, because the last one may be escaped.
    return text.replaceAll("^[\\r\\n]+|[\\r\\n]+$", "").getBytes(UTF_8);
  }

  private static String formatIpv6Address(byte[] address) throws UnknownHostException {
    // This overload keeps an IPv4-mapped address as IPv6; a negative scope id means none.
    return InetAddresses.toAddrString(Inet6Address.getByAddress(null, address, -1));
  }

  /** Quotes every character string, which dnsjava does only for some. */
  private static String formatStrings(byte[] wire) throws IOException {
    StringJoiner text = new StringJoiner(" ");
    DNSInput input = new DNSInput(wire);
    while (input.remaining() > 0) {
      text.add(FieldText.quoteString(input.readCountedString()));
    }
    return text.toString();
  }

  private static String formatCaa(DNSInput input) throws IOException {
    return input.readU8()
        + " "
        + FieldText.decodeBytes(input.readCountedString())
        + " "
        + FieldText.quoteString(input.readByteArray());
  }

  private static byte[] parseGeneric(List<String> tokens) throws IOException {
    if (tokens.size() < 2 || !tokens.get(1).matches("[0-9]{1,5}")) {
      throw new IOException("expected the data length after \\#");
    }
    int length = Integer.parseInt(tokens.get(1));
    byte[] wire = FieldText.parseHex(String.join("", tokens.subList(2, tokens.size())));
    if (wire.length != length || length > MAX_RDATA_BYTES) {
      throw new IOException(
          "the declared length is %d, but %d bytes follow".formatted(length, wire.length));
    }
    return wire;
  }

  /** Returns the RFC 3597 form. */
  static String formatGeneric(byte[] wire) {
    String header = GENERIC_MARKER + " " + wire.length;
    return wire.length == 0 ? header : header + " " + HexFormat.of().formatHex(wire);
  }

  /** Takes ownership of {@code wire}. */
  private static Bytes canonicalizeWire(int type, byte[] wire) throws IOException {
    if (wire.length > MAX_RDATA_BYTES) {
      throw new IOException("the data exceeds %d bytes".formatted(MAX_RDATA_BYTES));
    }
    RdataWireReader.canonicalizeRdata(type, wire);
    return Bytes.wrap(wire);
  }

  private static Record decodeRecord(int type, byte[] wire) throws IOException {
    Record record =
        Record.newRecord(
            Name.root, ExtraTypes.getLayoutType(type), DClass.IN, 0, wire.length, wire);
    if (record == null) {
      throw new IOException("the data is not valid for this type");
    }
    return record;
  }

  private static String describeError(Exception error) {
    String message = Throwables.getRootCause(error).getMessage();
    if (message == null || error instanceof IndexOutOfBoundsException) {
      return "malformed data";
    }
    return message;
  }

  private static InvalidInputException createError(
      int type, String text, @Nullable String reason, @Nullable Exception cause) {
    InvalidInputException error =
        new InvalidInputException(
            "Invalid %s data '%s': %s"
                .formatted(
                    RecordTypes.formatType(type),
                    Ascii.truncate(text, MAX_QUOTED_CHARACTERS, "..."),
                    Ascii.truncate(String.valueOf(reason), 2 * MAX_QUOTED_CHARACTERS, "...")));
    error.initCause(cause);
    return error;
  }
}
