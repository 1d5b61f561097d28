package io.sablewire.api.zonefile;

import com.google.common.base.Ascii;
import com.google.common.net.InternetDomainName;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DnssecRules;
import io.sablewire.core.rdata.RdataCodec;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.xbill.DNS.Name;
import org.xbill.DNS.TextParseException;
import org.xbill.DNS.Type;

/**
 * Finds valid records that would be served differently from what their author meant. A certain
 * difference has a {@linkplain WarningCause#isLossy lossy} cause; a possible one is a warning.
 */
final class RecordLinter {
  /**
   * A record whose data {@code tokens} were read as {@code rdata} under {@code origin}.
   *
   * @param comment the last comment of the entry, or empty
   * @param attachedComment a comment that directly follows unquoted text, or empty
   */
  record Entry(
      long line,
      int type,
      List<String> tokens,
      Bytes rdata,
      Name origin,
      String comment,
      String attachedComment) {}

  private static final Duration MIN_SIGNATURE_VALIDITY = Duration.ofDays(3);

  /** Three octal digits after an unescaped backslash, or any other escape. */
  private static final Pattern ESCAPE = Pattern.compile("\\\\([01][0-7]{2}|.)");

  /** The start of a comment that continues a tag list, as in DKIM, DMARC and CAA records. */
  private static final Pattern TAG_COMMENT = Pattern.compile("(?i);\\s*(?!cf_tags=)[a-z][\\w-]*=");

  private static final Pattern SPF_VERSION = Pattern.compile("(?i)'?(v=spf1|spf2\\.0/.*)");

  /** U+201C to U+201F in UTF-8, or the opening quotes of Windows-1252. */
  private static final Pattern TYPOGRAPHIC_QUOTE =
      Pattern.compile("\\xe2\\x80[\\x9c-\\x9f]|[\\x84\\x93]");

  static final String NO_BREAK_SPACE_REASON =
      "a no-break space (U+00A0) does not separate fields; replace it with a space";

  /** U+00A0 in UTF-8, after any number of complete quoted strings and other characters. */
  private static final Pattern UNQUOTED_NO_BREAK_SPACE =
      Pattern.compile("(?s)(?:\"(?:[^\"\\\\]|\\\\.)*+\"|\\\\.|(?!\\xc2\\xa0)[^\"])*+\\xc2\\xa0");

  private final DnsName domain;
  private final String domainText;
  private final ImportReport report;

  RecordLinter(DnsName domain, ImportReport report) {
    this.domain = domain;
    this.report = report;
    domainText = domain.toName().toString(true);
  }

  /** Checks {@code token}, which was read as {@code owner} under {@code origin}. */
  void checkOwner(String token, DnsName owner, Name origin, long line) {
    boolean isStored = owner.isWithin(domain);
    checkEscapes(token, line, isStored);
    if (hasAtSign(token)) {
      addWarning(
          WarningCause.AT_SIGN,
          line,
          isStored,
          () ->
              "the owner %s was read as %s; '@' means the origin only by itself"
                  .formatted(Directives.quoteToken(token), owner));
    }
    if (isRelative(token, origin) && (endsWithDomain(token) || endsWithDomainTwice(owner))) {
      report.addWarning(
          WarningCause.MISSING_FINAL_DOT,
          line,
          () -> "%s repeats the zone name; is a final dot missing?".formatted(owner));
    }
  }

  /** Checks the argument of {@code $ORIGIN}. */
  void checkOrigin(String token, long line) {
    checkEscapes(token, line, /* isStored= */ true);
  }

  /** Checks the data and the comments of a record at {@code owner}. */
  void checkRecord(DnsName owner, Entry entry) {
    int type = entry.type();
    long line = entry.line();
    boolean isStored =
        owner.isWithin(domain)
            && !(owner.equals(domain) && ImportReport.isUnstored(domain.relativize(owner), type));
    if (!entry.comment().isEmpty()) {
      checkComment(entry.comment(), line, isStored);
    }
    if (type == Type.A || type == Type.AAAA) {
      return;
    }
    if (type == Type.RRSIG
        && isStored
        && DnssecRules.isZoneSignature(domain, domain.relativize(owner), type, entry.rdata())) {
      checkSignature(
          line,
          entry.rdata(),
          owner.equals(domain) && DnssecRules.readCoveredType(entry.rdata()) == Type.SOA);
    }
    String error = RdataCodec.findPortabilityError(type, entry.rdata());
    if (error != null) {
      report.addWarning(
          WarningCause.UNPORTABLE_DATA,
          line,
          () -> "BIND refuses this record, in this file and in an export: " + error);
    }
    if (entry.tokens().isEmpty() || entry.tokens().getFirst().equals("\\#")) {
      return;
    }
    boolean isStringList = RdataCodec.isStringList(type);
    for (String token : entry.tokens()) {
      checkEscapes(token, line, isStored);
      if (!isStringList && !isQuoted(token)) {
        checkTarget(token, entry, isStored);
      }
    }
    if (isStringList || endsWithText(type)) {
      checkUnquotedText(entry, isStored);
    }
  }

