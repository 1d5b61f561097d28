package io.sablewire.api.cloudflare;

import io.sablewire.api.http.ApiRequest;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.Zone;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A parsed request for a page of records.
 *
 * @param filters the parameters that determine {@code condition}
 * @param order a key of {@link RecordFilters#SORT_KEYS}, or empty for the canonical order
 * @param name the only name whose records can match, or null
 */
record RecordQuery(
    ListQuery<DnsRecord> list,
    Map<String, List<String>> filters,
    Predicate<DnsRecord> condition,
    String order,
    boolean isDescending,
    ListQuery.Slice slice,
    @Nullable NameKey name) {
  static final int DEFAULT_PAGE_SIZE = 100;

  static RecordQuery parse(ApiRequest request, DnsName domain) {
    ListQuery<DnsRecord> list =
        new ListQuery<>(request, RecordFilters.createParsers(domain), RecordFilters.ORDERS);
    String parameter = request.getContext().queryParam("name").isEmpty() ? "name.exact" : "name";
    NameKey name =
        list.requiresAllFilters()
            ? request.getQueryParameter(parameter, text -> RecordParser.parseName(domain, text))
            : null;
    String order = list.getOrderName();
    // No record is proxied.
    return new RecordQuery(
        list,
        list.getFilters(),
        list.parseCondition(),
        order.equals("proxied") ? "" : order,
        list.isDescending(),
        list.parseSlice(DEFAULT_PAGE_SIZE),
        name);
  }

  /** Returns whether the selection or the order depends on the rows of {@code record_ids}. */
  boolean readsAttributes() {
    return isOrderedByTime()
        || order.equals("content")
        || filters.keySet().stream().anyMatch(RecordFilters::readsAttributes);
  }

  /**
   * Returns the attributes of records without an id. In a list that is ordered by time they get the
   * zone's creation time, because the present time would move them between pages as the list
   * assigns their ids.
   */
  DnsRecord.Attributes createDefaultAttributes(Zone zone) {
    return DnsRecord.Attributes.create(
        isOrderedByTime()
            ? CloudflareZones.formatCreationTime(zone)
            : DnsRecord.formatCurrentTime());
  }

  private boolean isOrderedByTime() {
    return order.equals("created_on") || order.equals("modified_on");
  }
}
