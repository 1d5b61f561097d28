package io.sablewire.api.zonefile;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import io.sablewire.api.zonefile.ChunkReader.Chunk;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.core.rdata.CharacterStrings;
import io.sablewire.core.rdata.EntryTokenizer;
import io.sablewire.core.rdata.RdataCodec;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Name;
import org.xbill.DNS.Type;

/** Parses the entries of one chunk (RFC 1035 section 5.1, RFC 2308 section 4). */
final class ChunkParser {
  /**
   * What a record may inherit from earlier records.
   *
   * @param owner the last owner; null if there is none
   * @param ttl the last explicit TTL, or {@link Directives#NO_TTL}
   * @param soaTtl the minimum field of an SOA record that had no TTL to inherit, or {@code NO_TTL}.
   *     As in BIND, it is the default until a {@code $TTL} line.
   */
  record Inherited(@Nullable DnsName owner, int ttl, int soaTtl) {
    static final Inherited NONE = new Inherited(null, Directives.NO_TTL, Directives.NO_TTL);
  }

  /** The time at which Windows DNS last refreshed a dynamic record. */
  private static final Pattern AGING_TIMESTAMP = Pattern.compile("(?i)\\[AGE:[0-9]+]");

  private static final Pattern QUOTED_STRING = Pattern.compile("(?s)\"(?:[^\"\\\\]|\\\\.)*+\"");

  /** Route 53's spelling of the label {@code *}. As a decimal escape it would be the digit 4. */
  private static final String OCTAL_WILDCARD = "\\052";

  private static final int SOA_FIELD_COUNT = 7;
  private static final int ROUTE53_ALIAS_FIELD_COUNT = 5;
  static final int AUTOMATIC_TTL = 1;
  private static final int RESOLVED_AUTOMATIC_TTL = 300;

  private final DnsName domain;
  private final Chunk chunk;
  private final Supplier<Inherited> previousChunk;
  private final ImportReport report;
  private final RunBuffer run;
  private final List<Runnable> deferredRecords = new ArrayList<>();
  private final RecordLinter linter;
  private Directives directives;
  private String comment = "";
  private String attachedComment = "";
  private int soaTtl = Directives.NO_TTL;
  private @Nullable DnsName lastOwner;
  private int lastTtl = Directives.NO_TTL;

  /** Creates a parser that calls {@code previousChunk}, which may block, as late as possible. */
  ChunkParser(
      DnsName domain,
      Chunk chunk,
      Supplier<Inherited> previousChunk,
      ImportReport report,
      RunBuffer run) {
    this.domain = domain;
    this.chunk = chunk;
    this.previousChunk = previousChunk;
    this.report = report;
    this.run = run;
    linter = new RecordLinter(domain, report);
    directives = chunk.directives();
  }

  /**
   * Adds the records to the run in any order, and returns what the next chunk inherits. {@code
   * checkpoint} runs before each record of a {@code $GENERATE}, and may block or throw.
   */
  Inherited parseChunk(Runnable checkpoint) {
    PlainEntryParser plainParser = new PlainEntryParser(chunk.text(), chunk.end(), domain, run);
    plainParser.setDirectives(directives);
    long line = chunk.firstLine();
    for (int offset = 0; offset < chunk.end(); ) {
      int next = plainParser.parseEntry(offset, line);
      if (next != PlainEntryParser.DECLINED) {
        offset = next;
        line++;
        continue;
      }
      takeInherited(plainParser);
      EntryTokenizer tokenizer = new EntryTokenizer(chunk.text(), offset, chunk.end());
      parseEntry(tokenizer, line, checkpoint);
      if (chunk.text()[offset] == '$') {
        plainParser.setDirectives(directives);
      }
      offset = tokenizer.getOffset();
      line += tokenizer.getLineBreakCount();
    }
    takeInherited(plainParser);
    deferredRecords.forEach(Runnable::run);
    boolean needsTtl = directives.defaultTtl() == Directives.NO_TTL;
    return new Inherited(
        lastOwner != null ? lastOwner : previousChunk.get().owner(),
        needsTtl ? getLastTtl() : Directives.NO_TTL,
        needsTtl ? getSoaTtl() : Directives.NO_TTL);
  }

