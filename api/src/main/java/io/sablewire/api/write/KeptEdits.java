package io.sablewire.api.write;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.zonedb.job.EditMerger;
import io.sablewire.zonedb.job.EditPage;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** The RRsets and settings that edits have addressed since an import began. Not thread-safe. */
public final class KeptEdits {
  /** Bounds the memory. Further RRsets are kept too, but each edit of one counts anew. */
  private static final int MAX_TRACKED_RRSET_COUNT = 200_000;

  private final SetMultimap<NameKey, Integer> typesByName = HashMultimap.create(16, 1);
  private final SetMultimap<NameKey, Integer> postponedTypesByName = HashMultimap.create();
  private final Set<String> settingNames = new HashSet<>();
  private DomainVersion version;
  private long rrsetCount;

  public KeptEdits(DomainVersion startVersion) {
    version = startVersion;
  }

  /** Refuses the import if the edits after the start of {@code page} are unknown. */
  public static void checkPage(EditPage page) {
    if (page.isInterrupted()) {
      throw new WriteException(
          WriteException.Reason.CONFLICT,
          "The edits since the import began cannot be kept: the zone's records were replaced, or the database has lost changes. Nothing changed; upload the zone file again");
    }
  }

  /** Returns the version up to which the edits are known. */
  public DomainVersion getVersion() {
    return version;
  }

  public boolean isEdited(NameKey name, int type) {
    return typesByName.containsKey(name) && EditMerger.isEdited(typesByName.get(name), type);
  }

  /** Returns the edited names. They are complete unless they hold 200,000 RRsets. */
  public Set<NameKey> getNames() {
    return typesByName.keySet();
  }

  public boolean hasAllNames() {
    return rrsetCount == typesByName.size();
  }

  /** Returns the number of names whose merge was invalid, and which wait for the last round. */
  public int getPostponedCount() {
    return postponedTypesByName.keySet().size();
  }

  /** Returns the RRsets that the round of {@code page} merges. */
  public SetMultimap<NameKey, Integer> listRoundRRsets(EditPage page, boolean isLastRound) {
    SetMultimap<NameKey, Integer> rrsets =
        MultimapBuilder.treeKeys().hashSetValues(1).build(page.getTypesByName());
    for (NameKey name : postponedTypesByName.keySet()) {
      if (isLastRound || rrsets.containsKey(name)) {
        rrsets.putAll(name, postponedTypesByName.get(name));
      }
    }
    return rrsets;
  }

  /** Adds the edits of {@code page}, all of which are merged except {@code invalidNames}. */
  public void addPage(EditPage page, Collection<NameKey> invalidNames) {
    Set<NameKey> invalid = Set.copyOf(invalidNames);
    postponedTypesByName
        .keySet()
        .removeIf(name -> page.getTypesByName().containsKey(name) && !invalid.contains(name));
    invalid.forEach(name -> postponedTypesByName.putAll(name, page.getTypesByName().get(name)));
    rrsetCount = countRRsets(page);
    if (typesByName.size() < MAX_TRACKED_RRSET_COUNT) {
      typesByName.putAll(page.getTypesByName());
    }
    settingNames.addAll(page.getSettingNames());
    version = page.getVersion();
  }

  /** Returns the number of addressed RRsets, those of {@code page} included. */
  long countRRsets(EditPage page) {
    return rrsetCount
        + page.getTypesByName().entries().stream()
            .filter(rrset -> !typesByName.containsEntry(rrset.getKey(), rrset.getValue()))
            .count();
  }

  Set<String> listSettingNames(EditPage page) {
    return Sets.union(settingNames, page.getSettingNames());
  }
}
