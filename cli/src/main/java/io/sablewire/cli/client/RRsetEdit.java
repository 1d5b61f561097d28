package io.sablewire.cli.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One element of the body of {@code PATCH /v1/zones/{id}/rrsets}. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record RRsetEdit(
    String name,
    String type,
    @Nullable Long ttl,
    @Nullable List<String> records,
    @Nullable Boolean delete,
    @JsonProperty("keep_ttl") @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keepsTtl,
    @JsonProperty("keep_records") @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean keepsRecords) {
  public RRsetEdit(
      String name,
      String type,
      @Nullable Long ttl,
      @Nullable List<String> records,
      @Nullable Boolean delete) {
    this(name, type, ttl, records, delete, false, false);
  }

  public static RRsetEdit replace(String name, String type, long ttl, String... records) {
    return new RRsetEdit(name, type, ttl, List.of(records), null);
  }

  public static RRsetEdit remove(String name, String type) {
    return new RRsetEdit(name, type, null, null, true);
  }
}
