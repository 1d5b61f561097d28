# `requires_standby` was ignored

Found by a test (model-run). PostgreSQL keeps a custom parameter as text, so `true` was not `on`; a session reads `ALTER DATABASE` only when it connects; and only a superuser may store a custom parameter.

The check now reads `pg_db_role_setting` before the session's value, and accepts PostgreSQL's Boolean spellings; any other value has the safe meaning. It does so only if a setting is unsafe or there is no standby.
The probe reconnects when those rows change, because only a new session forgets a `RESET` value.

| For the owner | Result |
| --- | --- |
| A table row | The probe runs before the schema exists, and could not name the table |
| `COMMENT ON DATABASE` | Other tools overwrite it |
| **An empty schema as a flag** | Chosen: `to_regnamespace` works at any time, whatever the search path |

**Test.** `DurabilityCheckTest`.
