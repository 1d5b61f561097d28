package io.sablewire.api.cloudflare;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.sablewire.api.http.ApiRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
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
  /** The limit of a list that each request reads as a whole. */
  static final int MAX_LIST_SIZE = 50_000;

  private static final int MAX_PAGE_SIZE = 5_000;
  private static final ImmutableSet<String> VALUELESS_FILTERS =
      ImmutableSet.of("comment.present", "comment.absent");

  private static final ImmutableMap<String, Boolean> MATCH_MODES =
      ImmutableMap.of("all", true, "any", false);

  /** The position of a page in its list. */
  record Slice(long offset, int size, boolean hasCursor) {
    <T> Page<T> createPage(List<T> items, long totalCount) {
      String cursor = offset + size < totalCount ? "%012x".formatted(offset + size) : "";
      return new Page<>(
          items,
          new Envelope.PageInfo(
              offset / size + 1,
              size,
              items.size(),
              totalCount,
              Math.ceilDiv(totalCount, size),
              hasCursor ? cursor : null));
    }
  }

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
            Stream.of("match", "order", "direction", "page", "per_page", "cursor"),
            filterNames.stream().sorted())
        .toArray(String[]::new);
  }

  /** Returns whether an item has to match every filter, and not just one. */
  boolean requiresAllFilters() {
    return readChoice("match", MATCH_MODES, true);
  }

  Page<T> selectPage(List<T> items, int defaultPageSize) {
    return sortAndSlice(items.stream().filter(parseCondition()).toList(), defaultPageSize);
  }

  /**
   * Combines the tag filters by {@code tag_match}, and the result and the others by {@code match}.
   * {@code search} always applies.
   */
  Predicate<T> parseCondition() {
    List<Predicate<T>> filters = new ArrayList<>();
    List<Predicate<T>> tagFilters = new ArrayList<>();
    List<Predicate<T>> required = new ArrayList<>();
    filterParsers.forEach(
        (name, parser) -> {
          List<Predicate<T>> group =
              isTagFilter(name) ? tagFilters : name.equals("search") ? required : filters;
          group.addAll(parseFilters(name, parser));
        });
    boolean requiresAllTags = readChoice("tag_match", MATCH_MODES, true);
    tagFilters.stream()
        .reduce(requiresAllTags ? Predicate::and : Predicate::or)
        .ifPresent(filters::add);
    filters.stream()
        .reduce(requiresAllFilters() ? Predicate::and : Predicate::or)
        .ifPresent(required::add);
    return required.stream().reduce(Predicate::and).orElse(_ -> true);
  }

  private static boolean isTagFilter(String name) {
    return name.equals("tag") || name.startsWith("tag.");
  }

  private List<Predicate<T>> parseFilters(String name, Function<String, Predicate<T>> parser) {
    List<String> values = request.getContext().queryParam(name);
    if (!values.isEmpty() && VALUELESS_FILTERS.contains(name)) {
      return List.of(parser.apply(""));
    }
    if (isTagFilter(name) && !values.contains("")) {
      return values.stream().map(parser).toList();
    }
    return Stream.ofNullable(request.getQueryParameter(name, parser)).toList();
  }

  /** Returns the filters in the request, with their values. */
  Map<String, List<String>> getFilters() {
    Map<String, List<String>> filters = new HashMap<>();
    for (String name : Sets.union(filterParsers.keySet(), Set.of("match", "tag_match"))) {
      List<String> values = request.getContext().queryParam(name);
      if (!values.isEmpty()) {
        filters.put(name, List.copyOf(values));
      }
    }
    return filters;
  }

  /** Returns the validated parameter {@code order}, or the empty string. */
  String getOrderName() {
    return readChoice("order", Maps.toMap(orders.keySet(), name -> name), "");
  }

  boolean isDescending() {
    return readChoice("direction", Map.of("asc", false, "desc", true), false);
  }

  /** Returns the requested page of {@code items}, all of which match the filters. */
  Page<T> sortAndSlice(List<T> items, int defaultPageSize) {
    List<T> matches = items.stream().sorted(readChoice("order", orders, (_, _) -> 0)).toList();
    Slice slice = parseSlice(defaultPageSize);
    return slice.createPage(
        (isDescending() ? matches.reversed() : matches)
            .stream().skip(slice.offset()).limit(slice.size()).toList(),
        matches.size());
  }

  /** An empty {@code cursor} starts a list that is paged by cursor. */
  Slice parseSlice(int defaultPageSize) {
    int page = request.getIntegerParameter("page", 1, Integer.MAX_VALUE, 1);
    int size =
        Math.min(
            MAX_PAGE_SIZE,
            request.getIntegerParameter("per_page", 1, Integer.MAX_VALUE, defaultPageSize));
    Long offset = request.getQueryOption("cursor", ListQuery::parseCursor);
    return new Slice(
        offset != null ? offset : (page - 1L) * size,
        size,
        !request.getContext().queryParam("cursor").isEmpty());
  }

  private static long parseCursor(String text) {
    if (!text.matches("[0-9a-f]{12}")) {
      throw new IllegalArgumentException("expected result_info.cursor of the previous page");
    }
    return Long.parseLong(text, 16);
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
