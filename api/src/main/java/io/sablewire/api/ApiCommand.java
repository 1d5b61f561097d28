package io.sablewire.api;

import com.google.common.base.Ticker;
import com.google.common.net.HostAndPort;
import io.sablewire.api.auth.AccountRegistry;
import io.sablewire.api.auth.ApiToken;
import io.sablewire.api.auth.Authenticator;
import io.sablewire.api.auth.RevocationLog;
import io.sablewire.api.auth.RevocationReconciler;
import io.sablewire.api.cloudflare.CloudflareRoutes;
import io.sablewire.api.dnssec.DnssecOptions;
import io.sablewire.api.dnssec.DnssecRoutes;
import io.sablewire.api.dnssec.EdgeKeyCheck;
import io.sablewire.api.dnssec.KeyGenerator;
import io.sablewire.api.dnssec.KeyScheduler;
import io.sablewire.api.dnssec.SwitchingWriter;
import io.sablewire.api.dnsupdate.DatagramShedder;
import io.sablewire.api.dnsupdate.DnsOperations;
import io.sablewire.api.dnsupdate.DnsUpdateHandler;
import io.sablewire.api.dnsupdate.NotifyHandler;
import io.sablewire.api.forward.ForwardOptions;
import io.sablewire.api.forward.OwnerTracker;
import io.sablewire.api.history.HistoryRoutes;
import io.sablewire.api.http.ApiServer;
import io.sablewire.api.http.RouteGroup;
import io.sablewire.api.limits.DefaultLimits;
import io.sablewire.api.operations.OperationsRoutes;
import io.sablewire.api.operations.PartitionLagReader;
import io.sablewire.api.operations.PropagationSampler;
import io.sablewire.api.overload.OverloadPolicy;
import io.sablewire.api.routes.AccountLimitRoutes;
import io.sablewire.api.routes.AccountRoutes;
import io.sablewire.api.routes.AliasRoutes;
import io.sablewire.api.routes.BuildRoutes;
import io.sablewire.api.routes.DefaultSettings;
import io.sablewire.api.routes.ExplainRoutes;
import io.sablewire.api.routes.ForkRoutes;
import io.sablewire.api.routes.PrimariesParser;
import io.sablewire.api.routes.RRsetRoutes;
import io.sablewire.api.routes.RollbackRoutes;
import io.sablewire.api.routes.ZoneRoutes;
import io.sablewire.api.secondary.SecondaryZones;
import io.sablewire.api.status.StatusReader;
import io.sablewire.api.transfer.AliasCheckingWriter;
import io.sablewire.api.transfer.Notifier;
import io.sablewire.api.transfer.TransferOptions;
import io.sablewire.api.write.WindowedWriter;
import io.sablewire.api.write.WriteOptions;
import io.sablewire.api.write.WritePath;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.api.zonefile.ImportOptions;
import io.sablewire.api.zonefile.ZoneFileRoutes;
import io.sablewire.core.model.Partitions;
import io.sablewire.runtime.AddressConverter;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.NodeOptions;
import io.sablewire.runtime.SecretCipher;
import io.sablewire.runtime.TokenHash;
import io.sablewire.runtime.dns.AddressPolicy;
import io.sablewire.runtime.dns.DnsServer;
import io.sablewire.runtime.dns.DnsServerLimits;
import io.sablewire.store.StoreClient;
import io.sablewire.store.StoreOptions;
import io.sablewire.zonedb.DatabaseOptions;
import io.sablewire.zonedb.RequestCostChannel;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.move.AbandonedMoveCleaner;
import io.sablewire.zonedb.move.FormerSourceFence;
import io.sablewire.zonedb.query.AccountPolicy;
import io.sablewire.zonedb.query.AccountStore;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.usage.RecordCounter;
import io.sablewire.zonedb.usage.UsageStore;
import io.vertx.core.http.HttpServerOptions;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs an API node. It holds no durable state. */
@Command(name = "api", description = "Runs an API node in the foreground.")
public final class ApiCommand implements Callable<Integer> {
  private static final Duration WARM_UP_TIMEOUT = Duration.ofSeconds(8);