  private void checkSignature(long line, Bytes rrsig, boolean coversSoa) {
    if (report.keepsSignatures()) {
      report.addSignatureLine(line, coversSoa);
      Instant now = Instant.now();
      Instant expiration = DnssecRules.readExpiration(rrsig, now);
      if (expiration.isBefore(now.plus(MIN_SIGNATURE_VALIDITY))) {
        report.addWarning(
            WarningCause.EXPIRING_SIGNATURE,
            line,
            () ->
                "this signature %s at %s, after which validating resolvers reject its RRset: sign the zone again"
                    .formatted(expiration.isBefore(now) ? "expired" : "expires", expiration));
      }
      return;
    }
    report.addWarning(
        WarningCause.SIGNED_ZONE,
        line,
        () ->
            DnssecRules.SIGNED_ZONE_REASON
                + ". Without its RRSIG, NSEC and NSEC3 records the zone is unsigned, so its parent must have no DS record");
  }

  /**
   * Returns whether one of {@code tokens} has a no-break space outside quotes, as text from a web
   * page does.
   */
  static boolean hasNoBreakSpace(List<String> tokens) {
    return tokens.stream()
        .anyMatch(
            token ->
                token.indexOf(0xa0) >= 0 && UNQUOTED_NO_BREAK_SPACE.matcher(token).lookingAt());
  }

  private static boolean endsWithText(int type) {
    return switch (type) {
      case Type.CAA, Type.URI, Type.HINFO, Type.SVCB, Type.HTTPS -> true;
      default -> false;
    };
  }

  private void checkUnquotedText(Entry entry, boolean isStored) {
    List<String> tokens = entry.tokens();
    long line = entry.line();
    if (tokens.stream().anyMatch(token -> TYPOGRAPHIC_QUOTE.matcher(token).lookingAt())) {
      addWarning(
          WarningCause.TYPOGRAPHIC_CHARACTER,
          line,
          isStored,
          () -> "typographic quotes are part of the text; use ASCII double quotes");
    } else if (hasNoBreakSpace(tokens)) {
      addWarning(WarningCause.TYPOGRAPHIC_CHARACTER, line, isStored, () -> NO_BREAK_SPACE_REASON);
    } else if ((entry.type() == Type.TXT || entry.type() == Type.SPF)
        && tokens.size() > 1
        && !tokens.stream().allMatch(RecordLinter::isQuoted)) {
      // RFC 7208 section 3.3: the terms of an SPF record would be joined into one.
      addWarning(
          SPF_VERSION.matcher(tokens.getFirst()).matches()
              ? WarningCause.UNQUOTED_SPF
              : WarningCause.UNQUOTED_SPACES,
          line,
          isStored,
          () ->
              "unquoted spaces divide the text into %d strings, which clients join without spaces; put it in double quotes"
                  .formatted(tokens.size()));
    }
    boolean isAttached = !entry.attachedComment().isEmpty();
    String comment = isAttached ? entry.attachedComment() : entry.comment();
    if (comment.isEmpty() || (!isAttached && tokens.getLast().endsWith("\""))) {
      return;
    }
    // No parameter in common use contains a semicolon.
    boolean isServiceRecord = entry.type() == Type.SVCB || entry.type() == Type.HTTPS;
    boolean isText =
        isServiceRecord
            ? isAttached && TAG_COMMENT.matcher(comment).lookingAt()
            : isAttached || TAG_COMMENT.matcher(comment).lookingAt();
    if (isText || !isServiceRecord) {
      addWarning(
          isText ? WarningCause.TEXT_IN_COMMENT : WarningCause.COMMENT_AFTER_TEXT,
          line,
          isStored,
          () ->
              "%s is a comment; if it belongs to the text, put the text in double quotes"
                  .formatted(Directives.quoteToken(comment)));
    }
  }

