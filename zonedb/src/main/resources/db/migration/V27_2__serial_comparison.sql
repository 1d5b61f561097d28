-- As Serials.selectNewer. If one argument is null, it returns the other.
CREATE FUNCTION select_newer_serial(serial bigint, candidate bigint) RETURNS bigint
LANGUAGE sql IMMUTABLE
RETURN CASE WHEN serial IS NULL OR (candidate - serial) & 4294967295 BETWEEN 1 AND 2147483647
  THEN candidate ELSE serial END & 4294967295;
