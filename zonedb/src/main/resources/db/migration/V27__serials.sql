-- A zone's SOA serial is (version + serial_offset) modulo 2^32. A writer that only raises version
-- therefore raises the serial too.
ALTER TABLE zones ADD COLUMN serial_offset bigint NOT NULL DEFAULT 0;

-- The serial of the last owner that was deleted or deactivated. The next owner continues from it.
ALTER TABLE domains ADD COLUMN former_serial bigint;

-- Earlier releases served the domain's version, which is higher if another zone changed last.
UPDATE zones SET serial_offset = domains.version - zones.version FROM domains
WHERE domains.name = zones.domain AND NOT deleted AND domains.version <> zones.version;

-- Only an API node computes a serial and checks an address, so update_zone_settings refuses both.
ALTER FUNCTION is_valid_setting RENAME TO has_setting_format;
CREATE FUNCTION is_valid_setting(value_format text, value jsonb) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  IF value_format IN ('serial', 'address_list') THEN
    RAISE invalid_parameter_value
      USING MESSAGE = 'soa_serial and notify_targets can be set only through the HTTP API';
  END IF;
  RETURN has_setting_format(value_format, value);
END
$$;
