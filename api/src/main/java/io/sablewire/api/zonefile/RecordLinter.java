package io.sablewire.api.zonefile;

import com.google.common.net.InternetDomainName;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.rdata.RdataCodec;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.xbill.DNS.Name;
import org.xbill.DNS.TextParseException;
import org.xbill.DNS.Type;

/**
 * Warns about valid records that RFC 1035 reads differently from what their author probably meant.
 */
final class RecordLinter {
  /** Three octal digits after an unescaped backslash, or any other escape. */
  private static final Pattern ESCAPE = Pattern.compile("\\\\([01][0-7]{2}|.)");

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
    checkEscapes(token, line);
    if (token.endsWith(".@") || hasAtSign(token)) {
      report.addWarning(
          WarningCause.AT_SIGN,
          line,
          () -> "the owner %s was read as %s".formatted(Directives.quoteToken(token), owner));
    }
    if (isRelative(token, origin) && (endsWithDomain(token) || endsWithDomainTwice(owner))) {
      report.addWarning(
          WarningCause.MISSING_FINAL_DOT,
          line,
          () -> "%s repeats the zone name; is a final dot missing?".formatted(owner));
    }
  }

  /** Checks {@code tokens}, which were read as {@code rdata}, and the comment of their entry. */
  void checkData(
      int type, List<String> tokens, Bytes rdata, Name origin, String comment, long line) {
    checkComment(comment, line);
    String error = RdataCodec.findPortabilityError(type, rdata);
    if (error != null) {
      report.addWarning(
          WarningCause.UNPORTABLE_DATA,
          line,
          () -> "BIND refuses this record, in this file and in an export: " + error);
    }
    if (type == Type.A
        || type == Type.AAAA
        || tokens.isEmpty()
        || tokens.getFirst().equals("\\#")) {
      return;
    }
    boolean isStringList = RdataCodec.isStringList(type);
    for (String token : tokens) {
      checkEscapes(token, line);
      if (isQuoted(token)) {
        continue;
      }
      if (!isStringList) {
        checkTarget(token, rdata, origin, line);
      } else if (tokens.size() > 1 && (type == Type.TXT || type == Type.SPF)) {
        report.addWarning(
            WarningCause.UNQUOTED_SPACES,
            line,
            () ->
                "unquoted spaces divide the text into %d strings, which clients join without spaces; put it in double quotes"
                    .formatted(tokens.size()));
        break;
      }
    }
    if (!comment.isEmpty()
        && (isStringList || type == Type.CAA || type == Type.URI)
        && !isQuoted(tokens.getLast())) {
      report.addWarning(
          WarningCause.TEXT_IN_COMMENT,
          line,
          () ->
              "%s is a comment; if it belongs to the text, put the text in double quotes"
                  .formatted(Directives.quoteToken(comment)));
    }
  }

  private void checkComment(String comment, long line) {
    if (comment.contains("cf-proxied:true")) {
      report.addWarning(
          WarningCause.PROXIED,
          line,
          () -> "the record is proxied at Cloudflare; here DNS answers reveal its origin server");
    } else if (comment.contains("cf_tags=")
        && !comment.strip().endsWith("cf_tags=cf-proxied:false")) {
      report.addWarning(
          WarningCause.CLOUDFLARE_TAGS,
          line,
          () -> "the record's Cloudflare tags are not imported");
    }
    if (comment.contains("AWS routing=")) {
      report.addWarning(
          WarningCause.ROUTING_POLICY,
          line,
          () ->
              "the Route 53 routing policy is ignored; every answer has all records of the RRset");
    }
  }

  private void checkTarget(String token, Bytes rdata, Name origin, long line) {
    boolean hasAtSign = hasAtSign(token);
    if (!hasAtSign
        && !(isRelative(token, origin)
            && (endsWithDomain(token) || endsWithRegistrySuffix(token)))) {
      return;
    }
    Name target;
    try {
      target = Name.fromString(token, origin);
    } catch (TextParseException _) {
      return;
    }
    // The token is a name field if the RDATA contains that name.
    if (com.google.common.primitives.Bytes.indexOf(rdata.array(), target.toWireCanonical()) >= 0) {
      report.addWarning(
          hasAtSign ? WarningCause.AT_SIGN : WarningCause.MISSING_FINAL_DOT,
          line,
          () ->
              "the name %s was read as %s; %s"
                  .formatted(
                      Directives.quoteToken(token),
                      target,
                      hasAtSign
                          ? "'@' means the origin only by itself"
                          : "is a final dot missing?"));
    }
  }

  /** A printable character needs no decimal escape, so the digits are probably octal. */
  private void checkEscapes(String token, long line) {
    if (token.indexOf('\\') < 0) {
      return;
    }
    for (Matcher escape = ESCAPE.matcher(token); escape.find(); ) {
      String digits = escape.group(1);
      int value = digits.length() == 3 ? Integer.parseInt(digits) : 0;
      if (value > ' ' && value <= '~') {
        int octalValue = Integer.parseInt(digits, 8);
        if (octalValue >= ' ') {
          report.addWarning(
              WarningCause.OCTAL_ESCAPE,
              line,
              () ->
                  "\\%s is decimal and means '%c'; Route 53 writes '%c' this way, in octal"
                      .formatted(digits, value, octalValue));
          return;
        }
      }
    }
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
