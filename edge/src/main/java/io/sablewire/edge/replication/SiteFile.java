package io.sablewire.edge.replication;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.sablewire.store.ClusterMonitor;
import io.sablewire.store.proto.StoreRpc.Report;
import io.sablewire.store.proto.StoreRpc.Site;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the sites that a root knows, so that after its restart a node that is cut off, and may
 * still answer, counts as unreachable. The roots in {@code configuredRoots} are left out.
 */
public record SiteFile(Path file, Subtree subtree, List<HostAndPort> configuredRoots) {
  private static final Logger LOG = LoggerFactory.getLogger(SiteFile.class);
  private static final Duration SAVE_PERIOD = Duration.ofMillis(200);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  /** Adds the stored sites to the subtree, and returns whether the file was readable. */
  public boolean tryLoadSites() {
    try {
      Report.parseFrom(Files.readAllBytes(file)).getSitesList().forEach(subtree::rememberSite);
      return true;
    } catch (IOException e) {
      LOG.info("Copying the list of sites from --peers: {}", e.toString());
      return false;
    }
  }

  /**
   * Saves each change until interrupted. It adds the connected relays of {@code peers}, which may
   * lose their disks, and unless {@code isLoaded} their whole first list.
   */
  public void runSaving(boolean isLoaded, ClusterMonitor peers) throws InterruptedException {
    boolean needsPeerSites = !isLoaded;
    Set<Site> savedSites = null;
    while (true) {
      List<Site> peerSites = peers.listSites();
      for (Site site : peerSites) {
        // A copy of an unreachable site could bring it back while it is being retired.
        if (needsPeerSites || (site.getIsReachable() && !site.getParent().isEmpty())) {
          subtree.rememberSite(site);
        }
      }
      needsPeerSites &= peerSites.isEmpty();
      CompletableFuture<Void> save = subtree.startSiteSave();
      Set<Site> sites = listSitesToSave();
      try {
        if (!sites.equals(savedSites)) {
          writeSites(sites);
          savedSites = sites;
        }
        save.complete(null);
        Thread.sleep(SAVE_PERIOD);
      } catch (IOException e) {
        LOG.warn("Cannot write file={}: {}", file, e.toString());
        save.completeExceptionally(e);
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private Set<Site> listSitesToSave() {
    List<String> rootAddresses = Lists.transform(configuredRoots, HostAndPort::toString);
    // The first site is this node.
    return subtree.listSites().stream()
        .skip(1)
        .filter(site -> !site.getParent().isEmpty() || !rootAddresses.contains(site.getAddress()))
        .map(
            site ->
                Site.newBuilder()
                    .setName(site.getName())
                    .setAddress(site.getAddress())
                    .setParent(site.getParent())
                    .addAllDnssecKeyIds(site.getDnssecKeyIdsList())
                    .build())
        .collect(Collectors.toSet());
  }

  private void writeSites(Set<Site> sites) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".new");
    Files.write(
        temporaryFile,
        Report.newBuilder().addAllSites(sites).build().toByteArray(),
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel directory = FileChannel.open(file.toAbsolutePath().getParent())) {
      directory.force(true);
    }
  }
}
