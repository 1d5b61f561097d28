package io.sablewire.store.image;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.model.Bytes;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ImageFormatTest {
  @TempDir Path directory;
  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({
    "0,4,4",
    "1,4,4",
    "90,6,9",
    "9000,12,20",
    "150000,24,40",
    "3000,500,3",
    "60,9,200000"
  })
  void readsWhatWasWritten(int nameCount, int maxKeyBytes, int maxValueBytes) throws IOException {
    NavigableMap<Bytes, Bytes> names = createNames(nameCount, maxKeyBytes, maxValueBytes);
    ImageFile file = writeImage(names);
    ImageManifest.verifyFile(getPath(), file, _ -> {});
    try (ImageReader reader = new ImageReader(getPath(), file)) {
      assertThat(scanNames(reader, Bytes.EMPTY, nameCount + 1))
          .isEqualTo(List.copyOf(names.entrySet()));
      List<Bytes> targets = new ArrayList<>(names.keySet());
      for (int i = 0; i < 3000; i++) {
        targets.add(createBytes(maxKeyBytes));
      }
      for (Bytes target : targets) {
        assertThat(wrap(reader.getValue(target.array()))).isEqualTo(names.get(target));
        assertThat(scanNames(reader, target, 2))
            .isEqualTo(Lists.newArrayList(Iterables.limit(names.tailMap(target).entrySet(), 2)));
      }
    }
  }

  @Test
  void keepsItsBytesAndStoresAnAddressRecordInUnder14() {
    ImageWriter writer = new ImageWriter(OutputStream.nullOutputStream());
    for (int i = 0; i < 100_000; i++) {
      ByteBuffer value =
          ByteBuffer.allocate(14).put(Bytes.parseHex("00010000012c00060004").array());
      writer.addName(
          Bytes.wrap("host%08d\0".formatted(i).getBytes(StandardCharsets.US_ASCII)),
          Bytes.wrap(value.putInt(random.nextInt()).array()));
    }
    ImageFile file = writer.finish();
    assertThat(file.sizeBytes()).isLessThan(1_400_000);
    assertThat(file.hash().toHex())
        .isEqualTo("6e9da3515c3eab998bdfaa4920de3f0dfb1dbc198b458fa44a913d6f8df8b36e");
  }

  @Test
  void refusesUnsortedNamesTheApexAndEmptyValues() {
    ImageWriter writer = new ImageWriter(OutputStream.nullOutputStream());
    Bytes name = Bytes.parseHex("6100");
    assertThatThrownBy(() -> writer.addName(Bytes.EMPTY, name)).hasMessageContaining("not after");
    assertThatThrownBy(() -> writer.addName(name, Bytes.EMPTY)).hasMessageContaining("empty value");
    writer.addName(name, name);
    assertThatThrownBy(() -> writer.addName(name, name)).hasMessageContaining("not after");
  }

  @Test
  void detectsDamageToAnyByte() throws IOException {
    NavigableMap<Bytes, Bytes> names = createNames(200, 12, 20);
    ImageFile file = writeImage(names);
    byte[] intact = Files.readAllBytes(getPath());
    for (int offset = 0; offset < intact.length; offset++) {
      byte[] damaged = intact.clone();
      damaged[offset] ^= (byte) (1 << random.nextInt(8));
      Files.write(getPath(), damaged);
      assertThatThrownBy(() -> ImageManifest.verifyFile(getPath(), file, _ -> {}))
          .isInstanceOf(DamagedImageException.class);
      assertThatThrownBy(
              () -> {
                try (ImageReader reader = new ImageReader(getPath(), file)) {
                  names.forEach(
                      (name, value) ->
                          assertThat(wrap(reader.getValue(name.array()))).isEqualTo(value));
                }
              })
          .isInstanceOf(DamagedImageException.class);
    }
  }

  @Test
  void survivesTruncationOfTheMappedFileInCompiledCode() throws IOException {
    NavigableMap<Bytes, Bytes> names = createNames(20_000, 16, 20);
    ImageFile file = writeImage(names);
    try (ImageReader reader = new ImageReader(getPath(), file);
        FileChannel channel = FileChannel.open(getPath(), StandardOpenOption.WRITE)) {
      for (int round = 0; round < 30; round++) {
        names.keySet().forEach(name -> assertThat(reader.getValue(name.array())).isNotNull());
      }
      channel.truncate(8192);
      int failureCount = 0;
      for (Bytes name : names.keySet()) {
        try {
          var _ = reader.getValue(name.array());
        } catch (DamagedImageException e) {
          failureCount++;
        }
      }
      assertThat(failureCount).isEqualTo(names.size());
    }
    assertThatThrownBy(() -> new ImageReader(getPath(), file)).hasMessageContaining("=8192");
  }

  @Test
  void failsReadsAfterClose() throws IOException {
    ImageReader reader = new ImageReader(getPath(), writeImage(createNames(10, 4, 4)));
    reader.close();
    assertThatThrownBy(() -> reader.getValue(new byte[1]))
        .isInstanceOf(IllegalStateException.class);
  }

  private NavigableMap<Bytes, Bytes> createNames(int count, int maxKeyBytes, int maxValueBytes) {
    NavigableMap<Bytes, Bytes> names = new TreeMap<>();
    while (names.size() < count) {
      Bytes prefix =
          Bytes.parseHex("0%d".formatted(random.nextInt(12) / 2).repeat(random.nextInt(9)));
      names.put(createBytes(maxKeyBytes), prefix.concat(createBytes(maxValueBytes)));
    }
    return names;
  }

  /** A small alphabet makes keys share prefixes, and be prefixes of each other. */
  private Bytes createBytes(int maxLength) {
    byte[] bytes = new byte[1 + random.nextInt(maxLength)];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) (random.nextInt(4) * 85);
    }
    return Bytes.wrap(bytes);
  }

  private Path getPath() {
    return directory.resolve("image");
  }

  private ImageFile writeImage(Map<Bytes, Bytes> names) throws IOException {
    try (OutputStream output = Files.newOutputStream(getPath())) {
      ImageWriter writer = new ImageWriter(output);
      names.forEach(writer::addName);
      return writer.finish();
    }
  }

  private static List<Map.Entry<Bytes, Bytes>> scanNames(
      ImageReader reader, Bytes from, int maxCount) {
    List<Map.Entry<Bytes, Bytes>> entries = new ArrayList<>();
    for (ImageReader.Cursor cursor = reader.openCursor(from.array());
        cursor.isValid() && entries.size() < maxCount;
        cursor.advance()) {
      entries.add(Map.entry(Bytes.wrap(cursor.getKey()), Bytes.wrap(cursor.getValue())));
    }
    return entries;
  }

  private static Bytes wrap(byte[] bytes) {
    return bytes == null ? null : Bytes.wrap(bytes);
  }
}
