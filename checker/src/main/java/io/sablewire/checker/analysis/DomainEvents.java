package io.sablewire.checker.analysis;

import io.sablewire.checker.history.Event;
import io.sablewire.checker.history.Event.Violation;
import io.sablewire.checker.history.Promise;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The events of one domain, and the destination of the violations found in them. */
record DomainEvents(String domain, List<Event> events, Consumer<Violation> violations) {
  <E extends Event> Stream<E> selectEvents(Class<E> type) {
    return events.stream().filter(type::isInstance).map(type::cast);
  }

  void reportViolation(Promise promise, String message) {
    violations.accept(new Violation(promise, "domain=" + domain + ": " + message));
  }
}
