package io.sablewire.api.cloudflare;

import io.sablewire.api.http.JsonInput;
import io.sablewire.core.model.Zone;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A write to one record. {@code recordId} is empty for a post, and {@code body} is null for a
 * delete.
 */
record RecordOperation(Action action, String recordId, @Nullable JsonInput body) {
  /** The lists of a batch, in the order of their execution. */
  enum Action {
    DELETES,
    PATCHES,
    PUTS,
    POSTS;

    String getMemberName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Returns the deleted or the written record. {@code current} is null only for a post. */
  DnsRecord computeRecord(Zone zone, @Nullable DnsRecord current) {
    if (body == null) {
      return Objects.requireNonNull(current);
    }
    return action == Action.PATCHES
        ? RecordParser.applyPatch(Objects.requireNonNull(current), body)
        : RecordParser.parseRecord(zone, body, current);
  }

  boolean writesTtl() {
    return body != null && (action != Action.PATCHES || body.findMember("ttl") != null);
  }
}