  private void takeInherited(PlainEntryParser plainParser) {
    DnsName owner = plainParser.takeLastOwner();
    lastOwner = owner != null ? owner : lastOwner;
    int ttl = plainParser.takeLastTtl();
    lastTtl = ttl != Directives.NO_TTL ? ttl : lastTtl;
  }

  private void parseEntry(EntryTokenizer tokenizer, long line, Runnable checkpoint) {
    boolean isDirective = chunk.text()[tokenizer.getOffset()] == '$';
    boolean isIndented = tokenizer.isNextEntryIndented();
    List<String> tokens = List.of();
    try {
      tokens = tokenizer.readEntry();
      comment = tokenizer.getComment();
      attachedComment = tokenizer.getAttachedComment();
      if (isDirective) {
        parseDirective(tokens, line, checkpoint);
      } else if (!tokens.isEmpty()) {
        if (!isIndented) {
          lastOwner = isMisspelledApexSoa(tokens) ? domain : parseOwner(tokens.getFirst(), line);
        }
        parseRecord(lastOwner, tokens, isIndented ? 0 : 1, line, false);
      }
    } catch (InvalidInputException e) {
      // An earlier line may be wrong too.
      deferredRecords.forEach(Runnable::run);
      throw !(e instanceof ZoneFileException) && RecordLinter.hasNoBreakSpace(tokens)
          ? new ZoneFileException(line, RecordLinter.NO_BREAK_SPACE_REASON)
          : ZoneFileException.addLine(line, e);
    }
  }

  private void parseDirective(List<String> tokens, long line, Runnable checkpoint) {
    directives = directives.applyDirective(tokens);
    if (Ascii.equalsIgnoreCase(tokens.getFirst(), "$ORIGIN")) {
      linter.checkOrigin(tokens.getLast(), line);
    }
    if (Ascii.equalsIgnoreCase(tokens.getFirst(), GenerateDirective.NAME)) {
      GenerateDirective directive = GenerateDirective.parse(tokens);
      report.countGeneratedRecords(directive.recordCount());
      for (int i = 0; i < directive.recordCount(); i++) {
        checkpoint.run();
        List<String> record = directive.expandRecord(i);
        parseRecord(parseOwner(record.getFirst(), line), record, 1, line, true);
      }
    }
  }

  /**
   * Recognizes this zone's SOA record in Cloudflare's exports. Its owner is the zone's name without
   * the final dot or, in old exports, {@code @} under {@code $ORIGIN .}; there the SOA's first two
   * fields name the zone.
   */
  private boolean isMisspelledApexSoa(List<String> tokens) {
    int typeIndex = tokens.size() - 1 - SOA_FIELD_COUNT;
    if (typeIndex < 1 || !Ascii.equalsIgnoreCase(tokens.get(typeIndex), "SOA")) {
      return false;
    }
    Directives absolute = new Directives(Name.root, Directives.NO_TTL);
    if (!tokens.getFirst().equals("@")) {
      return DnsName.fromName(absolute.parseName(tokens.getFirst())).equals(domain);
    }
    return directives.origin().equals(Name.root)
        && tokens.subList(typeIndex + 1, typeIndex + 3).stream()
            .anyMatch(token -> DnsName.fromName(absolute.parseName(token)).isWithin(domain));
  }

  private DnsName parseOwner(String token, long line) {
    // GoDaddy exports SRV owners as _service._protocol.@
    boolean hasOriginSuffix = token.length() > 2 && token.endsWith(".@") && !token.endsWith("\\.@");
    String text = hasOriginSuffix ? token.substring(0, token.length() - 2) : token;
    if (text.startsWith(OCTAL_WILDCARD) && (text + ".").charAt(OCTAL_WILDCARD.length()) == '.') {
      text = "*" + text.substring(OCTAL_WILDCARD.length());
    }
    DnsName owner = DnsName.fromName(directives.parseName(text));
    if (text.length() != token.length()) {
      report.addWarning(
          WarningCause.PROVIDER_OWNER_SYNTAX,
          line,
          () -> "the owner %s was read as %s".formatted(Directives.quoteToken(token), owner));
    }
    linter.checkOwner(text, owner, directives.origin(), line);
    return owner;
  }

