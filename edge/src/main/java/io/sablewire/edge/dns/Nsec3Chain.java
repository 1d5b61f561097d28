package io.sablewire.edge.dns;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.BaseEncoding;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnssecRules;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * The proofs of RFC 5155 section 7.2.
 *
 * @param parameters the RDATA of the zone's NSEC3PARAM record
 */
record Nsec3Chain(ZoneReader zone, ChainSearch search, Bytes parameters)
    implements DenialChain, ChainSearch.Chain {
  private static final BaseEncoding BASE32HEX = BaseEncoding.base32Hex().lowerCase().omitPadding();
  private static final int ITERATIONS_OFFSET = 2;
  private static final int SALT_OFFSET = 5;
  private static final int SHA1_BLOCK_BYTES = 64;
  private static final int SHA1_BLOCKS_PER_STEP = 32;

  @Override
  public int getType() {
    return Type.NSEC3;
  }

  /** With opt-out, an unsigned delegation and its empty ancestors may have no record. */
  @Override
  public void proveTypes(NameKey name, Consumer<NameKey> owners) {
    proveEncloser(name, name, owners);
  }

  @Override
  public void proveWildcardMatch(NameKey name, NameKey encloser, Consumer<NameKey> owners) {
    addMember(findNextCloser(name, encloser), owners);
  }

  @Override
  public void proveAbsence(NameKey name, NameKey encloser, Consumer<NameKey> owners) {
    addMember(proveEncloser(name, encloser, owners).resolve(NameKey.WILDCARD), owners);
  }

  /** Proves and returns the closest provable encloser, which is {@code deepest} or above it. */
  private NameKey proveEncloser(NameKey name, NameKey deepest, Consumer<NameKey> owners) {
    for (NameKey encloser = deepest; ; encloser = encloser.getParent()) {
      NameKey owner = computeOwner(encloser);
      if (findNext(owner) != null) {
        owners.accept(owner);
        if (!encloser.equals(name)) {
          addMember(findNextCloser(name, encloser), owners);
        }
        return encloser;
      }
      if (encloser.isApex()) {
        return encloser;
      }
    }
  }

  private static NameKey findNextCloser(NameKey name, NameKey encloser) {
    NameKey nextCloser = name;
    while (!nextCloser.getParent().equals(encloser)) {
      nextCloser = nextCloser.getParent();
    }
    return nextCloser;
  }

  private void addMember(NameKey name, Consumer<NameKey> owners) {
    NameKey member = search.findMember(this, computeOwner(name));
    if (member != null) {
      owners.accept(member);
    }
  }

  /** RFC 5155 section 5. */
  private NameKey computeOwner(NameKey name) {
    int iterationCount = DnssecRules.readIterationCount(parameters);
    // Each iteration hashes 20 bytes, the salt and at least 9 bytes of padding.
    int blockCount = Math.ceilDiv(29 + parameters.length() - SALT_OFFSET, SHA1_BLOCK_BYTES);
    search.countSteps(1 + iterationCount * blockCount / SHA1_BLOCKS_PER_STEP);
    MessageDigest sha1;
    try {
      sha1 = MessageDigest.getInstance("SHA-1");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
    byte[] hash = zone.getDomain().resolve(name).key().toWire();
    for (int index = 0; index <= iterationCount; index++) {
      sha1.update(hash);
      sha1.update(parameters.array(), SALT_OFFSET, parameters.length() - SALT_OFFSET);
      hash = sha1.digest();
    }
    return encodeOwner(hash, 0, hash.length);
  }

  private static NameKey encodeOwner(byte[] hash, int offset, int length) {
    return new NameKey(
        Bytes.wrap((BASE32HEX.encode(hash, offset, length) + '\0').getBytes(US_ASCII)));
  }

  /** Ignores the records of another chain, which a zone has while it changes its parameters. */
  @Override
  public @Nullable NameKey findNext(NameKey name) {
    RRset nsec3 =
        DnssecRules.mayBeHashedOwner(name)
            ? ZoneReader.findRRset(zone.readRRsets(name), Type.NSEC3)
            : null;
    if (nsec3 == null) {
      return null;
    }
    int end = parameters.length();
    for (Bytes record : nsec3.rdata()) {
      byte[] rdata = record.array();
      if (rdata.length > end
          && rdata[0] == parameters.array()[0]
          && Arrays.equals(
              rdata, ITERATIONS_OFFSET, end, parameters.array(), ITERATIONS_OFFSET, end)) {
        return encodeOwner(rdata, end + 1, rdata[end] & 0xff);
      }
    }
    return null;
  }

  @Override
  public NameKey skipNonMembers(NameKey name) {
    return name.getTopAncestor();
  }

  @Override
  public NameKey getOrigin() {
    return computeOwner(NameKey.APEX);
  }

  /** The last digit of base32hex is v. */
  @Override
  public NameKey getEnd() {
    return new NameKey(Bytes.wrap(new byte[] {'w'}));
  }
}
