package io.sablewire.api.write;

import com.google.common.collect.Sets;
import io.sablewire.api.write.WriteRequest.DryRun;
import io.sablewire.api.write.WriteRequest.EditNames;
import io.sablewire.api.write.WriteRequest.PatchRRsets;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.rdata.RecordTypes;
import io.sablewire.zonedb.query.TokenScope;
import io.sablewire.zonedb.write.NameAddress;
import io.sablewire.zonedb.write.WorkingSet;
import java.util.Set;
import org.xbill.DNS.Type;

/** Refuses the writes that a credential's {@code names} and {@code types} do not allow. */
public final class ScopeCheck {
  private ScopeCheck() {}

  /** Checks what {@code request} states. {@link #checkResult} checks what an editor has done. */
  static void checkRequest(WriteRequest request) {
    TokenScope scope = request.guard().credential().getScope();
    if (!scope.limitsRRsets()) {
      return;
    }
    switch (request) {
      case DryRun dryRun -> checkRequest(dryRun.request());
      case PatchRRsets edit ->
          edit.patches().forEach(patch -> checkRRset(scope, patch.name(), patch.type()));
      case EditNames _ -> {}
      default ->
          throw new WriteException(
              WriteException.Reason.FORBIDDEN,
              "A credential that is limited to names or types can only edit records");
    }
  }

  /** Checks each RRset and record id that differs between {@code rows} and {@code result}. */
  static void checkResult(WriteRequest request, WriteResult result, WorkingSet rows) {
    TokenScope scope = request.guard().credential().getScope();
    if (!scope.limitsRRsets()) {
      return;
    }
    Zone zone = result.zone();
    for (NameRecords after : result.records()) {
      Set<RRset> before =
          Set.copyOf(rows.copyRRsets(new NameAddress(zone.generation(), after.name())).values());
      for (RRset rrset : Sets.symmetricDifference(before, Set.copyOf(after.rrsets()))) {
        checkRRset(scope, zone.domain().resolve(after.name()), rrset.type());
      }
    }
    if (request instanceof EditNames edit && edit.editor() instanceof RecordIdEditor editor) {
      editor
          .getIdUpdates()
          .getKeys()
          .forEach(key -> checkRRset(scope, zone.domain().resolve(key.name()), key.type()));
    }
  }

  /** Checks only the name for {@link Type#ANY}, whose RRsets are known under the domain lock. */
  public static void checkRRset(TokenScope scope, DnsName name, int type) {
    if (!scope.allowsName(name)) {
      throw new WriteException(
          WriteException.Reason.FORBIDDEN, "The credential's names do not include " + name);
    }
    if (type != Type.ANY && !scope.allowsType(type)) {
      throw new WriteException(
          WriteException.Reason.FORBIDDEN,
          "The credential's types do not include %s, at %s"
              .formatted(RecordTypes.formatType(type), name));
    }
  }
}