  /** Parses {@code [ttl] [class] type rdata}. A null {@code owner} is the previous chunk's. */
  private void parseRecord(
      @Nullable DnsName owner, List<String> tokens, int start, long line, boolean isGenerated) {
    int index = start;
    int ttl = Directives.NO_TTL;
    for (; index < tokens.size(); index++) {
      String token = tokens.get(index);
      char first = token.charAt(0);
      if (ttl == Directives.NO_TTL && ((first >= '0' && first <= '9') || first == '-')) {
        ttl = Directives.parseTtl(token);
      } else if (!isClass(token) && !(first == '[' && AGING_TIMESTAMP.matcher(token).matches())) {
        break;
      }
    }
    if (index == tokens.size()) {
      throw new InvalidInputException("The record has no type");
    }
    List<String> data = tokens.subList(index + 1, tokens.size());
    boolean isRoute53Alias = Ascii.equalsIgnoreCase(tokens.get(index), "AWS");
    int type = isRoute53Alias ? RecordTypes.ALIAS : parseType(tokens.get(index), index == 0);
    if (isRoute53Alias) {
      data = List.of(parseRoute53Target(data, line));
    }

    if (isGenerated && data.size() == 1 && QUOTED_STRING.matcher(data.getFirst()).matches()) {
      data = unquoteData(data.getFirst()).readEntry();
    }
    // Cloudflare accepts and exports strings of any length.
    boolean splitsStrings = RdataCodec.isStringList(type) && report.isCloudflareFile();
    Bytes rdata =
        RdataCodec.parseImported(
            type,
            splitsStrings ? data.stream().map(CharacterStrings::splitLongStrings).toList() : data,
            directives.origin());
    RecordLinter.Entry entry =
        new RecordLinter.Entry(
            line, type, data, rdata, directives.origin(), comment, attachedComment);
    if (ttl != Directives.NO_TTL) {
      ttl = resolveAutomaticTtl(ttl, line);
      lastTtl = ttl;
    } else if (directives.defaultTtl() != Directives.NO_TTL) {
      ttl = resolveAutomaticTtl(directives.defaultTtl(), line);
    } else {
      ttl = inheritTtl(type, rdata);
    }
    if (owner != null) {
      addRecord(owner, ttl, entry);
    } else {
      int finalTtl = ttl;
      deferredRecords.add(() -> addRecord(inheritOwner(line), finalTtl, entry));
    }
  }

  /** Parses what follows the class AWS in cli53's exports, and returns the target. */
  private String parseRoute53Target(List<String> fields, long line) {
    if (fields.size() != ROUTE53_ALIAS_FIELD_COUNT
        || !RecordTypes.isAliasMnemonic(fields.getFirst())) {
      throw new InvalidInputException("Expected AWS ALIAS TYPE TARGET ZONE_ID EVALUATE_HEALTH");
    }
    if (!NameRecords.isAddressType(RecordTypes.findType(fields.get(1)))) {
      throw new InvalidInputException(
          "A Route 53 alias of type %s is not supported: an ALIAS supplies only A and AAAA records"
              .formatted(Directives.quoteToken(fields.get(1))));
    }
    report.addWarning(
        WarningCause.PROVIDER_ALIAS,
        line,
        () ->
            "the Route 53 alias was read as an ALIAS, which answers both A and AAAA queries and evaluates no health check");
    return fields.get(2);
  }

