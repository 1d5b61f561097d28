package io.sablewire.core.rdata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.RecordTypes;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.Type;

class RdataCodecTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a       | 192.0.2.1                        | 192.0.2.1
          A       | \\# 4 c0 000201                  | 192.0.2.1
          TYPE1   | 192.0.2.1                        | 192.0.2.1
          AAAA    | 2001:DB8:0:0:0:0:0:1             | 2001:db8::1
          AAAA    | ::ffff:192.0.2.1                 | ::ffff:c000:201
          CNAME   | WWW.Example.com                  | www.example.com.
          MX      | 10   Mail.example.com.           | 10 mail.example.com.
          TXT     | "a; b"  "c"                      | "a; b" "c"
          TXT     | "é"                              | "\\195\\169"
          TXT     | "\\é \\"x\\" \\\\"               | "\\195\\169 \\"x\\" \\\\"
          TXT     | ""                               | ""
          TXT     | @                                | "@"
          CAA     | 0 issue "ca.example; id=1"       | 0 issue "ca.example; id=1"
          HTTPS   | 1 . alpn="h2,h3" port=8443       | 1 . alpn=h2,h3 port=8443
          HTTPS   | 1 . key667= key3=\\001\\187      | 1 . port=443 key667
          SVCB    | 1 . key9=\\000\\029\\000\\023    | 1 . tls-supported-groups=29,23
          SVCB    | 1 . key10=\\001a\\001b key8      | 1 . ohttp docpath=a,b
          SVCB    | 1 . key9=29,23                   | 1 . key9=29,23
          CAA     | 0 Issue ca.example               | 0 Issue "ca.example"
          LOC     | 60 9 N 24 39 1.5 W -4.35m 20     | 60 09 0 N 24 39 1.500 W -4.35m 20m 10000m 10m
          NID     | 10 14:4fff:ff20:EE64             | 10 0014:4fff:ff20:ee64
          L32     | \\# 6 000a0a010200               | 10 10.1.2.0
          LP      | 10 L64.example.                  | 10 l64.example.
          EUI48   | \\# 6 00005e00532a               | 00-00-5e-00-53-2a
          CSYNC   | \\# 12 000000420003000460000008  | 66 3 A NS AAAA
          CSYNC   | 0 0                              | 0 0
          AMTRELAY| \\# 6 0a81cb00710f               | 10 1 1 203.0.113.15
          TYPE999 | \\# 2 0A0B                       | \\# 2 0A0B
          """)
  void formatsCanonicalText(String mnemonic, String input, String expected) {
    int type = RecordTypes.parseType(mnemonic);
    Bytes rdata = RdataCodec.parse(type, input);
    assertThat(RdataCodec.format(type, rdata)).isEqualTo(expected);
    assertThat(RdataCodec.parse(type, expected)).isEqualTo(rdata);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          A       | 192.0.2.256           | expected an IPv4 address
          A       | 192.0.2.1 192.0.2.2   | unexpected tokens
          A       | \\# 3 c00002          | not valid for this type
          A       | \\# 5 c000020100      | not valid for this type
          A       | \\# 4 c00002          | declared length is 4
          MX      | \\# 4 0000c000        | uncompressed wire format
          MX      | 70000 mail.example.   | 16 bit
          CNAME   | bücher.example.       | xn--
          CNAME   | @                     | fully qualified
          TXT     | v=DMARC1; p=none      | double quotes
          TXT     | v=spf1 -all           | unquoted spaces
          TXT     | "open                 | not closed
          TXT     | ''                    | no data
          TXT     | \\# 0                 | no data
          DS      | \\# 5 0001080200      | requires 32
          SSHFP   | \\# 2 0109            | missing
          DHCID   | AQ-_BA-_UG8A          | expected base64
          HTTPS   | 1 . ech=AQ-_BA-_UG8A  | expected base64
          HTTPS   | 1 . no-default-alpn   | requires alpn
          SVCB    | 1 . dohpath=/q        | path template
          NAPTR   | 1 1 u x "!(a!b!" .    | unclosed group
          NSEC    | a.                    | types is missing
          X25     | 12                    | at least 4 digits
          TYPE999 | abc                   | unknown RR encoding
          AXFR    | \\# 0                 | meta type
          OPT     | \\# 0                 | meta type
          ANAME   | a.example.            | Unknown record type
          ALIAS   | \\# 1 00               | host name
          """)
  void namesTheCauseOfAnError(String mnemonic, String input, String expected) {
    assertThatThrownBy(() -> RdataCodec.parse(RecordTypes.parseType(mnemonic), input))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(expected);
  }

  @Test
  void refusesLongStringsAndSecondLines() {
    assertThatThrownBy(() -> RdataCodec.parse(Type.TXT, "x".repeat(256)))
        .hasMessageContaining("exceeds 255 bytes");
    assertThatThrownBy(() -> RdataCodec.parse(Type.TXT, "a\nb"))
        .hasMessageContaining("more than one line");
  }

  @Test
  void roundTripsEveryAcceptedRandomValue() {
    Random random = new Random(1);
    int acceptedCount = 0;
    for (int i = 0; i < 40_000; i++) {
      int type = random.nextInt(20) == 0 ? 256 + random.nextInt(5) : 1 + random.nextInt(109);
      byte[] wire = new byte[random.nextInt(20)];
      for (int j = 0; j < wire.length; j++) {
        wire[j] = (byte) random.nextInt(random.nextBoolean() ? 4 : 256);
      }
      String input = "\\# " + wire.length + " " + HexFormat.of().formatHex(wire);
      Bytes rdata;
      try {
        rdata = RdataCodec.parse(type, input);
      } catch (InvalidInputException e) {
        continue;
      }
      acceptedCount++;
      String text = RdataCodec.format(type, rdata);
      assertThat(text).as("type=%d %s", type, input).matches("[ -~]*");
      assertThat(RdataCodec.parse(type, text)).as("type=%d %s", type, input).isEqualTo(rdata);
    }
    assertThat(acceptedCount).isGreaterThan(5_000);
  }
}
