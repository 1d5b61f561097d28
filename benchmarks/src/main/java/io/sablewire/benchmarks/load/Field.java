package io.sablewire.benchmarks.load;

import com.google.common.primitives.Ints;
import io.sablewire.core.model.Setting;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.ARecord;
import org.xbill.DNS.Record;
import org.xbill.DNS.SOARecord;
import org.xbill.DNS.Type;

/** A number that a change can write and that a DNS answer shows. */
public enum Field {
  ADDRESS(Type.A),
  /** An address that is written in one request with many other names. */
  BATCH(Type.A),
  MIN_TTL(Type.A, Setting.MIN_TTL),
  SOA_REFRESH(Type.SOA, Setting.SOA_REFRESH),
  SOA_RETRY(Type.SOA, Setting.SOA_RETRY),
  SOA_EXPIRE(Type.SOA, Setting.SOA_EXPIRE),
  TXT(Type.TXT, "\"v%d include:mail.example -all\""),
  MX(Type.MX, "10 v%d.mail.example."),
  SRV(Type.SRV, "0 5 5060 v%d.sip.example."),
  CNAME(Type.CNAME, "v%d.cdn.example."),
  CAA(Type.CAA, "0 issue \"v%d.ca.example\""),
  HTTPS(Type.HTTPS, "1 v%d.cdn.example. alpn=h2"),
  /** A TXT record that the first write creates and the second deletes. */
  CHALLENGE(Type.TXT, "\"v%d\""),
  /** The SOA refresh time of a zone that the first write creates and the second deletes. */
  ZONE(Type.SOA, Setting.SOA_REFRESH),
  /** A setting whose writes do not wait for each other. Any may take effect last. */
  SOA_MINIMUM(Type.SOA, Setting.SOA_MINIMUM);

  /** The value of a deleted record or zone. */
  public static final long ABSENT = Long.MIN_VALUE / 2;

  static final List<Field> SETTINGS = List.of(MIN_TTL, SOA_REFRESH, SOA_RETRY, SOA_EXPIRE);
  static final List<Field> RECORD_TYPES = List.of(TXT, MX, SRV, CNAME, CAA, HTTPS);

  private static final Pattern VALUE_IN_RDATA = Pattern.compile("v([0-9]{1,18})");

  private final int queryType;
  private final @Nullable Setting setting;
  private final @Nullable String rdataFormat;

  Field(int queryType) {
    this(queryType, null, null);
  }

  Field(int queryType, Setting setting) {
    this(queryType, setting, null);
  }

  Field(int queryType, String rdataFormat) {
    this(queryType, null, rdataFormat);
  }

  Field(int queryType, @Nullable Setting setting, @Nullable String rdataFormat) {
    this.queryType = queryType;
    this.setting = setting;
    this.rdataFormat = rdataFormat;
  }

  /** Returns the setting that holds the field, or null if a record holds it. */
  public @Nullable Setting getSetting() {
    return setting;
  }

  public int getQueryType() {
    return queryType;
  }

  /** Returns the RDATA that holds {@code value} in a record that is not an address. */
  public String formatRdata(long value) {
    return Objects.requireNonNull(rdataFormat).replace("%d", Long.toString(value));
  }

  boolean hasConcurrentWrites() {
    return this == SOA_MINIMUM;
  }

  boolean isTransient() {
    return this == CHALLENGE || this == ZONE;
  }

  /** Returns the value in {@code answer}, or 0 if its RDATA holds none. */
  long readValue(Record answer) {
    return switch (this) {
      case ADDRESS, BATCH ->
          Integer.toUnsignedLong(Ints.fromByteArray(((ARecord) answer).getAddress().getAddress()));
      case MIN_TTL -> answer.getTTL();
      case SOA_REFRESH, ZONE -> ((SOARecord) answer).getRefresh();
      case SOA_RETRY -> ((SOARecord) answer).getRetry();
      case SOA_EXPIRE -> ((SOARecord) answer).getExpire();
      case SOA_MINIMUM -> ((SOARecord) answer).getMinimum();
      case TXT, MX, SRV, CNAME, CAA, HTTPS, CHALLENGE -> {
        Matcher matcher = VALUE_IN_RDATA.matcher(answer.rdataToString());
        yield matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
      }
    };
  }
}
