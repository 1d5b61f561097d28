package io.sablewire.zonedb;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A libpq connection URL that lists every server of one shard.
 *
 * @param properties the user, password and TLS parameters, which pgjdbc names as libpq does
 */
public record DatabaseUrl(
    List<HostAndPort> servers, String databaseName, Map<String, String> properties) {
  private static final Pattern FORMAT =
      Pattern.compile(
          "postgres(?:ql)?://(?:(?<user>[^:@/]*)(?::(?<password>[^@/]*))?@)?"
              + "(?<servers>[^/?@]+)/(?<database>[^/?@]+)(?:\\?(?<query>.*))?");
  private static final Set<String> DRIVER_PARAMETERS =
      Set.of("user", "password", "sslmode", "sslrootcert", "sslcert", "sslkey", "sslpassword");

  /** Accepted so that one URL serves psql too. {@link Shard} makes these choices itself. */
  private static final Set<String> IGNORED_PARAMETERS =
      Set.of("target_session_attrs", "connect_timeout", "application_name");

  /** Parses {@code url}. Error messages never quote it, because it may contain a password. */
  public static DatabaseUrl parse(String url) {
    Matcher matcher = FORMAT.matcher(url.strip());
    checkArgument(
        matcher.matches(),
        "Invalid database URL: expected postgresql://USER:PASSWORD@HOST:PORT[,HOST:PORT...]/NAME"
            + " with reserved characters percent-encoded");
    Map<String, String> properties = new HashMap<>();
    for (String group : List.of("user", "password")) {
      if (matcher.group(group) != null) {
        properties.put(group, decode(matcher.group(group)));
      }
    }
    if (matcher.group("query") != null) {
      for (String parameter : Splitter.on('&').omitEmptyStrings().split(matcher.group("query"))) {
        List<String> parts = Splitter.on('=').limit(2).splitToList(parameter);
        checkArgument(parts.size() == 2, "Invalid database URL: a parameter has no value");
        if (!IGNORED_PARAMETERS.contains(parts.getFirst())) {
          checkArgument(
              DRIVER_PARAMETERS.contains(parts.getFirst()),
              "Unsupported database URL parameter '%s': expected one of %s",
              parts.getFirst(),
              new TreeSet<>(DRIVER_PARAMETERS));
          properties.put(parts.getFirst(), decode(parts.getLast()));
        }
      }
    }
    // With a root certificate libpq verifies the server in this mode too, but pgjdbc does not.
    Path defaultRoot = Path.of(System.getProperty("user.home"), ".postgresql", "root.crt");
    if (properties.containsKey("sslrootcert") || Files.exists(defaultRoot)) {
      properties.replace("sslmode", "require", "verify-ca");
    }
    List<HostAndPort> servers =
        Splitter.on(',')
            .splitToStream(matcher.group("servers"))
            .map(server -> HostAndPort.fromString(server).withDefaultPort(5432))
            .toList();
    return new DatabaseUrl(servers, decode(matcher.group("database")), Map.copyOf(properties));
  }

  /** Returns the servers and the database name as they appear in a URL. */
  String formatAddress() {
    return Joiner.on(',').join(servers)
        + "/"
        + URLEncoder.encode(databaseName, UTF_8).replace("+", "%20");
  }

  /** Returns a URL with these properties and the result of another URL's {@link #formatAddress}. */
  DatabaseUrl withAddress(String address) {
    DatabaseUrl other = parse("postgresql://" + address);
    return new DatabaseUrl(other.servers, other.databaseName, properties);
  }

  private static String decode(String text) {
    return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
  }

  /** Returns the servers and the database name, without credentials. */
  @Override
  public String toString() {
    return servers + "/" + databaseName;
  }
}
