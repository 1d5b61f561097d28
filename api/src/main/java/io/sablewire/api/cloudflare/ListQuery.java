package io.sablewire.api.cloudflare;

import com.google.common.collect.ImmutableSet;
import io.sablewire.api.http.ApiRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The filters, order and page number of a list request. */
final class ListQuery<T> {
  /** Lists are paged by number and report a total, so each request reads the whole list. */
  static final int MAX_LIST_SIZE = 50_000;

  private static final int MAX_PAGE_SIZE = 5_000;
  private static final ImmutableSet<String> VALUELESS_FILTERS =
      ImmutableSet.of("comment.present", "comment.absent");

  /** The items of one page. */
  record Page<T>(List<T> items, Envelope.PageInfo info) {}

  private final ApiRequest request;
  private final Map<String, Function<String, Predicate<T>>> filterParsers;
  private final Map<String, Comparator<T>> orders;

  ListQuery(
      ApiRequest request,
      Map<String, Function<String, Predicate<T>>> filterParsers,
      Map<String, Comparator<T>> orders) {
    this.request = request;
    this.filterParsers = filterParsers;
    this.orders = orders;
  }

  static String[] listParameterNames(Set<String> filterNames) {
    return Stream.concat(
            Stream.of("match", "order", "direction", "page", "per_page"),
            filterNames.stream().sorted())
        .toArray(String[]::new);
  }

  /** Returns whether an item has to match every filter, and not just one. */
  boolean requiresAllFilters() {
    return readChoice("match", Map.of("all", true, "any", false), true);
  }

  Page<T> selectPage(List<T> items, int defaultPageSize) {
    return sortAndSlice(items.stream().filter(parseCondition()).toList(), defaultPageSize);
  }

  Predicate<T> parseCondition() {
    List<Predicate<T>> filters = new ArrayList<>();
    filterParsers.forEach(
        (name, parser) -> {
          Predicate<T> filter =
              VALUELESS_FILTERS.contains(name) && !request.getContext().queryParam(name).isEmpty()
                  ? parser.apply("")
                  : request.getQueryParameter(name, parser);
          if (filter != null) {
            filters.add(filter);
          }
        });
    return filters.stream()
        .reduce(requiresAllFilters() ? Predicate::and : Predicate::or)
        .orElse(_ -> true);
  }

  /** Returns the requested page of {@code items}, all of which match the filters. */
  Page<T> sortAndSlice(List<T> items, int defaultPageSize) {
    List<T> matches = items.stream().sorted(readChoice("order", orders, (_, _) -> 0)).toList();
    if (readChoice("direction", Map.of("asc", false, "desc", true), false)) {
      matches = matches.reversed();
    }
    int page = request.getIntegerParameter("page", 1, Integer.MAX_VALUE, 1);
    int pageSize =
        Math.min(
            MAX_PAGE_SIZE,
            request.getIntegerParameter("per_page", 1, Integer.MAX_VALUE, defaultPageSize));
    List<T> selected = matches.stream().skip((page - 1L) * pageSize).limit(pageSize).toList();
    int pageCount = Math.ceilDiv(matches.size(), pageSize);
    return new Page<>(
        selected,
        new Envelope.PageInfo(page, pageSize, selected.size(), matches.size(), pageCount));
  }

  private <V> V readChoice(String name, Map<String, V> choices, V defaultValue) {
    Function<String, V> parser =
        text -> {
          V value = choices.get(text);
          if (value == null) {
            throw new IllegalArgumentException(
                "expected one of " + new TreeSet<>(choices.keySet()));
          }
          return value;
        };
    return Objects.requireNonNullElse(request.getQueryOption(name, parser), defaultValue);
  }
}
