package io.sablewire.api.http;

/** Related endpoints. An instance is shared by all event loops and must be thread-safe. */
public interface RouteGroup {
  void registerRoutes(Routes routes);
}
