package io.sablewire.systemtests.harness;

import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import io.sablewire.launcher.node.Commands;
import io.sablewire.launcher.node.Installation;
import java.io.IOException;
import java.util.List;

/** Runs PostgreSQL's own client programs against one database node. */
public final class TestDatabases {
  private TestDatabases() {}

  /** Returns the libpq URL of one server, primary or standby. */
  public static String formatUrl(ClusterFile cluster, String nodeName) {
    NodeEntry node = cluster.findNode(nodeName);
    return cluster
        .databaseUrls()
        .get(node.shard())
        .replaceFirst("@[^/]*/", "@" + node.address() + "/")
        .replace("=read-write", "=any");
  }

  /** Runs a program such as pg_dump or pg_basebackup. */
  public static CommandResult runProgram(String program, String url, String... arguments)
      throws IOException, InterruptedException {
    return CommandResult.runProgram(
        Commands.concatenate(
            List.of(Installation.findPostgresProgram(program), "--dbname=" + url),
            List.of(arguments)),
        "");
  }

  /** Runs {@code sql} with psql, and returns its rows as text. */
  public static String runSql(String url, String sql) throws IOException, InterruptedException {
    return runProgram("psql", url, "-XAtq", "--command=" + sql).requireOutput().strip();
  }
}
