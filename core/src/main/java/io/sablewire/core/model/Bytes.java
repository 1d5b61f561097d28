package io.sablewire.core.model;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** An immutable byte string in unsigned lexicographic order, as in RocksDB and PostgreSQL. */
public final class Bytes implements Comparable<Bytes> {
  public static final Bytes EMPTY = new Bytes(new byte[0]);
  private final byte[] array;

  private Bytes(byte[] array) {
    this.array = array;
  }

  /** Takes ownership of {@code array}, which the caller must not modify afterward. */
  public static Bytes wrap(byte[] array) {
    return new Bytes(array);
  }

  public static Bytes parseHex(String hex) {
    return new Bytes(HexFormat.of().parseHex(hex));
  }

  /** Returns the backing array, which the caller must not modify. */
  public byte[] array() {
    return array;
  }

  public int length() {
    return array.length;
  }

  public boolean isEmpty() {
    return array.length == 0;
  }

  public boolean startsWith(Bytes prefix) {
    int length = prefix.length();
    return array.length >= length && Arrays.equals(array, 0, length, prefix.array, 0, length);
  }

  public Bytes slice(int from, int to) {
    return new Bytes(Arrays.copyOfRange(array, from, to));
  }

  public Bytes concat(Bytes suffix) {
    byte[] joined = Arrays.copyOf(array, array.length + suffix.length());
    System.arraycopy(suffix.array, 0, joined, array.length, suffix.length());
    return new Bytes(joined);
  }

  /** Returns the smallest byte string that is greater than this one. */
  public Bytes getSuccessor() {
    return new Bytes(Arrays.copyOf(array, array.length + 1));
  }

  public String toHex() {
    return HexFormat.of().formatHex(array);
  }

  @Override
  public int compareTo(Bytes other) {
    return Arrays.compareUnsigned(array, other.array);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Bytes bytes && Arrays.equals(array, bytes.array);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(array);
  }

  @Override
  public String toString() {
    return toHex();
  }
}
