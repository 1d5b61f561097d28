package io.sablewire.api.explain;

import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.util.StdConverter;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.plan.ScopeKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a build of one change would do.
 *
 * @param version the domain version that the change was compared with
 * @param keysWritten the number of {@code keys} whose action is not {@code unchanged}
 * @param keys the edge keys that the build would recompute
 */
public record Explanation(
    ScopeKind scope, String reason, long version, long keysWritten, List<Key> keys) {
  /**
   * One edge key, or a zone's whole key range.
   *
   * @param kind {@code domain}, {@code metadata}, {@code name} or {@code zone}
   * @param name the owner name of a name key, otherwise the domain
   * @param action {@code put}, {@code delete}, {@code delete_range} or {@code unchanged}
   * @param key the key, or the start of the range, in hex
   * @param value the new value of a put, which is serialized in hex
   */
  public record Key(
      String kind,
      String name,
      String action,
      String key,
      @JsonSerialize(converter = HexConverter.class) @Nullable Bytes value) {}

  /** Converts one value at a time, because the hex strings of all would double the memory. */
  static final class HexConverter extends StdConverter<Bytes, String> {
    @Override
    public String convert(Bytes value) {
      return value.toHex();
    }
  }
}