  /** As BIND does in {@code $GENERATE}, removes the outer quotes and unescapes the inner ones. */
  private static EntryTokenizer unquoteData(String token) {
    byte[] text =
        token
            .substring(1, token.length() - 1)
            .replace("\\\"", "\"")
            .getBytes(StandardCharsets.ISO_8859_1);
    EntryTokenizer scan = new EntryTokenizer(text, 0, text.length);
    scan.skipEntry();
    if (!scan.getComment().isEmpty()) {
      throw new InvalidInputException(
          "$GENERATE removes the outer quotes, so ';' starts a comment; write \"\\\"text\\\"\"");
    }
    return new EntryTokenizer(text, 0, text.length);
  }

  private static boolean isClass(String token) {
    if (token.length() != 2 && token.length() < 6) {
      return false;
    }
    String text = Ascii.toUpperCase(token);
    if (text.equals("IN") || text.equals("CLASS1")) {
      return true;
    }
    if (text.equals("CH") || text.equals("HS") || text.startsWith("CLASS")) {
      throw new InvalidInputException(
          "Class %s is not supported; only IN is".formatted(Directives.quoteToken(token)));
    }
    return false;
  }

  private static int parseType(String token, boolean isFirstToken) {
    if (RecordTypes.isAliasMnemonic(token)) {
      return RecordTypes.ALIAS;
    }
    int type = RecordTypes.findType(token);
    if (type < 0) {
      throw new InvalidInputException(
          "Unknown record type or class %s%s"
              .formatted(
                  Directives.quoteToken(token),
                  isFirstToken
                      ? "; an owner name or a directive must not be indented"
                      : "; write other types as TYPEnnn \\# LENGTH HEX"));
    }
    RecordTypes.checkDataType(type);
    return type;
  }

  /** In Cloudflare's files, TTL 1 means automatic. */
  private int resolveAutomaticTtl(int ttl, long line) {
    if (ttl != AUTOMATIC_TTL) {
      return ttl;
    }
    if (report.isCloudflareFile() || comment.contains("cf_tags=")) {
      return RESOLVED_AUTOMATIC_TTL;
    }
    report.addWarning(
        WarningCause.AUTOMATIC_TTL,
        line,
        () ->
            "the TTL is 1 second; if it is Cloudflare's automatic TTL, write "
                + RESOLVED_AUTOMATIC_TTL);
    return ttl;
  }

  private int inheritTtl(int type, Bytes rdata) {
    int ttl = getSoaTtl() != Directives.NO_TTL ? getSoaTtl() : getLastTtl();
    if (ttl == Directives.NO_TTL && type == Type.SOA) {
      // Before RFC 2308, the last field of the SOA record was the default TTL.
      ttl = Ints.fromByteArray(rdata.slice(rdata.length() - Integer.BYTES, rdata.length()).array());
      soaTtl = ttl;
    }
    if (ttl < 0) {
      throw new InvalidInputException("The record has no TTL; add one, or a $TTL line before it");
    }
    return ttl;
  }

  private int getLastTtl() {
    return lastTtl != Directives.NO_TTL ? lastTtl : previousChunk.get().ttl();
  }

  private int getSoaTtl() {
    return soaTtl != Directives.NO_TTL ? soaTtl : previousChunk.get().soaTtl();
  }

  private DnsName inheritOwner(long line) {
    DnsName owner = previousChunk.get().owner();
    if (owner == null) {
      throw new ZoneFileException(line, "the first record is indented, so it has no owner name");
    }
    return owner;
  }

  private void addRecord(DnsName owner, int ttl, RecordLinter.Entry entry) {
    int type = entry.type();
    long line = entry.line();
    if (type == Type.SOA && !owner.equals(domain)) {
      throw new ZoneFileException(
          line, "the SOA record is at %s, but the zone is %s".formatted(owner, domain));
    }
    linter.checkRecord(owner, entry);
    if (owner.isWithin(domain)) {
      ByteBuffer key = ByteBuffer.wrap(domain.relativize(owner).bytes().array());
      run.addRecord(key, type, line, ttl, ByteBuffer.wrap(entry.rdata().array()));
    } else {
      report.addOutOfZoneRecord(line, owner);
    }
  }
}
