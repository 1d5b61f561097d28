package io.sablewire.api.write;

import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.zonedb.query.TokenScope;
import org.xbill.DNS.Type;

/** Refuses the writes that a credential's {@code names} and {@code types} do not allow. */
public final class ScopeCheck {
  private ScopeCheck() {}

  /** Checks only the name for {@link Type#ANY}, whose RRsets are known under the domain lock. */
  public static void checkRRset(TokenScope scope, DnsName name, int type) {
    if (!scope.allowsName(name)) {
      throw new WriteException(
          WriteException.Reason.FORBIDDEN, "The credential's names do not include " + name);
    }
    if (type != Type.ANY && !scope.allowsType(type)) {
      throw new WriteException(
          WriteException.Reason.FORBIDDEN,
          "The credential's types do not include %s, at %s"
              .formatted(RecordTypes.formatType(type), name));
    }
  }
}
