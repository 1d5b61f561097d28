package io.sablewire.launcher.node;

import com.google.common.collect.Lists;
import com.sun.security.auth.module.UnixSystem;
import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** PostgreSQL refuses to run as root, so root runs it as an unprivileged user. */
public final class DatabaseUser {
  private DatabaseUser() {}

  /**
   * Gives {@code ownedDirectory} to the user that runs PostgreSQL, and returns the prefix that runs
   * a command as that user. The prefix is empty unless this process runs as root.
   */
  public static List<String> prepareCommandPrefix(Path ownedDirectory, List<Path> readPaths)
      throws IOException, InterruptedException {
    if (new UnixSystem().getUid() != 0) {
      return List.of();
    }
    String user = isSuccessful(List.of("id", "postgres")) ? "postgres" : "nobody";
    String group = Commands.run(List.of("id", "-g", user), "").strip();
    Commands.run(List.of("chown", "-R", user + ":" + group, ownedDirectory.toString()), "");
    List<String> prefix =
        List.of("setpriv", "--reuid=" + user, "--regid=" + group, "--clear-groups");
    List<String> check =
        List.of(
            "sh", "-c", "for path; do test -r \"$path\" || exit; done", "sh", "" + ownedDirectory);
    boolean hasAccess =
        isSuccessful(
            Commands.concatenate(prefix, check, Lists.transform(readPaths, Path::toString)));
    // Below a private directory such as /root, the user needs a capability to reach its files.
    return hasAccess
        ? prefix
        : Commands.concatenate(
            prefix,
            List.of(
                "--securebits=+no_setuid_fixup",
                "--inh-caps=+dac_override",
                "--ambient-caps=+dac_override"));
  }

  private static boolean isSuccessful(List<String> command)
      throws IOException, InterruptedException {
    try {
      Commands.run(command, "");
      return true;
    } catch (UsageException e) {
      return false;
    }
  }
}
