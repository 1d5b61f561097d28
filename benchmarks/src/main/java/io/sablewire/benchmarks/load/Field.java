package io.sablewire.benchmarks.load;

import com.google.common.primitives.Ints;
import io.sablewire.core.model.Setting;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.ARecord;
import org.xbill.DNS.Record;
import org.xbill.DNS.SOARecord;
import org.xbill.DNS.Type;

/** A number that a change can write and that a DNS answer shows. */
public enum Field {
  ADDRESS(null, Type.A),
  MIN_TTL(Setting.MIN_TTL, Type.A),
  SOA_REFRESH(Setting.SOA_REFRESH, Type.SOA),
  SOA_RETRY(Setting.SOA_RETRY, Type.SOA),
  SOA_EXPIRE(Setting.SOA_EXPIRE, Type.SOA);

  public static final List<Field> SETTINGS = List.of(MIN_TTL, SOA_REFRESH, SOA_RETRY, SOA_EXPIRE);

  private final @Nullable Setting setting;
  private final int queryType;

  Field(@Nullable Setting setting, int queryType) {
    this.setting = setting;
    this.queryType = queryType;
  }

  /** Returns the setting that holds the field, or null for a record's address. */
  public @Nullable Setting getSetting() {
    return setting;
  }

  int getQueryType() {
    return queryType;
  }

  long readValue(Record answer) {
    return switch (this) {
      case ADDRESS ->
          Integer.toUnsignedLong(Ints.fromByteArray(((ARecord) answer).getAddress().getAddress()));
      case MIN_TTL -> answer.getTTL();
      case SOA_REFRESH -> ((SOARecord) answer).getRefresh();
      case SOA_RETRY -> ((SOARecord) answer).getRetry();
      case SOA_EXPIRE -> ((SOARecord) answer).getExpire();
    };
  }
}