  private void checkComment(String text, long line, boolean isStored) {
    String comment = Ascii.toLowerCase(text);
    if (comment.contains("cf-proxied:true")) {
      addWarning(
          WarningCause.PROXIED,
          line,
          isStored,
          () -> "the record is proxied at Cloudflare; here DNS answers reveal its origin server");
    } else if (comment.contains("cf_tags=")
        && !comment.strip().endsWith("cf_tags=cf-proxied:false")) {
      report.addWarning(
          WarningCause.CLOUDFLARE_TAGS,
          line,
          () -> "the record's Cloudflare tags are not imported");
    }
    if (comment.contains("routing=") && comment.contains("aws")) {
      addWarning(
          WarningCause.ROUTING_POLICY,
          line,
          isStored,
          () ->
              "the Route 53 routing policy is ignored; every answer has all records of the RRset");
    }
  }

  private void checkTarget(String token, Entry entry, boolean isStored) {
    boolean hasAtSign = hasAtSign(token);
    if (!hasAtSign
        && !(isRelative(token, entry.origin())
            && (endsWithDomain(token) || endsWithRegistrySuffix(token)))) {
      return;
    }
    Name target;
    try {
      target = Name.fromString(token, entry.origin());
    } catch (TextParseException _) {
      return;
    }
    // The token is a name field if the RDATA contains that name.
    if (com.google.common.primitives.Bytes.indexOf(entry.rdata().array(), target.toWireCanonical())
        < 0) {
      return;
    }
    addWarning(
        hasAtSign ? WarningCause.AT_SIGN : WarningCause.MISSING_FINAL_DOT,
        entry.line(),
        isStored,
        () ->
            "the name %s was read as %s; %s"
                .formatted(
                    Directives.quoteToken(token),
                    target,
                    hasAtSign ? "'@' means the origin only by itself" : "is a final dot missing?"));
  }

  /**
   * A printable character needs no decimal escape, so the digits are octal if Route 53 would escape
   * their octal value. {@code \046} is the usual decimal escape of a dot inside a label.
   */
  private void checkEscapes(String token, long line, boolean isStored) {
    if (token.indexOf('\\') < 0) {
      return;
    }
    for (Matcher escape = ESCAPE.matcher(token); escape.find(); ) {
      String digits = escape.group(1);
      int value = digits.length() == 3 ? Integer.parseInt(digits) : 0;
      if (value > ' ' && value <= '~' && value != '.') {
        int octalValue = Integer.parseInt(digits, 8);
        if (octalValue >= ' ' && !Character.isLetterOrDigit(octalValue) && octalValue != '-') {
          addWarning(
              WarningCause.OCTAL_ESCAPE,
              line,
              isStored,
              () ->
                  "\\%s is decimal and means '%c'; Route 53 writes '%c' this way, in octal, which is \\%03d in a zone file"
                      .formatted(digits, value, octalValue, octalValue));
          return;
        }
      }
    }
  }

  private void addWarning(
      WarningCause cause, long line, boolean isStored, Supplier<String> message) {
    report.addWarning(
        isStored || !cause.isLossy() ? cause : WarningCause.UNSTORED_RECORD, line, message);
  }

  private static boolean isQuoted(String token) {
    return token.charAt(0) == '"';
  }

  private static boolean hasAtSign(String token) {
    int index = token.indexOf('@');
    return index >= 0 && token.length() > 1 && (index == 0 || token.charAt(index - 1) != '\\');
  }

  private boolean isRelative(String token, Name origin) {
    return !token.endsWith(".") && origin.labels() > 1 && !domain.isRoot();
  }

  private boolean endsWithDomain(String token) {
    int start = token.length() - domainText.length();
    return token.regionMatches(true, start, domainText, 0, domainText.length())
        && (start == 0 || token.charAt(start - 1) == '.');
  }

  private boolean endsWithDomainTwice(DnsName name) {
    return name.isWithin(domain)
        && domain.relativize(name).bytes().startsWith(domain.key().bytes());
  }

  private static boolean endsWithRegistrySuffix(String token) {
    int dotIndex = token.lastIndexOf('.');
    if (dotIndex < 0) {
      return false;
    }
    String lastLabel = token.substring(dotIndex + 1);
    return InternetDomainName.isValid(lastLabel)
        && InternetDomainName.from(lastLabel).isRegistrySuffix();
  }
}
