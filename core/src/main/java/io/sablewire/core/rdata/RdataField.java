package io.sablewire.core.rdata;

import java.util.List;
import org.xbill.DNS.Type;

/** The kinds of field in RDATA, and the fields of each registered type. */
enum RdataField {
  UINT8,
  UINT16,
  UINT32,
  /** Seconds, in text optionally with units. */
  PERIOD,
  /** Seconds since 1970, in text YYYYMMDDHHmmSS. */
  DATE,
  /** As {@link #DATE}, in text also a number. */
  TIMESTAMP,
  RECORD_TYPE,
  ALGORITHM,
  DIGEST_TYPE,
  CERTIFICATE_TYPE,
  KEY_FLAGS,
  KEY_PROTOCOL,
  NOTIFICATION_SCHEME,
  IPV4,
  IPV6,
  EUI48,
  EUI64,
  LOCATOR64,
  /** A name that is stored in lower case. */
  NAME,
  CASE_PRESERVED_NAME,
  NAME_LIST,
  STRING,
  /** A string whose text has no escapes. */
  CAA_TAG,
  OPTIONAL_STRING,
  STRING_LIST,
  /** The remaining bytes, in text one string of any length. */
  TEXT,
  HEX,
  BASE64,
  OPTIONAL_BASE64,
  /** As {@link #OPTIONAL_BASE64}, but the text of an empty value is a hyphen. */
  BASE64_OR_HYPHEN,
  NSEC3_SALT,
  NSEC3_HASH,
  TYPE_BITMAP,
  NXT_BITMAP,
  /** The protocol and the bitmap of ports. */
  WKS_SERVICES,
  LOCATION,
  NSAP_ADDRESS,
  ATM_ADDRESS,
  A6_ADDRESS,
  ADDRESS_PREFIXES,
  /** The gateway type, the algorithm and the gateway. */
  IPSEC_GATEWAY,
  /** The discovery flag, the relay type and the relay. */
  AMT_RELAY,
  /** The algorithm, the host identity tag and the key. */
  HOST_IDENTITY,
  SERVICE_PARAMETERS,
  /** Data that has only the RFC 3597 form. */
  OPAQUE;

  private static final int DSYNC = 66;
  private static final int HHIT = 67;
  private static final int BRID = 68;

  static List<RdataField> getFields(int type) {
    return switch (ExtraTypes.getLayoutType(type)) {
      case Type.A -> List.of(IPV4);
      case Type.AAAA -> List.of(IPV6);
      case Type.NS,
          Type.CNAME,
          Type.PTR,
          Type.DNAME,
          Type.NSAP_PTR,
          Type.MD,
          Type.MF,
          Type.MB,
          Type.MG,
          Type.MR ->
          List.of(NAME);
      case Type.SOA -> List.of(NAME, NAME, UINT32, PERIOD, PERIOD, PERIOD, PERIOD);
      case Type.MX, Type.AFSDB, Type.RT, Type.KX -> List.of(UINT16, NAME);
      case Type.TXT, Type.SPF -> List.of(STRING_LIST);
      case Type.SRV -> List.of(UINT16, UINT16, UINT16, NAME);
      case Type.CAA -> List.of(UINT8, CAA_TAG, TEXT);
      case Type.SVCB, Type.HTTPS -> List.of(UINT16, NAME, SERVICE_PARAMETERS);
      case Type.NAPTR -> List.of(UINT16, UINT16, STRING, STRING, STRING, NAME);
      case Type.URI -> List.of(UINT16, UINT16, TEXT);
      case Type.DS, Type.CDS, Type.DLV, Type.TA -> List.of(UINT16, ALGORITHM, DIGEST_TYPE, HEX);
      case Type.DNSKEY, Type.CDNSKEY, Type.RKEY ->
          List.of(KEY_FLAGS, KEY_PROTOCOL, ALGORITHM, BASE64);
      case Type.KEY -> List.of(KEY_FLAGS, KEY_PROTOCOL, ALGORITHM, OPTIONAL_BASE64);
      case Type.RRSIG ->
          List.of(
              RECORD_TYPE, ALGORITHM, UINT8, UINT32, TIMESTAMP, TIMESTAMP, UINT16, NAME, BASE64);
      case Type.SIG ->
          List.of(RECORD_TYPE, ALGORITHM, UINT8, UINT32, DATE, DATE, UINT16, NAME, BASE64);
      case Type.NSEC -> List.of(CASE_PRESERVED_NAME, TYPE_BITMAP);
      case Type.NSEC3 -> List.of(UINT8, UINT8, UINT16, NSEC3_SALT, NSEC3_HASH, TYPE_BITMAP);
      case Type.NSEC3PARAM -> List.of(UINT8, UINT8, UINT16, NSEC3_SALT);
      case Type.CSYNC -> List.of(UINT32, UINT16, TYPE_BITMAP);
      case Type.ZONEMD -> List.of(UINT32, UINT8, UINT8, HEX);
      case Type.SSHFP -> List.of(UINT8, UINT8, HEX);
      case Type.TLSA, Type.SMIMEA -> List.of(UINT8, UINT8, UINT8, HEX);
      case Type.CERT -> List.of(CERTIFICATE_TYPE, UINT16, ALGORITHM, BASE64);
      case Type.OPENPGPKEY, Type.DHCID, HHIT, BRID -> List.of(BASE64);
      case Type.IPSECKEY -> List.of(UINT8, IPSEC_GATEWAY, BASE64);
      case Type.AMTRELAY -> List.of(UINT8, AMT_RELAY);
      case Type.HIP -> List.of(HOST_IDENTITY, NAME_LIST);
      case Type.LOC -> List.of(LOCATION);
      case Type.APL -> List.of(ADDRESS_PREFIXES);
      case Type.HINFO -> List.of(STRING, STRING);
      case Type.MINFO, Type.RP -> List.of(NAME, NAME);
      case Type.NID, Type.L64 -> List.of(UINT16, LOCATOR64);
      case Type.L32 -> List.of(UINT16, IPV4);
      case Type.EUI48 -> List.of(EUI48);
      case Type.EUI64 -> List.of(EUI64);
      case Type.WKS -> List.of(IPV4, WKS_SERVICES);
      case Type.X25 -> List.of(STRING);
      case Type.ISDN -> List.of(STRING, OPTIONAL_STRING);
      case Type.NSAP -> List.of(NSAP_ADDRESS);
      case Type.PX -> List.of(UINT16, NAME, NAME);
      case Type.GPOS -> List.of(STRING, STRING, STRING);
      case Type.NXT -> List.of(NAME, NXT_BITMAP);
      case Type.EID, Type.NIMLOC -> List.of(HEX);
      case Type.ATMA -> List.of(ATM_ADDRESS);
      case Type.A6 -> List.of(A6_ADDRESS);
      case Type.SINK -> List.of(UINT8, UINT8, UINT8, OPTIONAL_BASE64);
      case Type.TALINK -> List.of(CASE_PRESERVED_NAME, CASE_PRESERVED_NAME);
      case Type.DOA -> List.of(UINT32, UINT32, UINT8, STRING, BASE64_OR_HYPHEN);
      case DSYNC -> List.of(RECORD_TYPE, NOTIFICATION_SCHEME, UINT16, CASE_PRESERVED_NAME);
      default -> List.of(OPAQUE);
    };
  }
}
