package io.sablewire.failover.rules;

/**
 * One start of PostgreSQL on a node. A disk can be replaced or lose its WAL between two runs, so
 * what is known about a run says nothing about the next.
 *
 * @param address the server's HOST:PORT
 * @param id a random identifier
 */
public record Run(String node, String address, String id) {
  @Override
  public String toString() {
    return node + "/" + id;
  }
}