  @Mixin NodeOptions nodeOptions;
  @Mixin KafkaOptions kafkaOptions;
  @Mixin DatabaseOptions databaseOptions;
  @Mixin StoreOptions storeOptions;
  @Mixin WriteOptions writeOptions;
  @Mixin ForwardOptions forwardOptions;
  @Mixin ImportOptions importOptions;
  @Mixin TransferOptions transferOptions;
  @Mixin DnssecOptions dnssecOptions;
  @Mixin DefaultSettings defaultSettings;
  @Mixin DefaultLimits defaultLimits;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:8000",
      converter = AddressConverter.class,
      description = "Address of the HTTP API. Default: ${DEFAULT-VALUE}.")
  HostAndPort listenAddress;

  @Option(
      names = "--dns-update-listen",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description =
          "UDP and TCP address for RFC 2136 updates, transfers and NOTIFY. Default: none.")
  @Nullable HostAndPort dnsUpdateAddress;

  @Option(
      names = "--data-directory",
      required = true,
      paramLabel = "DIRECTORY",
      description =
          "Directory for the temporary files of zone file imports, the addresses of added shards, and the last seen changes.")
  Path dataDirectory;

  @Override
  public Integer call() throws Exception {
    return Node.run(nodeOptions, this::startApi);
  }

  private void startApi(Node node) throws Exception {
    // Flags are checked before the node waits for its dependencies.
    HttpServerOptions serverOptions = node.createHttpServerOptions("--listen", listenAddress);
    UnaryOperator<ZoneWriter> addDefaults = defaultSettings.createDecorator();
    AccountPolicy defaultPolicy = defaultLimits.createPolicy();
    UnaryOperator<ZoneWriter> checkAddresses = transferOptions.createAddressCheck();
    TokenHash operatorTokenHash = nodeOptions.getOperatorTokenHash();
    SecretCipher cipher = nodeOptions.readSecretCipher();
    dnssecOptions.validate();
    StoreClient store = node.closeOnShutdown(storeOptions.createClient(nodeOptions));
    ZoneDatabase database = node.closeOnShutdown(databaseOptions.open("api"));
    database.migrateSchema(new DeploymentHistory(kafkaOptions, store)::hasSavedChanges);
    database.trackAddedShards(dataDirectory);
    database.startWitnesses(node, dataDirectory);
    defaultSettings.publishDefaults(node, database);
    node.startThread("move-cleaner", new AbandonedMoveCleaner(database)::runCleanup);
    database.addShardListener(
        shard ->
            node.startThread(
                "source-fence-" + shard.getIndex(),
                new FormerSourceFence(database, shard)::runChecks));
    AccountStore accounts = new AccountStore(database, cipher, defaultPolicy);
    node.startThread("secret-encryption", accounts.getTsigSecrets()::runEncryption);
    RevocationLog revocations = new RevocationLog(kafkaOptions);
    node.startThread("revocations", revocations::followLog);
    node.addReadinessCheck("revocations_loaded", revocations::isLoaded);
    Authenticator authenticator =
        new Authenticator(operatorTokenHash, accounts, revocations::isRevoked);

    node.startThread(
        "request-costs",
        new RequestCostChannel(database, authenticator.getRateLimiter())::runExchange);
    database.addShardListener(
        shard -> {
          node.startThread("usage-fold-" + shard.getIndex(), () -> UsageStore.runFolding(shard));
          node.startThread(
              "record-counter-" + shard.getIndex(), new RecordCounter(shard)::runCounting);
        });
    OverloadPolicy overload = new OverloadPolicy(Ticker.systemTicker(), node.getMetrics());
    ApiToken apiToken = ApiToken.startRefresh(node, accounts);
    PeerProbe peers = new PeerProbe(node, nodeOptions, forwardOptions.getAddresses());
    OwnerTracker owners =
        forwardOptions.startOwnerTracker(node, nodeOptions, database, peers::readBody);
    WindowedWriter windowedWriter =
        new WindowedWriter(
            forwardOptions.startForwarding(
                node,
                nodeOptions,
                database,
                authenticator,
                apiToken,
                owners,
                WritePath.start(
                    node,
                    database,
                    kafkaOptions,
                    store,
                    writeOptions,
                    overload,
                    apiToken,
                    owners::ownsShard)),
            overload,
            zoneId -> database.getShardOfPartition(Partitions.getPartition(zoneId)).getIndex());
    node.startThread("account-windows", windowedWriter::runQueuedWrites);
    PropagationSampler writer =
        new PropagationSampler(windowedWriter, store, node.getMetrics(), overload);
    PartitionLagReader lagReader = new PartitionLagReader(kafkaOptions);
    node.startThread("partition-lag", lagReader::pollLog);
    OperationsRoutes.registerSiteMetrics(store, node.getMetrics());

    node.startThread(
        "revocation-reconciler", new RevocationReconciler(revocations, accounts)::runChecks);
    KeyGenerator keyGenerator =
        new KeyGenerator(cipher.deriveDnssecCipher(), new EdgeKeyCheck(store::listSites));
    ZoneWriter aliasWriter = new AliasCheckingWriter(writer, database);
    ZoneWriter settingsWriter =
        checkAddresses.apply(addDefaults.apply(new SwitchingWriter(aliasWriter, keyGenerator)));
    ZoneQueries zones = new ZoneQueries(database);
    StatusReader statusReader = new StatusReader(store, zones);
    KeyScheduler keyScheduler = new KeyScheduler(writer, zones, statusReader, dnssecOptions);
    database.addShardListener(
        shard ->
            node.startThread("dnssec-" + shard.getIndex(), () -> keyScheduler.runChecks(shard)));
    AccountRegistry registry = new AccountRegistry(accounts);
    ZoneFileRoutes zoneFiles =
        ZoneFileRoutes.start(
            node,
            database,
            aliasWriter,
            dataDirectory,
            importOptions,
            authenticator::createTokenCheck);
    AddressPolicy addressPolicy = transferOptions.createAddressPolicy();
    SecondaryZones secondaries =
        new SecondaryZones(
            node,
            database,
            writer,
            zoneFiles.getTransferImporter(),
            accounts,
            addressPolicy,
            cipher);
    // The router tries routes in order, so the most frequent ones come first.
    List<RouteGroup> groups =
        List.of(
            new RRsetRoutes(writer, zones),
            new ZoneRoutes(
                settingsWriter,
                zones,
                statusReader,
                registry,
                secondaries,
                new PrimariesParser(addressPolicy, cipher)),
            new BuildRoutes(writer, database, zones, store, statusReader),
            new ForkRoutes(writer, database, store),
            zoneFiles,
            new CloudflareRoutes(settingsWriter, database, registry, zoneFiles),
            new RollbackRoutes(
                aliasWriter, zoneFiles.getJobs(), database, importOptions.getRollbackRetention()),
            new HistoryRoutes(writer, database, zoneFiles.getJobs()),
            new DnssecRoutes(writer, zones, keyGenerator, dnssecOptions),
            new AliasRoutes(zones, store.createAliasClient()),
            new ExplainRoutes(settingsWriter, zones),
            new AccountRoutes(accounts, authenticator, revocations, zones),
            new AccountLimitRoutes(accounts, authenticator, database),
            new OperationsRoutes(
                nodeOptions.getName(), writer, lagReader, database, store, cipher));
    new WarmUp(node.getVertx(), database, WARM_UP_TIMEOUT).runRounds(peers::isOutage);
    ApiServer server =
        node.closeOnShutdown(
            new ApiServer(
                node.getVertx(),
                serverOptions,
                node.getMetrics(),
                overload,
                authenticator,
                groups));
    PeerProbe.publishServingTime(node);
    new ConnectivityMonitor(database, kafkaOptions.startLinkMonitor(node), server)
        .start(node, peers);
    if (dnsUpdateAddress != null) {
      DnsOperations operations = new DnsOperations(writer, database, node.getMetrics());
      InetSocketAddress address =
          new InetSocketAddress(dnsUpdateAddress.getHost(), dnsUpdateAddress.getPort());
      node.closeOnShutdown(
          new DnsServer(
              address,
              DnsServerLimits.createDefault(),
              new DatagramShedder(
                  new NotifyHandler(
                      new DnsUpdateHandler(
                          authenticator, operations, server::getRefusalReason, node.getMetrics()),
                      zones,
                      secondaries,
                      cipher,
                      node.getMetrics()),
                  overload,
                  node.getMetrics())));
      Notifier notifier =
          node.closeOnShutdown(
              new Notifier(address.getAddress(), addressPolicy, node.getMetrics()));
      database.addShardListener(
          shard ->
              node.startThread(
                  "notifier-" + shard.getIndex(), () -> notifier.runNotifications(shard)));
    }
  }
}
